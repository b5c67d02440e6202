# A full disk forgot a failed check

Date: 2027-01-09. Area: farm. Test: `tests/farm/test_check.py`.

**How it showed.** The check ended with a disk error and no verdict. The controller then started live. Found by an independent check of the farm and
its drivers.

**Cause.** The failure had to be written, and a missing file meant that all was well.

**Fix.** Only [a stored pass](../drivers/live-with-no-check.md) allows live mode. A check first deletes it, which a full disk allows.

**Test.** `tests/farm/test_check.py`.

**Cost.** A check that ends with `NOT CHECKED` also withdraws the last pass.
