# A restore that was run again hid the loss of revocations

Date: 2027-01-05. Area: store. Test: `tests/store/test_restore_run_again.py`.

**How it showed.** An independent check killed a restore into an empty store at each of its transactions. Killed just before the last, and run again, it said "Farms, logins and overrides stay as they were just now",
and not "Make any later changes again". Farms and logins that had been shut out since the backup were let in again, and the operator was not told.

**Cause.** It went by whether the store was still behind the backup. The first try had already put everything back.

**Fix.** The marker that holds the rounds records whether changes were lost, and the next try goes by that. A first fix inferred it, and was wrong if the store had a change
of its own, or if a week had passed. **Cost.** The marker has one more field.

**Test.** `tests/store/test_restore_run_again.py`.
