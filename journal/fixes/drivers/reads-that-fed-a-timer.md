# The driver's reads kept a charge alive

Date: 2027-01-09. Area: drivers. Test: `tests/drivers/test_guard.py`.

**How it showed.** An inverter whose timer restarts at any request began to refuse writes. It still charged 70 s later. Found by an independent check
of the farm and its drivers.

**Cause.** The controller went on reading and retrying every 3 s.

**Fix.** If a stop fails on Modbus or SunSpec, and a reading since the first failure did not show the battery idle, nothing is sent until the last
hold has run out.

**Test.** `tests/drivers/test_guard.py`.

**Cost.** Up to 16 s with no readings, once for each such fault.
