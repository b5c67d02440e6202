# Totals that catch up after a gap

Date: 2027-01-10. Area: inputs. Test: `tests/farm/test_import_catch_up.py`.

Many meter files are differences of a running total. While the total is not read, rows are missing, empty, frozen or 0, and then one row gets all the energy. Read as power, ten hours at 5 kW are a peak of 200 kW, which goes into the farm's declared peak and its suggested share. Only Home Assistant's empty cells were checked, and only above twice the file's highest figure.

| option | result |
|---|---|
| drop the row after every gap | loses a true peak after every idle night. Not built |
| spread the figure over its gap | stores a flat guess as a measurement. Not built |
| leave out a lone figure that is too high for its time of day by about what the gap usually holds | chosen. Its gap goes too, and a warning gives the time |

Each flow is judged by itself: demand, import, export, every array and every sensor. A file in which figures stand alone at even spaces has nothing to compare them with, and is refused.

## Trials

Synthetic fleets of 150 farms and 21 days, seed 3. Each column got gaps of 1, 2, 4, 12, 40 and 200 quarter-hours, shown as empty cells and as zeros.

The first version doubted true zeros. In sound files it left out 32 figures in 102 dairy imports, 358 in 99 spiky ones, and 125 in 122 exports. Two rules together brought all of those to 0: a zero is true while the opposite flow runs, and where other days are often idle too, only a record is doubted.


As built, for empty cells and zeros together. The rules were adjusted on these same fleets.

| column | gaps | missed | of those, over 1.3 times the true peak | highest missed, times the true peak | true figures left out beside a plain gap |
|---|---|---|---|---|---|
| dairy demand | 1,224 | 101 | 0 | 1.3 | 0 |
| dairy solar | 684 | 77 | 0 | 1.3 | 0 |
| dairy import, beside export | 1,224 | 106 | 2 | 1.9 | 0 |
| dairy import, alone | 1,224 | 110 | 0 | 1.2 | 3 |
| dairy export | 684 | 61 | 0 | 1.3 | 0 |
| spiky demand | 1,188 | 461 | 2 | 1.4 | 12 |
| spiky solar | 780 | 89 | 0 | 1.3 | 0 |
| spiky import, beside export | 1,188 | 440 | 5 | 1.9 | 5 |
| spiky import, alone | 1,188 | 420 | 6 | 5.5 | 8 |
| spiky export | 780 | 113 | 1 | 1.8 | 1 |

So a figure that is missed is nearly always one that the farm could have drawn anyway. The worst are in an import with no export beside it, in hours that the sun usually covers: its zeros look true. No figure of a sound column was left out. One of 99 spiky imports and one of 65 exports had four lone figures at even spaces, which needs `--insist`.

A year of minutes with a random 0 in every fourth row lost 203 of its 525,600 rows. It took 12.5 s of CPU, against 8.2 s before, in one run each.

## A plainer rule, after an independent check on measured meters

The rule above was tried on meters that it had not been adjusted on: 28 days of 269 Swiss homes, 29 German plants and two arrays,
and the imports and exports that those give. Each column got the same six gaps, as empty cells and as zeros. It let through
totals of up to 26 times the true peak. Its exceptions for zeros (too much energy for the gap, a gap that most days have) applied to records too.

Four rules were compared on a first draw of 322 columns, with 3,153 planted totals.

| a lone figure beside a gap is left out if it is | missed | of those, over 1.3 times the true peak | true figures lost from sound columns |
|---|---|---|---|
| as above | 1,017 | 16 | 34 |
| too high for its time of day | 726 | 0 | 2,805 |
| a record: over 1.3 times every figure that has no gap beside it | 1,376 | 0 | 0 |
| a record; or too high for its time of day, by a quarter of what the gap usually holds, unless those hours are often 0 | 989 | 0 | 34 |

The last was chosen. A record needs no further test, which bounds the peak by construction, and five constants went.
Dropping the opposite flow as well failed two tests of one-day files, where few figures have no gap beside them, so that stays.

As built, on two further draws, which nothing was adjusted on:

| | planted | missed | over 1.3 times the true peak | worst | true figures lost | the same, if 0 is written as an empty cell | sound columns refused, of 642 |
|---|---|---|---|---|---|---|---|
| before | 6,306 | 2,046 | 43 | 26 times | 50 | 1,101 | 14 |
| after | 6,306 | 2,007 | 1 | 1.6 times | 50 | 2,058 | 0 |

Both lost one column's true peak. A third of the totals are still kept, since they are no more than these spiky meters draw anyway.
The price is in columns that write 0 as an empty cell: about three true figures in 2,688 rows, in place of two.

The refusal of lone figures had two faults. Loads that switch on and off for an hour set it off, as did a year of minutes with random zeros.
And totals at uneven spaces, with no other figures, were read as power. It now asks that most figures stand alone: on that day
if they are evenly spaced, or else in the file. That year of minutes now takes 5.8 and 6.4 s of CPU, and loses 5 figures.

A file may also begin just after a gap. So in a file of over a day, the first row is no inner figure, and is left out if it is over twice them all.

## After missing rows, the doubt goes the other way

A third of the totals were still kept, since the rule asked for proof that a figure was one. After rows that are missing or empty, dropping a true figure only widens a gap by one row. So there a figure is now kept only if it is too low to be a total: under the least that its time of day has held on the days around, plus half the least that the gap has held. With the whole of that least, a total on a quiet day got through.

On the 269 Swiss homes, with six gaps of empty cells in each, in one run:

| | totals missed, of 1,614 | true figures lost after a plain gap, of 1,614 | lost from sound columns | the same, if 0 is written as an empty cell |
|---|---|---|---|---|
| before | 558 | 2 | 51 | 1,446 |
| after | 105 | 480 | 51 | 2,840 |

Zeros keep the earlier rule. They are often true, and a load that starts after them is often the farm's peak.
