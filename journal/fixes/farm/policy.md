# The policy: a local planner with a few learned parameters

Date: 2027-01-04. Area: farm.

**Problem.** Farms that plan alone inside their shares already get 0.70, 0.96 and 0.85 of the optimum on
the outside `window`, `market` and `drift` fleets, and an early probe with a linear policy did worse than
that. So the policy had to be a planner, cheap enough to run at 900 farms on a few cores.

**Choice.** For a known day, the value of stored energy is concave and piecewise linear, so a backward pass
over sorted slopes is exact (`control/planner.py`). A farm does that for each of its last seven days, bent
to meet the present reading, and averages the marginal values. It plans again in every interval. Six
parameters shape the forecast. Each farm reruns yesterday with them nudged both ways and asks for a bounded
step to the better side. Nothing learned touches the allowance (see `allowance-and-check.md`).

## Figures

From a throwaway harness without sockets or masks: 900 farms, 336 rounds, seed 0, 6% of updates missing, 4%
of farms unchecked, 3% missing each outcome, a quarter cut off for six rounds, 100 kW of noise in the sum.
An outside scorer gave the shares of the optimum. One run each. Its optimum depends on a run's own first and
last charge, which moves the share by about 0.003.

| of optimum | window | market | drift |
|---|---|---|---|
| planning alone | 0.695 | 0.960 | 0.846 |
| first version, no learning (a81a1db) | 0.861 | 0.978 | 0.983 |
| shift margin from the sum, no learning (d0a90c1) | 0.891 | | |
| with learning; parameters keep 0.995 a round (17f63f0) | 0.889 | 0.982 | 0.987 |
| with learning; they keep 0.98 (chosen) | 0.889 | 0.981 | 0.986 |

No run had a breach, a refusal or a farm worse off.

**Learning adds very little**: between -0.1% (`window`) and +0.5% (`market`) of the saving. The neutral
planner is already near what these forecasts allow.

One core: training 2.2 ms, a setpoint 0.16 ms, the check's replay 0.05 ms, a cold compile 4.5 s. Proposing
and deciding take 2.8 ms together for 900 farms and 21 ms for 10,000.

## Against a direct policy

The rival (ddd5bbb, removed in 72be55a) has two levels of charge, one to buy up to and one to discharge down
to. Each is linear in local features: the price's rank in the coming day, the usual load in dearer hours after
wear, the usual surplus, and cheaper hours soon. It starts from a sensible rule, not from idle, obeys the same
allowance, and has six parameters trained in the same way. Saving at f11b667, 150 farms, one run each:

| | window | market | drift |
|---|---|---|---|
| direct, untrained | 18,089 | 8,324 | 17,087 |
| direct, trained by the default rule's vote | 18,127 | 8,601 | 23,209 |
| direct, trained by a weighted mean | 17,982 | 9,068 | 23,410 |
| planner, untrained | 19,003 | 9,905 | 24,882 |
| **planner, trained** (chosen) | 19,021 | 9,963 | 24,910 |

Learning together matters far more to the direct policy (up to 37%), and at its best it still ends 5% to 9%
below the planner. Its whole run takes under a third of the time. Only this one set of features was tried,
and on `drift` two of its parameters ended at their bounds, so a richer one might come closer.

## Tried

- **On equal prices, act now or later?** Later lost 2.0% of the `window` saving (127,122 against 129,717).
- **Liars.** 10% of 150 `window` farms sent huge rewards, a fixed hostile step and five times their peaks.
  With steps clipped and weights within a factor of two, they drove five parameters to their bounds and cost
  1.9% of the saving (0.1% on `market`). I guessed that trimming the steps to their 15-85% range would stop
  that. It didn't (1.7%): honest steps are mostly noise, and a steady push wins in the end. Letting the
  parameters fade by 2% a round held them within 0.71 and the loss to 1.5%. The rest may be the false peaks,
  which inflate the reserve. It was: see `liars.md`, where a vote replaces the trimming and the fade.
- **Relief** (discharging where load alone is over the cap) was first planned at the day's best price. On a
  flat tariff that is a tie, and a test found the batteries empty when they were needed. It is now planned
  at 10% more.

## Where `window` still loses

Against a linear programme for each of a sample of farms, at the optimum's congestion price, about 0.05 of
the optimum is lost inside the farms. Cheap energy goes by battery size, so sunny farms with large batteries
take more than they need, spill 4 MWh of solar a day and discharge 4.5 MWh at night. Most of the rest is
unused cap: 1.5 to 4.4 MW during the cheap hours.

That was the state before the allowance was sized by need (`allowance-and-check.md`). A congestion price
didn't help (`merge-rules.md`).
