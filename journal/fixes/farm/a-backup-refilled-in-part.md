# A used backup was not refilled to the end

Date: 2027-01-09. Area: farm. Test: `tests/farm/test_staying_full.py`.

**How it showed.** A battery of 400 kWh held 12 of a backup of 20, and did not charge. Found by an independent check of the farm and its drivers.

**Cause.** Refilling stopped 2% of the battery short, so that a coarse gauge would not make it cycle.

**Fix.** A refill runs to the backup. It also starts at 5% of the backup, unless the controller's own discharge left it that short.

**Test.** `tests/farm/test_staying_full.py`.

**Cost.** None known.
