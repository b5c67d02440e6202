# A rollback undid a confirmed restore

Date: 2027-01-09. Area: store. Test: `tests/store/test_catching_up.py`.

**How it showed.** Found by an independent check of [the gate](a-gate-before-serving.md). A restore put a cancelled cap and the right prices back. After an old disk both were wrong again, and the copy was overwritten.

**Cause.** A restore's entries in the audit log did not count as changes, so the store did not seem to be behind.

**Fix.** An operator's restore counts, unless the store has changes of its own. A replica's catching up names that replica in its entries, and still does not count.

**Test.** `test_a_confirmed_restore_outlives_a_rollback`, in `tests/store/test_catching_up.py`.
