# A sleeping solar inverter halved the control rate

Date: 2027-01-09. Area: drivers. Test: `tests/drivers/test_odd_devices.py`.

**How it showed.** With `curtail = true`, the battery was commanded every 6 s at night. Found by an independent check of the farm and its drivers.

**Cause.** Each turn waited 2 s for the read, and 2 s for the limit.

**Fix.** A silent inverter is asked in the background, and a limit fails at once until it answers. One that shares the battery's connection still
costs one timeout a turn.

**Test.** `tests/drivers/test_odd_devices.py`.

**Cost.** Its limit comes up to a turn after it wakes.
