# Closing the loop with a feeder meter

Date: 2027-01-05. Area: live-loop.

**Problem.** On measured meters the farms got 0.69 (`autumn`) and 0.47 (`winter`) of the optimum. With no margin at all a causal
controller gets 0.93 and 0.98, so nearly all of the loss was margin for a draw that nothing measured. An outside prototype with a
meter got 0.88 and 0.91, but had no guard against a bad meter, and its harness was kinder than the product.

All figures here are `study` runs on seed 0, scored by an outside scorer, one run each. Those marked † had training switched off
to save time, which costs `autumn` about 0.002. The final figures, on other seeds, are in [docs/merge.md](../../../docs/merge.md#results).

## One dispatch path

The simulators used to set a battery with a function that no real farm ran. The real farm's tracker was Python, at about
40 µs a sample by my guess, and a metered study of 900 farms has 218 million samples. So the tracker became one compiled function
over a numpy record (`control/realtime.py`). The plan reaches it as three levels of charge, which hold whatever the load does, so a
study plans once an interval in its worker processes and steps all farms in one compiled loop.

On a feeder with no meter the same function is called once an interval. `autumn` then saved exactly what it did before (7,741).

## The regulator

The prototype was an integrator with a fixed gain, which aimed up to 3% over the cap to catch up on a low mean. I changed three things:

- **It takes off what is still on its way** (a Smith predictor), so one gain serves fast and slow batteries.
- **If a cut does nothing, it stops all charging.** When nobody is charging the level sits at 1, and an integrator needs about
  100 s, by calculation, to wind down through charging that isn't there before it asks for discharge.
- **It aims at most 0.5% above its margin.** With a meter 1% low and a top of 0.995, a test's feeder sat at 1.02 of its cap for minutes
  after a sudden load, spending the credit of a quiet start. That keeps the mean, but no engineer would want it.

| highest aim, of the cap | `autumn` † |
|---|---|
| 0.995 | 0.8751 |
| 0.985 | 0.8750 |

I expected the catching up to be worth 0.005. It is worth little, because the bold allowance binds before the meter does: in most
cheap intervals of `autumn` the level is 1 and the draw 0.90 to 0.96 of the cap.

On the wall clock a sudden load then took [40 s to answer](feeder-meter.md) when batteries were full and the level at 1. So when the
draw jumps over the cap, the level first drops to what was really being charged, and it never rises while the draw is over.

| | `winter` † |
|---|---|
| before, with no catching up | 0.9033 |
| the drop whenever a reading crosses the cap | 0.8984 |
| only beyond 1.03 of the cap, which noise can't explain | 0.9024 |
| **that, and catching up by 0.5% of the cap** | 0.9041 |
| by 1%, which a meter 1% low turns into a draw at the cap | 0.9048 |

## A meter that reads half

The hard case is a meter that halves just as the cheap hours begin. The true draw goes from 0.5 to 1.0 of the cap, and the reading
doesn't move. The hourly comparison with the farms comes too late. Options that I reasoned about and dropped:

- *Compare the reading with the expected idle load.* Batteries that discharge, or the sun, put a sound meter far under it.
- *Stop charging for a moment in every interval, and compare then.* It costs about 3% of the charging, and a small feeder's load
  is too unpredictable to tell a half from a quiet night.

What is built rests on two facts. A halved meter is dangerous only while it reads between 0.44 and 0.7 of the cap: below, twice the
reading is safe, and above, the true draw would be more than any allowance and load can reach. And a fall can be seen, if batteries
don't rise at the same instant, so they wait 10 s. A fall casts doubt, and a doubted meter is dropped only in that band.

| how much a fall is taken to mean | `autumn` † | also catches |
|---|---|---|
| no guard at all | 0.883 | nothing |
| always a half | 0.881 | half, reversed, dead |
| **what it showed, if from over 0.7 of the cap** | 0.879 | a lost phase, at any moment of a congested interval |
| always what it showed | 0.875 | a lost phase at a low draw |

The first and last rows had the higher aims above. The second was my first version: a test with a lost phase in an interval's first
seconds got past it.

On small spiky feeders that version kept farms on firm for half of the time, and one halved hour cost 14 rounds of bold charging. A fall
to nothing left the meter in doubt until it read 0.7 of the cap, though any clear reading refutes a dead meter. And the farms' sum
confirmed a meter only at a draw above a quarter of the cap, though a tenth tells a half from a whole. Saving over five days on 24 spiky
farms, and in brackets the part of the time with a signal:

| | seed 1 | seed 2 | seed 3 |
|---|---|---|---|
| confirmed from 0.25 of the cap | 1,827 (0.40) | 1,985 (0.48) | 1,801 (0.31) |
| from 0.1 | 2,042 (0.57) | 2,045 (0.53) | 1,890 (0.51) |
| **and each suspected part is dropped once a reading refutes it** | 2,089 (0.92) | 2,090 (0.68) | 1,988 (0.73) |

## The farms' sum against the meter

The sum's noise is 1.5% of the cap on these feeders, as large as the errors that matter. So the bias is a weighted least-squares fit
over about two days, and readings are scaled by it plus one standard deviation, less the 1% that the margin covers. A new meter is
thus used 1% more warily until the fit has data.

Four new values a round are the price in privacy: [docs/security.md](../../../docs/security.md#what-the-meter-and-the-signal-give-away).

## The bold line search

The sum's noise is never negative, so I expected a search that looks closely just above its centre to win back some of it. The opposite
holds. The noise and one large absent farm move the crossing by several units a round, and a slot in which no bold point passes loses
nearly all of its charging. Offsets are in the search's units, about 0.4% of the cap here.

| offsets | `winter` † | `winter`, seed 1 † | `autumn` † | `window`, 200 farms † |
|---|---|---|---|---|
| 2.5, 1.25, 0, −5 | 0.877 | | | |
| 2.5, 1, −1, −12 | 0.896 | | | |
| 1.5, −0.5, −3, −14, as for the firm allowance | 0.904 | 0.903 | 0.879 | 0.921 |
| 1.5, −1, −6, −30 | 0.899 | | | |
| **1, −2, −7, −22** | 0.912 | 0.906 | 0.881 | 0.921 |
| 0.5, −3, −9, −24 | 0.913 | | | |

The third row's last three figures are from slightly earlier commits, and its seed 1 had a failing meter in the unscored half. I tried
this after seeds 101 and 102 gave 0.888 and 0.903 on `winter`, so those are not among the final seeds. Waiting 5 s instead of 10 at an
interval's start gained 0.0003.

## What is left

The aim of 0.95 on measured meters is missed. The rest of the gap is not in the loop. The check must assume that every battery is
hungry, while many are full, and it carries the sum's noise (1.5%) and the line search's spacing (about 1%). Releasing beyond what was
checked gained the prototype 0.02 to 0.04, and would break P3. Sizing each farm's claim by what it can use is the next thing to try.
