# A restart forgot that the clock was fast

**How it showed.** Found by an independent check of the farm. A farm that knew its clock to be an hour fast restarted with no link, and ran its battery. A new replica list made it forget too.

**Cause.** The owner's time was kept only in memory.

**Fix.** While the clocks differ, `boot.json` holds the time of the boot by the owner's clock, so setting the clock right still ends the problem. Only a list that revokes a replica clears it.

**Test.** `test_a_restart_of_the_program_does_not_forget_that_the_clock_is_fast` in `tests/farm/test_after_a_boot.py`.

**Cost.** None.

**Still open.** After a reboot of the machine, nothing shows whether its clock has been set since, so the farm trusts it until it connects. Distrusting it would also stop the discharge to its share. The test of a reboot, in the same file, is expected to fail.
