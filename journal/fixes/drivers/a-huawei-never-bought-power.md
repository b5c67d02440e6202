# A Huawei never bought power on a default feeder

Date: 2027-01-10. Area: drivers. Test: `tests/drivers/test_endings.py`.

**Found by** an independent check of the device fixes. On a feeder of 2,500 kW that was checked at 745 kW, with no `firm_cap_kw`, it never charged. On 0.7.0 it took 50 kW.

**Cause.** Charging from the grid was tied to a switch with no timer, which is never safe to leave on without a firm cap.

**Fix.** The switch stays off, and the forced charge, which has a timer, goes ahead. `farm check` finds firmware that refuses that. [The decision](../../decisions/states-that-outlast-the-controller.md#with-no-firm-cap) has the evidence, and why SunSpec 124 can't do the same.

**Cost.** The check of a Huawei has one more charge. Not tried on hardware.

**Test.** `test_a_battery_charges_by_its_award_on_a_feeder_with_no_firm_cap`, which then lets its computer fail.
