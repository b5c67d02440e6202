# A setpoint that was shown in kW was rounded to 0

Date: 2027-01-09. Area: farm. Test: `tests/drivers/test_odd_devices.py`.

**How it showed.** Lowmere wanted -95 kW, and sent 0. Found by an independent check that tried other projects' public bug reports.

**Cause.** Home Assistant converts a number and its range to the chosen unit, but not its step.

**Fix.** In kW or kWh, a step of over 0.2% of the range is taken to be in W or Wh. That holds for the solar limit and the reserve too.

**Test.** `tests/drivers/test_odd_devices.py`. A real Home Assistant now gets -95 kW.

**Cost.** An integration whose steps really are that coarse must round by itself.
