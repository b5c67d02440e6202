# A slow SunSpec chain was never read

Date: 2027-01-09. Area: drivers. Test: `tests/drivers/test_odd_devices.py`.

**How it showed.** With 15 models and 0.8 s an answer, every read timed out. Found by an independent check of the farm and its drivers.

**Cause.** A read's 10 s cancelled the scan, which then began again. A busy answer also passed for the chain's end.

**Fix.** A cancelled scan is taken up where it was. A busy answer fails it.

**Test.** `tests/drivers/test_odd_devices.py`.

**Cost.** None known.
