# At many feeders, changes were confirmed before the copies held them

Date: 2027-01-09. Area: store. Test: `tests/store/test_copied_versions.py`.

**How it showed.** In timing [the default copy](three-folders-rolled-back-together.md). With a month's history of 110 feeders, a write of the copy took as long as a change waits for it.
In the check of the promises, many changes at once took 3 to 6 s each, and timed out while a replica was stopped.

**Cause.** Each write read the whole store, and the whole file that it replaced. Each change queued a write of its own, which stayed in the queue after it had timed out.

**Fix.** The writer goes on from what it last read: later changes, the last two days' draws, the rounds of feeders whose heads have moved, and the claims of those whose registers have. It reads the file only if something else has touched it.
It reads the whole store after a restore, a withdrawal or any step back, and once in each quarter-hour, while other writes go on. The file is as before. All who wait share the next write, and no change reads the whole audit log to find its end.
At first draws came only with the whole read. An independent check lost one that a restart had stored late.

**Test.** `tests/store/test_copied_versions.py`, and `test_changes_that_wait_together_share_one_write` in `test_catching_up.py`.

**Cost.** Each replica's API keeps the copy in memory, and rewrites the file without a rest while many feeders' rounds end. A crash in mid-write left its draft for good, so the next start now deletes that.
I timed 16 changes in each run, on three replicas and four busy cores. Random bytes stood in for a month's history, rounds took 30 s, and nine farms were connected.

| co-op | copy | a change | a pause of all feeders | from a cap until farms keep to their shares |
|---|---|---|---|---|
| 900 farms, one run | 9 MB | 0.17 to 0.64 s | 0.3 s | 0.9 s |
| 110 feeders of nine, two runs | 103 MB | 0.9 to 5.0 s | 15.6 s; 1.9 s once it read 16 feeders at a time | 0.3 and 1.0 s |

No request failed, and the connected farms got every version. At the second size, a change that meets the rounds can still outlast its wait for the copies. 100,000 farms were not run.
