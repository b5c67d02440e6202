# An absence was forgotten in a restore

Date: 2027-01-09. Area: store. Test: `tests/coordinator/test_absences_restored.py`.

**How it showed.** Found by an independent reading of the known limits. A farm that the live sum lacked until every disk was lost was never told so. It did not hide that time in later hourly sums.

**Cause.** The record of absences was left out of backups.

**Fix.** It is in backups and outside copies. An absence in an old backup ends with the last quarter-hour that is known to have had a sum.

**Test.** `tests/coordinator/test_absences_restored.py`.

**What stays open.** The time between the backup and the loss. The farm knows that it was away, but nothing that survives says whether sums ran then, and hiding a time that had none leaks as well.
