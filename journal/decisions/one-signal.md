# One signal of cuts and increments

Date: 2027-01-08. Area: live-loop.

**The problem.** The signal was a level that scaled a span, which the owner could only guess. Whenever the span changed unseen, the same level released more: at a new
owner, outcome, quarter-hour or price, and when farms or batteries came back. Each case had its own mechanism, nine in all, besides holds on disk and a slow start.
Batteries that stalled unseen still came back at 139% of the cap. Feeders with no meter had no signal at all.

**The rule** is in [the manual](../../docs/live-loop.md#the-signal). A model of it, with no rounds and no real controller, had come within 0.007 of the old signal's
saving or beaten it. This entry has what changed when it was built. Figures are from `tests/live_loop/feeder_model.py`, which runs the real controller, control step and
sum on 20 or 30 farms, unless they say otherwise.

## Which reading a farm builds on

A late farm is carried at an earlier report, so the owner's figure for it is not its latest. There were two ways to tell it which:

- **A byte for each farm beside the signal**, with the farm keeping what it had reported. That is a frame for each age, unsigned data in the safety rule, and nothing for meters.
- **The farm takes the lowest over every reading that the owner can be using.** For a battery that obeys, each of those plus the increments since is at least its setpoint,
  so this costs nothing. One signed frame serves all farms, and both kinds of feeder. This was chosen.

**A wrong guess.** I first dated increments at the farm by when it took them, so that an error in dating the signal could not cost it one. But the owner dates them by their issue.
A signal that was 8 s on its way was then shown in the owner's account and still to come in the farm's, and the draw went to **150%** of the cap. `lowmere verify` found it at the start
of every simulation. Now the sample that stands for the reading gets only the increments that the owner counts: under 101.5% with links up to 10 s and batteries 30 s late.
The other samples keep the lenient date. They only have to show a stall, and the strict date would take increments from every battery that is a moment late.

Since a farm loses what it has not shown, too short a response time is safe. So batteries that have yet to answer no longer count as taking 60 s.

## Cuts and discharge build on measured power

In the model a cut scaled the setpoint, and the owner integrated a level of discharge. Both compound while a slow battery has yet to answer, and a new owner starts
the level again from zero. Now both build on the battery's measured power, so the owner keeps no level, and a new one continues a discharge without knowing of it (95 to 100.5% of the cap).

| load steps to 125% of the cap, with 30 s batteries that are taken to need 5 s | |
|---|---|
| the owner integrates a level | it swung between 15% and 140%, and was back at 125% after 96 s; longest spell over the cap 55 s |
| on measured power | one dip to 15%, and then steady at the cap; 36 s |

The dip is the escalation, which can't wait for a delay that it doesn't know. With the true delay there is none.

Doubling the cut took too long to reach discharge when batteries were idle: a step to 115% was still over the cap after 35 s, with meters 5 s late. The cut now grows fourfold, and
with meters it is a part of at most twice the batteries' summed power. That step is then answered in 21 s. I did not time the two apart. On 30 homes in January, the fourfold growth alone is worth 0.002 of the optimum, and the batteries' sum 0.001.
The lift of 1%, which lets a quarter-hour catch up, left an overload at 100.4% when the meter read 1% low. So it does not apply to discharge.

## After a lapse

| a lapsed farm | |
|---|---|
| never rises | cost 0.09 to 0.10 of the optimum in the model's outage |
| jumps to its allowance, and the owner reserves for that | with meters, a farm that already charges is counted twice; and a deaf farm looks connected |
| climbs to it over five minutes | needs no state at the owner. Chosen |

The allowance fits the design rise, but meters may show more load than that. With load at 90% of the cap and allowances of 55%, a climb ends at 145%: the case for which the holds were made.
With meters the owner knows the load, as their reading less the batteries' sum. So a signal says whether the allowances fit on top of it, and if not, a lapsed farm waits two hours.
This is one number, in memory. A restart forgets it, but a farm has no grant for 25 s after a boot, and by then it has the next signal if there is one.

A lapse no longer gives back what was charged under grants. That fitted the measured draw, and giving it back showed as false headroom.

## Smaller things that the scenarios found

- A signal that came while the farm's own meter was silent was never taken, so its pause was lost. A newer signal now counts even if it has lapsed, but not one from before the boot.
- With one meter at fault and the other 1% low, a quarter-hour's mean was 100.02%. The higher of two noisy meters reads high, and one alone doesn't. It now gets 0.5% more margin.
- A meter that jumped about made the sound one seem frozen: 102.5%. A frozen meter that reads the higher is again believed, up to 98% of the cap.
- Twenty like farms each got a floor of 5 kW in the live sum, to gain 0.5% of the cap. All floors come off a sum before it may ask for discharge, so an overload stayed at 108%, with no alarm.
  A kW of floor now costs 0.1 kW when the guard is chosen.
- A battery that does nothing is told only its increments. On a full feeder those are too small to show the fault, so it is reported at the next headroom or discharge.

## Results

Random hours of faults, 300 seeds for each row, with load at 40% of the cap. No mean was over the cap. These hours are seldom full throughout, so the scenarios of single faults are the harder test of the means.

| steered by | batteries answer in | highest quarter-hour's mean | an hour's longest spell over 102% of the cap: median, 99th percentile, longest |
|---|---|---|---|
| two meters | 1 s | 97.7% | 2, 17, 27 s |
| two meters | 30 s, some or all | 93.0% | 18, 45, 47 s |
| the live sum | 1 s | 86.4% | 7, 23, 23 s |
| the live sum | 30 s, some or all | 83.7% | 7, 40, 52 s |

A tick at 900 farms takes 73 µs of CPU with the live sum, and 170 µs with two meters, on a busy machine. The aim was 50.

With the real programs on a physical plant, a step to 147% of the cap was over it for 20 s with meters. A rise of all load by 45% was over it for 5 s with none, where batteries used 99.8% of the room. In a steady quarter-hour they used 99.5% of it with no meter, and with meters the draw settled at 98.1% of the cap.
