# A battery's power figure stuck at 0, unnoticed

**How it showed.** Under a load that wandered as much as the battery's steps, a figure that stuck at 0 during a discharge raised no problem. Found by an independent check of the drivers.

**Cause.** The controller then takes the draw for the load, so it asks for discharge in pulses. The meter's steps could be the load's, and each rest between pulses explained a figure of 0.

**Fix.** No attempt is made to tell a stuck figure from a stalled battery, since both are faults. The rule that finds a battery that leaves its charging unanswered now covers discharge too.
A first version went on commanding full power, which was filed as a lower demand, and accused a battery that slept through rare pulses. Now only plain
commands count, and once it is found, the battery is told a tenth of its power until its figure moves.

**Test.** `test_a_false_figure_is_found_under_a_load_that_wanders` in `tests/farm/test_cross_check.py`.

**Cost.** That tenth lets a stalled battery run again at once.

**Still open.** For the first 95 s the figure could be a slow battery's, and is believed. After that, the tenth is missing from the demand.
Counting it as demand was tried and undone: an independent check found that a sound battery on its own reserve then filed 160 kW for a true 150.
