# Leaving other farms out does not hide one that is missing

Date: 2027-01-10. Area: cap-check. Test: `tests/limits/test_subtraction.py`.

**The problem.** On a metered feeder, the week's metered load less the hourly sum is the usual day of the farms that the sum lacks. [If that is one farm](../fixes/cap-check/totals-show-a-farm-that-stands-out.md), it shows (P5).

**Privacy.** The table has the part of the missing farm's variance, over eight days of quarter-hours, that the best linear mix of the meters and that difference explains. The sums are modelled as exact means with the default noise. Each figure is the mean of five synthetic fleets, for the largest farm and then a middling one. Single fleets differ from it by up to 0.5.

| | 12 farms | 24 farms | 60 farms |
|---|---|---|---|
| the meters alone, since farms milk at like times | 0.58, 0.58 | 0.60, 0.59 | 0.57, 0.61 |
| today: missing alone all day | 0.94, 0.91 | 0.95, 0.87 | 0.92, 0.72 |
| today: missing for one round a day | 0.86, 0.73 | 0.82, 0.64 | 0.74, 0.61 |
| left out with 3 others, drawn anew each round | 0.90, 0.75 | 0.93, 0.76 | 0.91, 0.68 |
| left out with its fixed group of 4 | 0.82, 0.68 | 0.85, 0.74 | 0.84, 0.74 |
| with its fixed group of 8 | no sum | 0.78, 0.73 | 0.85, 0.74 |
| 4 times the noise | 0.89, 0.76 | 0.86, 0.66 | 0.77, 0.62 |
| 16 times the noise | 0.68, 0.61 | 0.65, 0.59 | 0.60, 0.61 |
| its last values stay in the sum | 0.60, 0.59 | 0.61, 0.59 | 0.58, 0.61 |

**Cost.** Fixed groups were built as a trial in the owner's choice of farms to sum, and run for 48 rounds on 24 metered farms. Farms that are left out get no award. No run had a breach or a refusal.

| share of the optimum | today | groups of 4 | groups of 8 |
|---|---|---|---|
| one farm is off throughout | 0.944 | 0.897 | 0.693 |
| 4% are cut off in every other round | 0.936 | 0.930 | 0.892 |

**Result: not kept.** Groups of 8 cost up to a quarter of the optimum, and still leave half or more of what the difference adds. Others that are drawn anew average out. Noise works only at 16 times the default, whose mean would take 42% of the cap.

**What would work.** The last row: carry an absent farm's last masked values in the sum, as the live sum does. The difference then shows only how its week has changed, which the noise covers. That needs keepers to open an earlier round's masks, so a new format of the sum, and it can't hide a farm that was never heard. It was only modelled.
