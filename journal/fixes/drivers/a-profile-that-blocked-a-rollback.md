# A farm's own profile blocked a rollback

Date: 2027-01-10. Area: drivers. Test: `tests/drivers/test_modbus.py`.

**Found by** an independent check of the upgrade. A farm whose own Modbus profile had `stop` or `grid_status`, as any copy of an included one did, would not start on 0.7.0.

**Cause.** 0.7.0 refuses a key that it does not know.

**Fix.** Keys that came after it go on lines that begin with `#: `, which it takes for comments. A second file was rejected: a copy of the profile alone would silently lose its test for a lost meter. The pass's fingerprint skips comments, so it is the same in both releases, and the pass lists the marked lines beside it.

**Cost.** The same keys with no mark are still read, so that no farm stops at an upgrade. 0.7.0 refuses those, and the manual does not show them.

**Test.** `test_the_last_release_opens_a_farms_own_copy_of_each_profile_and_takes_its_pass` runs 0.7.0's own code.
