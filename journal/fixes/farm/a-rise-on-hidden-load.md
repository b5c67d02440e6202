# A battery began to charge on load that it had explained away

Date: 2027-01-09. Area: farm. Test: `tests/live_loop/test_grant.py`.

**How it showed.** Found by the promise check, on the real programs. Seven seconds after a boot in mid-charge, a farm commanded 6 kW beyond its award, for one sample.

**Cause.** Its solar was limited just as its battery stopped, so its meter hardly moved. That is also what a late meter looks like, and for up to 13 s the load is then taken to have stayed. That guess keeps a battery with a late meter from swinging, but it was also used to raise the power.

**Fix.** A setpoint rises only as far as the figures allow as they come. The guess can still keep a setpoint, so nothing swings.

**Test.** `test_a_farm_that_boots_in_mid_charge_as_its_load_rises_keeps_to_its_award_at_every_sample` in `tests/live_loop/test_grant.py`.
