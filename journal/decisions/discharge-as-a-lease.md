# Discharge as a lease

Date: 2027-01-08. Area: farm. Test: `tests/farm/test_backup.py`. Superseded by [a later entry](a-reserve-that-was-only-read-back.md).

No real hardware was tried. Figures are from `tests/farm/test_backup.py`: 200 kWh, 50 kW, a backup of 40, and an inverter with no reserve.

## The problem

Two tests were marked as open, against P8. An inverter whose power and charge both froze while it obeyed spent its backup. So did one
with a stuck gauge whose controller kept losing its disk. Both have one cause: the controller believed a charge figure until it had
evidence against it, and that evidence (measured power, the logbook) could be missing.

## Options

| option | result |
|---|---|
| Count commanded discharge, and believe the figure at boot | Not built. It ends the first case, but each lost disk gives a new lease |
| Allow a small trial discharge at boot | Not built. Any amount above 0 adds up over enough restarts |
| Renew on any change of the figure | Not built. A stuck gauge that flickers by one step would renew for ever |
| Zero at boot; a move of over 1.5% renews; commands use it up; charging tests the gauge | Chosen. Both tests pass, for all four kinds of restart. The count from the logbook is deleted |

An earlier entry rejected counting commands, since a stall would idle a battery until someone came. That was a wrong guess: a spent
lease makes the battery look empty to the planner, which then charges it, and that moves a sound gauge.

## A full battery

No charging moves a full gauge, so the rule alone would lock a full battery for good. But a battery that is told to charge is either
full or takes the charge. So while the figure is within 10% of full, half of the commanded charge is added to the lease. In eight cases
of stuck and flickering gauges, at 55 and 200 kWh with a true charge of 40, three lost disks never lowered the charge. This is limited to
full gauges because a cold battery may refuse to charge and still discharge.

## What it costs

Only farms with a backup and no reserve pay. The cost in money was not measured.

- Each start buys about 3 kWh at any price. It is stored and used later.
- A farm that restarts while cut off has no room to charge, so it does not discharge towards its share until it hears a round.
- A stall that outlasts the lease (26 minutes of full power at 70 kWh) idles the battery until its next planned charge. It ran within 30 s before.

## What failed on the way

Counting commands for inverters with a reserve too reported every stall as a stuck gauge. And testing a full battery raised "ignores
its commands", since the controller is shown an empty one. Both are now told apart.

## It was taken out again

On the real programs and the wall clock, ten farms with no reserve had charged for five minutes since their start, and no gauge had yet moved by 1.5%.
A step in load then needed discharge, and none gave any: the feeder stayed at 135% of its cap for the whole 90 s. A halved cap was not met in five minutes.
Both had passed before. A farm that restarted while cut off also could not keep to its share, against P4, which outranks P8.

Starts are common, and after a power cut all farms start together. A frozen gauge is rare, and the inverter's reserve ends that case. So the earlier rule
and its tests are back, with both bugs open. Commit b7a45ea8 has the lease. Accepting a few small rises as proof would not have done: two of the ten gauges had risen
by one step. Not yet built: believing the figure at a start, and counting commands from then on. It would end the first bug, at the cost of idling a stalled battery.
