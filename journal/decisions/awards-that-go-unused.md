# Awards that go unused

Date: 2027-01-08. Area: cap-check.

**The problem.** With two meters, four fleets [missed their targets](../fixes/live-loop/tuning-the-closed-loop.md), and their feeders were about 90% full in the cheap hours.

Figures are shares of the optimum by the outside judge, on seed 0, one run each, with no training. The sums' noise moves one by about 0.003. `win50` is `window` at 50 farms.

## Where the room goes

Percent of the cap. Each quarter-hour is weighted by what the optimum would pay for one more kW in it.

| | win50, meters | january, meters | drift, meters | win50, none | small, none |
|---|---|---|---|---|---|
| load | 36.4 | 44.1 | 19.6 | 36.3 | 55.6 |
| charging | 54.6 | 46.1 | 70.5 | 46.5 | 19.0 |
| not sold: the hourly sum's noise, and days under the mean | 3.4 | 3.8 | 2.6 | 3.9 | 1.6 |
| awarded, and not wanted after all | 0 | 1.1 | 0 | 0 | 0 |
| awarded to farms that hear no signal in that hour | 4.6 | 3.8 | 6.2 | 4.9 | 3.9 |
| to farms that are away for two minutes | 0.2 | 0.2 | 0.3 | 0.4 | 0.6 |
| held back by the loop: probes, ramps, margins and reserves | 0.8 | 0.9 | 0.8 | 8.1 | 19.4 |
| (the reserves alone) | 0 | 0 | 0 | 15.0 | 21.6 |

Over four days of each run, a linear program gave the best that could be had in less room:

| | got | best in the room that was used | best within the margins and reserves |
|---|---|---|---|
| win50, meters | .890 | .927 | .990 |
| january, meters | .816 | .847 | .988 |
| win50, none | .822 | .861 | .862 |

So with meters most of the gap was unused awards. With none it is the reserves, which the fault model sets. Forecasts and the sharing of room cost 0.03 to 0.04 together.

## The choice

P3 is about the draw that farms evaluate on their own recent traces. A farm's trace includes when it had a signal, and without one it draws only its fallback allowance.
So each farm now counts its award for the part of the week in which it had one, and its allowance for the rest. At most 15% of the time is left out. No value is added to the sum, and no grant passes an award.

The awards in full can now pass the cap on a mean day, by up to 18% of the room. They always could on a heavier one. It is the grants that hold the cap, so this matters only where both meters read low, until that is found.
`verify` takes a farm's figure from its disk, within the bound. It does not work it out again from the signals.

| each change by itself | win50, meters | january, meters | win50, none | small, none | kept? |
|---|---|---|---|---|---|
| none | .900 | .847 | .829 | .684 | |
| **Count the award only while there was a signal** | +.026 | +.022 | −.002 | | yes |
| After that, make up lost time at up to 125% of the award, within its quarter-hour's mean | +.003 | −.001 | | | no |
| After that, all of a fall in load goes to the award, and not three quarters | | −.001 | | | no |
| Less valuable charging takes smaller increments | | | −.006 | 0 | no |
| Less valuable charging takes deeper cuts | | | −.004 | +.006 | no |

The noise's mean, 2.6% of the cap on these feeders, stays unsold, since the checked sum must be a bound.

With training, the newer planner and [the lower ceilings](a-fair-share-of-the-room.md) as well, so that these gains are not this change's alone:

| two meters | window | autumn | winter | january | mean of those | drift |
|---|---|---|---|---|---|---|
| before | .889 | .909 | .931 | .847 | .894 | .923 |
| now | .919 | .933 | .946 | .898 | .924 | .966 |
| target | .91 | .90 | .91 | .85 | .93, missed | .96 |

None had a breach. Nor did `win50` with two meters under a shock, a jump, an outage, a bad meter or a subtly wrong one; nor with none under a shock; nor `small` with hostile farms.

## Cutting the least valuable charging first

Both forms ranked a farm's last kW by its own bids at the next three prices. The first halved its increment for each that it was above, which is safe by construction.
The second tripled a shallow cut, and divided it by three for each that it was under. They were tried where the loop cuts most.

I expected the 0.011 that a model had shown. That model had no sale. Here the sale has already ranked the charging, and the loop's cuts fall on what won. Neither form was kept.

## A long silence with no meter

A quarter of 48 farms are cut off for six days. In the cheap hours, of a cap of 2,400 kW, their peaks take 759 kW, one of them at its connection 424 more, and the guard 550.

| option | the others keep, of their saving | why not |
|---|---|---|
| as it is | 65% | |
| plans and ceilings know of these reserves | 65% | no gain |
| no design rise on a declared peak | 72% | a cold week on top of a shifted routine would be unseen |
| usual peaks for the time of day, and no declared peak | 89% | a weekly peak would be unseen, against the fault model |

None reaches the test's 97%, so it stays open. Two meters do.

A small feeder's fallback allowance is near zero for a like reason: two connections are kept free on top of the worst day. Nothing was tried for that.

## The discount was taken out again

An independent check read it against the promises. The sum counted as little as 85% of an award, while a grant could release all of it. So P8's first
sentence was false, and P3's note and `verify` had been loosened to suit. It caused no breach in any run, but the promises are fixed. Commit 6dc8cd59
has the code. Winning this room back needs a way to pass a silent farm's award to others that never releases more than was checked.
