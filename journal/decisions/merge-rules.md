# Merge rules

Date: 2027-01-04. Area: cap-check.

**Problem.** A researcher must be able to see what each ingredient adds, and to try one of their own.
The first interface was a class with weights and allowances. It had no memory, and the step was fixed in
the merger, so neither a price nor another way to merge steps could be written in it.

**Choice.** A rule is a tuple of three pure functions (weigh, learn, steer), so a variant is one line. Its
only memory is the last `Finding`, which the merger stores with the round, so a new owner steers as the old
one would have. Other packages add rules through the entry point group `lowmere.rules`. That was also tried
with a small package built and installed by pip, and run by `lowmere study`.

Figures are the saving over the last seven of 14 days, at f11b667, with the harness in `policy.md`. One run
each. No run with the check had a breach or a farm worse off.

## Steering (150 farms, no learning)

| | window | market | published | peak / cap on `window` |
|---|---|---|---|---|
| **ladder** (chosen) | 19,003 | 9,905 | 1.00 | 0.97 |
| ladder and congestion price | 18,952 | 9,868 | 1.00 | 0.97 |
| switching | 17,216 | 9,867 | 0.94, 0.90 | 0.89 |
| price alone, no check | 23,542 | | | 1.75, 112 breaches |
| no restraint, no check | 23,546 | | | 1.84, 112 breaches |

The price hardly restrains anything. The likely reasons, not measured apart: planners all jump to the same
slots, since nothing at the farm damps them, and a slot's price decays while it lies at the far end of the
plan, where nobody charges. Beside the ladder it can only lose, because the check assumes hungry batteries
and can't hand on what one declines. The price's rate and the switching tolerance were set once and not
tuned, so this doesn't show the best that either idea can do.

## Learning (150 farms)

| | window | market | drift |
|---|---|---|---|
| frozen | 19,003 | 9,905 | 24,882 |
| **vote, with a pull to neutral** (chosen) | 19,021 | 9,963 | 24,910 |
| weighted mean of the steps | 19,004 | 9,987 | |
| caution fixed at 0.5 | 18,807 | 9,996 | 24,974 |

Learning adds 0.1% to 0.6%, nearly all through `caution`, whose best value differs between fleets. The mean
gains a little more on `market`, but liars capture it (`liars.md`).

## Weights and the violation estimate (40 farms)

A farm can estimate its violation against its share, or against the last published sum as if every kWh of
battery changed as its own would. The second is in 65f3b6d, and was removed in b1e3b94.

| | window | market | drift | mean step, no check, `window`: saving, peak / cap |
|---|---|---|---|---|
| frozen | 4,374 | 2,279 | 5,939 | |
| equal weights | 4,374 | 2,281 | 5,943 | 5,234, 1.68 |
| **penalty, against the share** (chosen) | 4,374 | 2,281 | 5,944 | 5,233, 1.68 |
| penalty, against the sum | 4,374 | 2,281 | 5,944 | 5,237, 1.68 |

**Penalty weights add nothing that can be measured**, with either estimate: the parameters shape a forecast,
and no mix of them holds a cap. The estimate against the sum needs a third rerun (runs took 37-41 s against
29-32 s) and 96 more values to each farm, so the share stays. Softmax was not measured here.
