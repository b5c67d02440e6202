# A late battery that was stopped resumed with no increment

Date: 2027-01-09. Area: live-loop. Test: `tests/schedules/whole/test_whole_nodes.py`.

**How it showed.** Two seeded runs of whole nodes broke P8 at a change of owner: a battery went from 0 to 18.7 kW on a signal that granted nothing.

**Cause.** A late battery's [award ends early](commands-that-arrive-late.md). Only the command was lowered, so the next signal built on the setpoint from before.

**Fix.** The control step takes the setpoint that was sent.

**Tests.** The seeded quarter-hours in `tests/schedules/whole/test_whole_nodes.py`.

**Cost.** A late battery that is stopped comes back only by increments. Ten that were 17 s late then used 66% of the cap when every signal took a second.
So until a signal is 4 s overdue, nothing is sent, and the last command just runs out. That gives 83%.
