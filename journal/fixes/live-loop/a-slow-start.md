# Batteries that had stopped unheard of all started at once

Date: 2027-01-06. Area: live-loop. Test: `tests/live_loop/test_farms_that_return.py`.

**How it showed.** [An earlier fix](farms-that-restart-under-a-signal.md#still-open) left it open. Batteries stopped while their farms stayed connected, so the level rose.
When they started again, the draw was 125% of the cap until the next signal was obeyed (SIG-4).

**Cause.** The owner can't tell a short stop from batteries that have filled, and gives their room to others. Each farm then took the higher level at once.

**Fix.** The farm knows that it stopped, and whether the level rose meanwhile (`control/slow_start.py`). If it did, the battery starts with 2% divided by that rise
of its charging, which fits in the regulator's margin however many do the same. It takes the rest over two minutes, and waits whenever the level falls, [unless that is back where it was](../drivers/a-slow-start-that-waited-for-nothing.md).
A stop is a silent or doubted sample, a command that ran out, or a lapse of the signal.
Only a battery that is known to answer within 10 s ramps. The regulator would see a slower one's ramp too late, and give away room that it had kept for it.

Ten farms' real programs with steady loads, at a level of 0.62:

| what stops them | farms | for | peak before, of the cap | now |
|---|---|---|---|---|
| a silent meter | 7 | 7 s | 111% | 100.1% |
| a silent meter | 7 | 40 s | 125% | 99.8% |
| a silent meter | 10 | 20 s | 125% | 100.4% |
| commands that fail | 7 | 40 s | 125% | 99.8% |
| signals that don't arrive | 7 | 50 s | 125% | 100.2% |

Without the wait at a fall, peaks were up to 103.8%, and the draw was over the cap for about 20 s. For a time the ramp took 75 s, which [was put back](a-slow-start-that-outlasted-a-cut.md).
A slow start after every stop was not built: a meter that misses one sample in ten would have lost most of its charging, even on an empty feeder.

**Cost.** Up to a minute of charging at each such stop, if the feeder has room. While it is full the ramp mostly waits, and the other farms have that room:
with noiseless meters, one farm had 18% of its charging after 150 s. If the signal lapses meanwhile, the hold is what the battery had reached.
Simulated farms don't start slowly, so studies don't show it. No format changed.

**Tests.** `tests/live_loop/test_slow_start.py`.

## Still open

- In the model the ramp can pass the cap for 8 s, by 0.4%. With batteries that get their commands 6 s late it was up to 4.6% and 11 s, against 25% and 9 s before.
- Load that comes during the ramp is cut for too little, and then too much. In one run each on real programs, a step of a third of the cap rebounded to 109%, and one of half stayed at 111 to 113% for 12 s.
  Batteries then discharged for nothing. The draw was never over the cap for 30 s.
- Slower batteries start at once, as before. So does a farm whose computer died and left its connection open: after a restart it knows neither its last level nor its response time.
- An inverter that stops by itself for under a minute, while it takes commands and reports, starts at its whole setpoint: 125% in the same model.
  Cutting that setpoint was not tried. A battery is found to ignore its commands by its distance from them, so a cut would hide the fault for which the owner keeps room.
- A farm that gives charge back under a firm-only signal, or whose room is taken by load while the level stays, sees no stop or no rise.

The test is `test_batteries_that_stopped_while_their_farms_seemed_connected…` in `tests/live_loop/test_farms_that_return.py`.
