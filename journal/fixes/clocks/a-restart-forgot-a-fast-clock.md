# A restart forgot that the clock was fast

Date: 2027-01-09. Area: clocks. Test: `tests/farm/test_after_a_boot.py`.

**How it showed.** Found by an independent check of the farm. A farm that knew its clock to be an hour fast restarted with no link, and ran its battery. A new replica list made it forget too.

**Cause.** The owner's time was kept only in memory.

**Fix.** While the clocks differ, `boot.json` holds the time of the boot by the owner's clock, so setting the clock right still ends the problem. Only a list that revokes a replica clears it. The difference is synced too, and a reboot of the machine assumes that it still holds, until an owner or a setting of the clock shows otherwise.

**Test.** The tests of a fast clock in `tests/farm/test_after_a_boot.py`.

**Cost.** If a wrong clock is put right while the controller is off, and the machine reboots with no link, the battery stays idle until it connects.
