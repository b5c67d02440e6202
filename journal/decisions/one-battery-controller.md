# One battery controller for the real farm and both simulators

Date: 2027-01-05. Area: farm. Test: `tests/sim/test_one_controller.py`.

**Problem.** The control step was shared, but the code round it existed four times, and no simulator ran the real farm's. A review of the
source found that simulated farms went on charging after a check that they had refused; never validated their own meters; on a feeder with no
meter took one step for 900 s on a blank state, so that tracking and giving back never ran; and, in a study, had their own rule for a signal's
expiry. So the published savings were ceilings, of unknown height.

**What there is now.** `BatteryController.turn` takes a sample and returns a setpoint. It holds the validator, the plan, the refused-check
rule, the signal and the battery's response time. Its compiled part, `control.step.turn`, validates and steps.

| caller | what it calls |
|---|---|
| a real farm; `simulate` on a metered feeder; `benchmarks/live_loop` | `BatteryController.turn`, at every sample |
| `study`; `simulate` with no meter | `BatteryController.plan` once an interval, and the compiled part at each 5 s step |

With a steady load the mean so far is the interval's mean, so the two give the same setpoints. `tests/sim/test_one_controller.py` holds them to
a millionth of a kW. A study's farms share one real `SignalReceiver`, and skip only its signature check.

**Options.**

| | cost | |
|---|---|---|
| `turn` from Python everywhere | 61 µs a step, or 44 ms a farm-hour, where a whole study took about 4 ms a farm-hour | ten times too slow |
| plan once, and step in compiled code (chosen) | with no meter, 20.9 and 20.4 s against 18.8 and 18.1 before (1.12 times); with one, 27.4 and 28.7 against 25.2 and 27.4 (1.07) | within the limit of 1.3 |

Those studies were of 100 farms for 48 rounds, in one process. `simulate` on a metered feeder does pay the 44 ms.

The real farm used to plan again at every sample. It now does when the mean load so far has moved by 2% of the battery's kW, or its limits
change. Otherwise `simulate` would have planned 180 times an interval. The 2% was not varied. The limits themselves are applied at every sample.

**The share of the optimum**, on 20 outside cases with one seed, against results from before the source was reorganised. No case gained a breach. The 13 with a meter moved by
-0.003 to +0.006, and five with none by -0.011 to +0.005. Two fell by more. `autumn` after a shock went from 0.590 to 0.518, where the old code's
four seeds gave 0.518 to 0.590. A farm that outgrows its listing went from 0.794 to 0.764, but the reserve for such a farm had also changed
in between, so that fall is not yet put down to either.

**What harsher hardware takes.** `benchmarks/live_loop --farms 30 --shocks none --setups steady prompt slow --seeds 0`, on `window` and on 30
measured meters of autumn, for 92 rounds. One run a cell, and none had a breach.

| fleet | feeder meters | saving, steady and prompt | switching loads | and slow batteries | kWh that slow ones put into the grid |
|---|---|---|---|---|---|
| autumn | 2 | 786 | 764 (97.2%) | 725 (92.2%) | 546 |
| autumn | none | 701 | 679 (97.0%) | 657 (93.8%) | 460 |
| window | 2 | 3,015 | 2,974 (98.6%) | 2,748 (91.2%) | 832 |
| window | none | 2,979 | 2,938 (98.6%) | 2,720 (91.3%) | 817 |

`benchmarks/live_meter` was a fifth copy of the loop, and is gone. [Its results](../fixes/farm/live-meter.md) stand as they were measured.

**A bug that it brought out.** The real farm took a reading of over ten times its listed connection for silence, so a farm that had truly
outgrown its listing by that much would not have reported its load, and the check would not have reserved for it (P3). Studies had reported it,
since they ran no validator. One outside test fleet has a farm at 14 times. Now such an import is recorded and reported once it has lasted 15 s,
and the battery still idles. The price: a meter set to kW that gives W costs the feeder its charging until the operator overrules that farm.

**What still differs.**

- A simulated meter flickers by a billionth of a kW. A trace's load is exactly steady, so the validator would otherwise ease every battery
  off after 30 s, to see whether its meter is stuck.
- The compiled path takes the battery for prompt, and doesn't measure that.
- A study has no takeovers, so nothing in it inherits a signal.
- A real farm waits 30 s for a round's `Open` before it takes the round for missed. Simulated messages take no time, so simulated farms don't
  wait. I first gave them the wait, and the history check rightly saw cut-off farms keep the last round's limit for 30 s, which it doesn't model.

**The history check** now gets every 5 s step on feeders with no meter too. Its rule for a farm's share by the interval's mean assumed full
discharge from the first second, while the real controller allows for the last interval's load for 15 s. So the share is now judged at each
step, as on metered feeders. The rules on the means for the allowance, the connection and the backup still apply as well.

**A wrong guess.** I cached the simulators' compiled loop. numba looks only at the file that defines a function, so the loop kept an old `turn`
after `step.py` had changed, and a planted bug went unseen. It is now compiled at each start, in 0.6 to 0.8 s.
