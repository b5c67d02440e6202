# A restored round was called unsigned

Date: 2027-01-05. Area: store. Test: `tests/coordinator/test_restored_unsigned_round.py`.

**How it showed.** Every disk was wiped, and the empty cluster refused two rounds before a backup was restored. `why` then said of the backup's
last round that no farm had its version, though farms had run it.
Found by an independent check.

**Cause.** A round counts as published if the next round's base shows that. The empty store's rounds came next, with a base of 0.

**A first fix** took a next round with a lower base for one that never saw it. That missed a feeder's first version, and called a round published that no majority had signed.

**Fix.** It is stored. An owner that gives a version up writes `unsigned/F/VERSION` in the same transaction, and backups hold those marks. A restore adds one for a lost version that the backup
caught waiting for signatures, unless a farm has handed it back. A version is not lost if its digest is in a [pack](../keys/a-key-for-each-version.md), which that fix first missed. A round that starts from a marked version takes the mark away: farms had it after all.

**Tests.** `tests/coordinator/test_restored_unsigned_round.py`, and `test_a_round_that_an_empty_store_ran_before_a_restore_makes_no_version_unsigned` in `test_stored_versions.py`.

**Cost.** A key for each version that is given up, and one more read for `rounds` and `why`. Evidence has a new field, `marks_unsigned`. Before a round that lacks it, the base is read as it was.

**What went with the disks.** Signatures that came after the backup are lost, like [all else since](../farm/what-nothing-can-see.md). If the backup caught a version waiting, and no farm still holds it, its outcome is [unknown](../keys/a-backup-just-before-the-signatures.md#signers-that-are-slower-than-that).
