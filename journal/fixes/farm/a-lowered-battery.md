# A lowered battery was freed while its farm still charged by it

Date: 2027-01-06. Area: farm. Test: `tests/limits/test_changed_rosters.py`.

**How it showed.** An independent check of the coordinator suspected it from the code. In a model of 40 farms, half were cut off, and the operator then lowered
their batteries' kWh or kW. The others were given the room, and the feeder drew 113 to 119% of its cap. That breaks P3.

**Cause.** Allowances are per kWh. The check reserved for an absent farm by the roster's battery, but the farm goes by the one that it last heard of.

**Fix.** The check remembers the listed batteries. One that is lowered is reserved for at its old figures until its farm is in a sum, or for a week and an hour.

Three other changes were suspected. A lower connection frees nothing: the load beyond it is reserved for, and no absent farm's charging is cut to it. A revoked farm
stays on the roster. Removing a farm, or marking a revoked one as not installed, does free its charging, but that is the operator's word that its controller has gone.

**Test.** `test_a_lower_listing…` and `test_the_old_battery…` in `tests/limits/test_changed_rosters.py`.

**Cost.** The check's state has two new last fields, which older owners skip: 19 bytes and the id for each farm. A battery that was lowered before the upgrade is not held.
A figure that was listed too high by mistake is reserved for until its farm answers a check.
