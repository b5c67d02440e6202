# Three ways to subtract one total from another

Date: 2027-01-08. Area: live-loop. Test: `tests/limits/test_subtraction.py`.

Three tests in `tests/limits/test_subtraction.py` showed replicas reading one farm from totals, against P5. One is fixed, with two more of its kind.
One did not hold for the default settings. What is left of that, and the third, are one limit.

## A farm that the live sum lacked: fixed

A later hourly sum holds the week's mean load. Less the live sums, it shows whatever only one of the two holds. A farm hid the hours around any round that it had missed, so an absence
between two rounds was not hidden.

My first guess was that a farm should hide whenever it is unsure, by gaps in its signals. **That is wrong: hiding too much leaks as well.** Where the live sum or a meter did hold the farm, the difference is
its peak less its load. The old rule had that fault twice: for a farm that missed a check but kept reporting, and for every absent farm on a feeder with two meters.

| who says when it was away | why not |
|---|---|
| the farm, by missed rounds | wrong both ways, as above |
| the farm, by its signals or its own reports | it forgets them at a reboot, and can't tell its own outage from everybody's. After the latter all farms would count at their peaks for a week: 1.3 to 1.8 caps for measured homes, on a seventh of the mean, which can refuse rounds |
| **the owner, which knows each sum's farms** | chosen. P5 is about replicas that follow the protocol. It needs one stored record, since an absence can outlast an owner |

The owner sends `Absence` to the tick, and the farm replaces only that fraction of each quarter-hour. What it puts there was tried on 30 synthetic dairies and 24 measured homes:

| in its place | readings passed on as they are | day-to-day variance shown, mean farm | its worst half-hour (the last row is mostly luck) | all farms' cover over the cap: mean; peak |
|---|---|---|---|---|
| at least its usual peak, as before | 1.3%; 4.3% | 2.3%; 10.8% | 50%; 67% | 0.87, 0.87; 1.30, 1.32 |
| **the week's highest in those four hours, to 25%** | none | 0.4%; 0.7% | 17%; 33% | 0.70, 1.01; 1.53, 1.83 |
| the week's highest, to 25% | none | 0.2%; 0.4% | 10%; 21% | 1.10, 1.10; 2.15, 2.15 |

At first a farm was told only once it was counted again, but a check can come sooner, so it is also told before each round. And an absence ends when the sums do:
replicas that die one by one would otherwise leave a third of the farms hiding the whole outage.

The record is not in backups, so an absence that spans a restore is hidden only from then on. Nor does an owner know that a farm is new if it was listed while the feeder had no owner.

## A farm that is most of its feeder's changes

The test gave each farm a range from its lowest load. The product gives a large farm a floor, under which it shows nothing. One of 24 farms at ten times its size; its day-to-day variance shown:

| | |
|---|---|
| a feeder meter alone | 81% |
| the live sum with no floors, as with `guard = declared`: one tick; a quarter-hour's mean | 76%; 81% |
| the same with four times the noise; eight times, which is 12% of the cap | 39%, 80%; 18%, 78% |
| **with the default guard**; and with connections 10% above the peaks | **26%; 10%** |
| the farm left out, and reserved for at its connection, which is 61% of the cap | 13% |

So the default holds. Meters, and the other guard, are the operator's choice to see the true total, and no noise helps there.

## A farm that alone is missing from a metered feeder's hourly sums

The largest farm is missing for eight days. The figure is the squared correlation of its readings with the best difference tried, on 12; 200; 900 synthetic farms, one seed. These are trials on arrays, not on the protocol.

| | shown | the checked peak, over the cap |
|---|---|---|
| as built | 0.94; 0.71; 0.96 | 0.57; 0.67; 0.64 |
| the same, from day to day | 0.05; 0.00; 0.01 | |
| four times the noise | 0.93; 0.41; 0.92 | 0.65; 0.76; 0.67 |
| sixteen times | 0.81; 0.02; 0.53 | 1.05; 1.14; 0.78 |
| noise that is fixed for a day; and four times that | 0.93, 0.74; 0.33, 0.04; 0.90, 0.42 | 0.59, 0.80; 0.69, 0.85; 0.65, 0.69 |
| a quarter of the farms left out as cover | 0.85; 0.02; 0.72 | 0.58; 0.70; 0.68 |
| only each farm's highest mean in 90 minutes is summed | 0.80; 0.27; 0.77 | 0.61; 0.75; 0.72 |
| in four hours, which is no longer the check that P3 asks for | 0.48; 0.00; 0.36 | 0.68; 0.81; 0.81 |
| its last share is carried in later sums | 0.02; 0.01; 0.00 while carried | |
| **no meter at all**: the day's sums before it left, less the day's after | 0.91; 0.30; 0.52 | |
| the meter alone, with no sum | 0.75; 0.02; 0.70 | |

Ninety minutes looked like a fix at first (0.60; 0.01; 0.04), until the attack also used the day before the farm left. Carrying works only for a farm that has a share to carry, and only while it is carried:
every farm is missing before it is installed, and the carry ends when its keepers go or its share is too old to check a cap with. Both give the first row again. It would also need keepers to keep seeds for days, and total them again and again, which they refuse for P5's sake.

So what is shown is a usual day and not a day's readings, meters are not its cause, and no option tried ends it at any price that a feeder can pay. P3 needs an accurate total of those that answer.
It is stated once, in [the limits](../../docs/limits.md#privacy).
