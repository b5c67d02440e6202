# Silent solar beside a hybrid counted as no sun

Date: 2027-01-09. Area: drivers. Test: `tests/drivers/test_odd_devices.py`.

**How it showed.** The farm's demand was 20 kW, for a true 80. Found by an independent check of the farm and its drivers.

**Cause.** The driver turned the missing figure into 0 before it added the hybrid's.

**Fix.** The sum is missing if a part is.

**Test.** `tests/drivers/test_odd_devices.py`.

**Cost.** None known.
