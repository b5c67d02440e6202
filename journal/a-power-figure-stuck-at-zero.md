# A battery's power figure stuck at 0, unnoticed

**How it showed.** Under a load that wandered as much as the battery's steps, a figure that stuck at 0 during a discharge raised no problem. Found by an independent check of the drivers.

**Cause.** The controller then takes the draw for the load, so it asks for discharge in pulses. The meter's steps could be the load's, and each rest between pulses explained a figure of 0.

**Fix.** No attempt is made to tell a stuck figure from a stalled battery, since both are faults. The rule that finds a battery that leaves its charging unanswered now covers discharge too.

**Test.** `test_a_false_figure_is_found_under_a_load_that_wanders` in `tests/farm/test_cross_check.py`.

**Cost.** None measured. The battery is still commanded, so that a stalled one runs again at once.
