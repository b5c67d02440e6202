# At many feeders, changes were confirmed before the copies held them

**How it showed.** In timing [the default copy](three-folders-rolled-back-together.md). With a month's history of 110 feeders, a write of the copy took as long as a change waits for it.
In the check of the promises, many changes at once took 3 to 6 s each, and timed out while a replica was stopped.

**Cause.** Each write read the whole store, and the whole file that it replaced. Each change queued a write of its own, which stayed in the queue after it had timed out.

**Fix.** The writer goes on from what it last read: later changes, the last two days' draws, the rounds of feeders whose heads have moved, and the claims of those whose registers have. It reads the file only if something else has touched it.
It reads the whole store after a restore, a withdrawal or any step back, and once in each quarter-hour, while other writes go on. The file is as before. All who wait share the next write, and no change reads the whole audit log to find its end.
At first draws came only with the whole read. An independent check lost one that a restart had stored late.

**Test.** `tests/store/test_copied_versions.py`, and `test_changes_that_wait_together_share_one_write` in `test_catching_up.py`.

**Cost.** Each replica's API keeps the copy in memory.
