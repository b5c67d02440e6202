# The farms learn a forecaster together, and each fits it to itself

Date: 2027-01-10. Area: planner. Test: `tests/learning/test_forecaster.py`.

**Problem.** Training added nothing. On 29 businesses in summer, `default` and `frozen` both got 0.818 of the optimum on seed 1, and 0.857 and 0.854 on seed 2. The six parameters can't express what a plan really gets wrong: a holiday, the day a week after one, and a new farm's empty week.

Every figure is one run, on a busy machine. *Model* means the real planner, replanned hourly on 1.5 even shares of the true room, with no sale or loop. Its figures are money over that of a planner which knows its load. *Product* means `lowmere study`. Features were chosen on six other spans of the businesses' year, two fleets of autumn homes, one of winter homes, and dairy farms.

## The layout comes from the upgrade

The last release's farms refuse a policy that has other than six parameters, or a higher format. They also encode each candidate again, and hash it into the secure sum's context, so a field that they drop would fail their proofs.

| option | why not, or why |
|---|---|
| More parameters, once every farm has upgraded | One farm that never does would hold the feeder back. |
| A new field, left out of the sum's context | One version would have two digests, at old and at new farms (P1). |
| **The bytes that held a policy's format 1** | The last release keeps them, hashes them, and reads no further than a first byte of 0. It needs no gate, and an outcome keeps its format. |

An update's new step goes last, and is left out when it is zero. A farm that sends none counts as asking for no change, so one upgraded liar among old farms is trimmed like any other. The shared weights therefore move only once over a fifth of the farms have upgraded. Each upgraded farm fits its own from its first day.

Three real replicas and 12 farms of 0.6.0 were upgraded in turn, up to half the farms. All ten rounds were published, with 12 updates and 12 sums.

## Features (model, the second half of three weeks)

| features, with both holiday features where it says + | businesses: six spans | homes: autumn, autumn, winter | dairy |
|---|---|---|---|
| holidays only | +.039, +.010, +.006, +.004, 0, 0 | 0, 0, 0 | 0 |
| + a week ago | +.038, +.010, +.011, +.007, +.001, 0 | +.001, +.001, 0 | −.001 |
| + that, and a lasting surprise | +.045, +.010, +.011, +.006, −.001, +.004 | 0, +.001, 0 | −.001 |
| + that, and days like today instead | +.046, +.011, +.011, +.008, +.001, +.002 | −.001, 0, +.001 | −.002 |
| + that, and the week's mean of the coming kind instead | +.040, +.011, +.011, +.008, +.001, 0 | −.005, −.003, 0 | −.002 |
| nine features of level and shape, and no holiday | −.015, +.006, +.006, −.004, −.006, +.003 | −.006, not run, −.001 | −.002 |
| four features of the sun, and no holiday | −.013, 0, +.003, 0, −.001, 0 | −.003, not run, 0 | 0 |

The first four rows' five features ship. Holidays are nearly the whole gain. My guess that a larger model would earn more was wrong: nine features cut the error on homes by 3% and lost money. A table for each of three horizons, a Huber loss, and a loss that favours the near hours each gained nothing.

With 16 features, the mean gain over ten fleets was .0037 shared and then fitted, .0034 shared only, and .0030 local only. In a fleet's first week, a farm's own fit did worse than the shared weights (.0069 against .0078), so the everyday weights' prior went from 1 to 16 (.0073). The holidays' stayed at 1, so that a site which works through one knows it by the next.

The vote can't merge these weights: it fades to zero in three days, and holidays are months apart. A trimmed mean doesn't fade.

## A new farm's first week (model, of the money that it would save with a week's readings)

| each added to those above | businesses, mean of six | homes: autumn, winter | dairy |
|---|---|---|---|
| gaps filled from the feeder's days | +.067 | +.048, +.066 | +.011 |
| the shared weights | +.076 | +.048, +.065 | +.011 |
| the room that it counts on goes by the same guess | +.082 | +.051, +.095 | +.011 |
| scenarios spread by 0.6 of the guess | +.086 | +.052, +.096 | +.010 |
| *a week's readings, and the shared weights* | *+.096* | *+.058, +.097* | *+.018* |

Nearly all of it is on the first day. The neighbours' sun, a ratio in place of a difference, and other priors each moved it by under .001.
