# The daily backup replaced the only one that held the lost changes

Date: 2027-01-09. Area: store. Test: `tests/deployment/test_backup.py`.

**How it showed.** Found by an independent check of the operator's tools. Every server was set up again from its first folder, which founded the cluster afresh. `lowmere backup` ran before the restore, and all changes were gone for good.

**Cause.** The command checked only that the earlier file was a backup.

**Fix.** It has the outside copy's rule: a file that may hold more than the store is kept as `FILE.kept-N`, and that is said. So is another cluster's.

**Test.** `test_a_backup_that_has_more_than_the_store_is_kept` in `tests/deployment/test_backup.py`.

**Cost.** The command reads the earlier file whole.
