# The manual said that rounds go on four minutes after a restore

Date: 2027-01-09. Area: store. Test: `tests/store/test_restore.py`.

**How it showed.** Found by an independent check of the operator's tools. The first came after 55 minutes. The manual also said that it is always refused, and it was published.

**Cause.** Both conditions were lost when the manual was shortened.

**Fix.** They are back: it is the first round that starts more than four minutes later, and it is refused if any was lost. Starting sooner would need a new timetable, which only the co-op's key can sign.

**Test.** `tests/store/test_restore.py` and `tests/deployment/test_backup.py` already held the behaviour.

**Cost.** None.
