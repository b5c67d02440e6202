# An outside driver's figures were taken as they came

Date: 2027-01-09. Area: drivers. Test: `tests/drivers/test_guard.py`.

**How it showed.** By the code, a `None` would end the controller. Found by an independent check of the farm and its drivers.

**Cause.** Nothing converted them.

**Fix.** The layer above the drivers makes each a float, and `None` a NaN.

**Test.** `tests/drivers/test_guard.py`.

**Cost.** None known.
