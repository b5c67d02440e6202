# A battery's power figure stuck at 0, unnoticed

Date: 2027-01-09. Area: farm. Test: `tests/farm/test_cross_check.py`.

**How it showed.** Under a load that wandered as much as the battery's steps, a figure that stuck at 0 during a discharge raised no problem. Found by an independent check of the drivers.

**Cause.** The controller then takes the draw for the load, so it asks for discharge in pulses. The meter's steps could be the load's, and each rest between pulses explained a figure of 0.

**Fix.** No attempt is made to tell a stuck figure from a stalled battery, since both are faults. The rule that finds a battery that leaves its charging unanswered now covers discharge too.
A first version went on commanding full power, which was filed as a lower demand, and accused a battery that slept through rare pulses. Now only plain
commands count, and once it is found, the battery is told a tenth of its power until its figure moves.

**Test.** `test_a_false_figure_is_found_under_a_load_that_wanders` in `tests/farm/test_cross_check.py`.

**Cost.** That tenth lets a stalled battery run again at once.

**The recorded demand.** The hidden discharge was filed as a lower demand: 35.7 kW for 40 in the first quarter-hour, and 38.5 in the next. Counting every unanswered command as demand
was tried and undone: an independent check found that a sound battery on its own reserve then filed 160 kW for a true 150. Now the commands count, back to the start of the
quarter-hour, once the meter has followed steps that the figure did not. Both read 40.0: see `test_a_figure_stuck_at_0_hides_no_demand_from_the_cap_check`.

**Still open.** Under a load that never settles, the meter can't show steps of a tenth, so that tenth is missing from the demand, with the fault reported.
Trying the battery less often would hide less, but a stalled one must run within 30 s of its recovery. Discharge in the quarter-hour before the meter's proof stays missing too.
