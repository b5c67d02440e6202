# Farms that came back late with no readings were counted at their guess

Date: 2027-01-06. Area: farm.

**How it showed.** Found by an independent check on the real programs. Four farms that draw 600 kW lost their logbooks, and were back after a round's seal. They were summed at 60 kW each, and the feeder drew 106% of its cap (P3, RND-10).

**Cause.** Only an update says that a farm has [lost its readings](../cap-check/a-farm-that-lost-its-readings.md), and they had sent none.

## Still open

**A fix was made, and undone.** For a summed farm that sent no update, it also reserved what its peaks have beyond that guess. The case then drew 63%.
But a farm whose update was only late counted twice. An independent check paused four large farms for the upload window: the round was refused, and every battery discharged, on a feeder at 68% of its cap.
Lateness is far more common than several lost logbooks within a minute, and there was no time to check a narrower rule, such as reserving in open slots only.

`test_so_are_those_that_come_back_without_them_too_late_for_an_update` in `tests/limits/test_known_loads.py` draws 108%, and is expected to fail. `test_farms_whose_updates_were_only_late_are_counted_once` guards against that fix's fault.

Such farms' weekly spikes leave the sum with no note of what it lost, so they are not reserved for: 103% in `test_a_weekly_peak_at_farms_that_came_back_late…`.
Two fixes were tried: counting late farms as having left, and adding them to that round's leavers without raising the bound on what those had. Both gave 91%.
But on an honest night with half the farms late and ten newcomers, both stopped the charging: the draw fell from 94% of the cap to 44%.

Not tried: a farm with no readings could say so with its draw, which changes the sum's format, or stay out of a round in which it sent no update.
