# A late battery that was stopped resumed with no increment

**How it showed.** Two seeded runs of whole nodes broke P8 at a change of owner: a battery went from 0 to 18.7 kW on a signal that granted nothing.

**Cause.** A late battery's [award ends early](commands-that-arrive-late.md). Only the command was lowered, so the next signal built on the setpoint from before.

**Fix.** The control step takes the setpoint that was sent.

**Tests.** The seeded quarter-hours in `tests/schedules/whole/test_whole_nodes.py`.

**Cost.** A late battery that one late signal stops comes back only by increments. That was not measured.
