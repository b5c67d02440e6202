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

## In the product

No run had a breach or a farm worse off. `frozen` gives the figures that it gave before.

| 29 businesses in summer, of the optimum | seed 1 | 2 | 5 | 7 |
|---|---|---|---|---|
| `frozen` | .818 | .854 | .834 | .833 |
| `default` | .848 | .884 | .868 | .863 |

The seeds change batteries, sun and faults, but not the loads. That fleet's loads were looked at once in the model, while features were being chosen.

| seed 1 | of the optimum | saving in the scored half |
|---|---|---|
| `default` | .8475 | 1,038 |
| `equal-weights` | .8470 | 1,038 |
| `local-forecaster`: holidays, the feeder's days and a farm's own fit, with no merge of weights | .8448 | 1,038 |
| `default`, with 15% of farms lying in every round | .8474 | 1,038 |
| `penalty`, the weighted mean | .8451 | 1,054 |
| `fedavg` | .8426 | 1,048 |

**So the weights by reward less violation earn nothing that can be measured, and merging the forecaster earns at most .003 where every farm has its own history.** The gain comes from the calendar and the fit. The merge matters to a farm that has yet to see a holiday, which in the model gained .009 of its first week from the shared weights.

| other fleets | `no-forecaster` | `default` |
|---|---|---|
| businesses in January, seeds 3 and 4 | .735, .743 | .730, .738 |
| the same with two meters; and with demand charges too | .919; .803 | .914; .798 |
| 30 autumn homes; with a hostile farm | .642; .600 | .643; .598 |
| 30 winter homes | .691 | .692 |
| dairy farms: 30 on a market; 40 with a cheap window | .970; .799 | .969; .799 |

January loses .005 every time. Its history is the week after Christmas, from which the farms learn a weight of 0.6 on `surprise`, against about 0.2 in summer. That may be the cause, but it was not shown.

### New farms: the target of +0.04 is missed

Three farms of about 30 had no readings, in three draws on each of six fleets. The figures are their first week's money, over what the same farms saved with a week's readings.

| | businesses, three spans | autumn homes | winter homes | dairy | mean |
|---|---|---|---|---|---|
| `frozen` | .970, .956, 1.002 | .972 | .995 | .976 | .978 |
| `default` | .979, 1.011, .997 | .973 | 1.011 | .995 | .994 |

That is +.016, where a whole week of readings would give +.022. The model promised +.075. I guess that it overstates the loss, since on a real feeder the reserve for unread farms takes much of the first day's room under either rule. The first day gains .028 of the week, and the second gives .005 back.

### Cost

| | before | after |
|---|---|---|
| a farm's training and bids, in turn in one process, of a round of about 9 ms | 1.9 ms | 2.6 ms |
| one plan | 0.19 ms | 0.23 ms |
| a study of three weeks, two pairs | 179 s, 190 s | 209 s, 196 s |
| the owner's merge of 10,000 updates | 6 ms | 14 ms |

A round adds about 200 bytes to a farm's line, or 0.15 MB a month. A farm keeps 488 bytes more, and its process's peak memory did not change measurably.
