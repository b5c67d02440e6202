# One farm's word refuses no round

Date: 2027-01-08. Area: cap-check.

**Problem.** In a study, one farm declared 15 times its peaks and did not answer the check. All 48 of those rounds were refused, against P7.
A closed slot is checked for load alone, and since [the small check](a-small-check.md) that had counted whatever a farm declared, without limit.
Two tests even asserted the refusal. The test of this very fault passed, because its farm was too small to fill its feeder.

The farm with the largest battery does that in rounds 3 to 8. One run each, on seed 0:

| fleet | cap, kW | load alone was taken for | refused before | now |
|---|---|---|---|---|
| 30 measured sites; with two meters | 1,500 | 4,679; 4,682 | 6; 6 | 0; 0 |
| 50 synthetic farms; with two meters; with branches | 2,500 | 3,155; 3,203; 3,155 | 6; 6; 6 | 0; 0; 0 |
| 60 measured sites; with two meters | 3,000 | 3,536; 3,623 | 6; 6 | 0; 0 |
| 200 synthetic farms on four branches | 10,000 | | not run | 0 |
| the first, from round 1 | 1,500 | | not run | 0 |

**The rule.** Everything that a farm declares is still reserved for wherever charging is allowed. But a closed slot leaves out the most that any one farm has declared
and no sum has held: its load beyond its connection, and, if it is absent, the rise in its peaks since it was last in a sum. So no limit is any wider than before.
The check remembers earlier peaks only for farms that have changed them and missed the sum since.

These were argued, and not run:

| option | why not |
|---|---|
| Count a farm at its connection at most | On a small feeder one connection can be all the spare room, or more than the cap if it was guessed |
| Leave out a farm that is named for its peaks | Peaks just inside the connection are not named |
| Leave out the largest absent farm, whatever it declares | It needs no state. But an honest farm that is cut off would then hide a true overload, and P3 comes before P7 |
| Stop reserving for the excess | [41 breaches](../fixes/export/listings-and-ranges.md), when the report is true |

**What is left.** Such a farm still stops all charging until `lowmere farms overrule`, since a true report looks the same. And a farm that adds its whole connection to the sum
refuses rounds on a feeder with less than that to spare: the sum is then over the cap, which is just what P3 refuses. On the 30 sites and the 50 farms, that lie refused none.

**That went too far.** An independent check listed one of twelve honest farms too low. Their traces added up to 654 to 681 kW under a cap of 600, and every round published.
P3 wins over P7, so only an absent farm's word is now left out. A farm that answers the check, and declares load beyond its connection, refuses rounds until it is overruled.
The two tests assert that refusal again.
