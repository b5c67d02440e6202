# `compare` went on after Ctrl-C

Date: 2027-01-05. Area: store.

**How it showed.** After Ctrl-C, `compare` ran for 81 s more on 24 farms. After `kill`, its workers and those of `verify` slept for ever.
Found by an independent review of 2ad6c1b.

**Cause.** `ProcessPoolExecutor` finishes the jobs that it has queued, and its workers don't watch their parent.

**Fix.** `lab/run/pool.py` gives each worker one end of a pipe, and the worker exits when the owner's end is closed: on leaving the block, or by the
owner's death. The owner, not the worker, removes the studies' temporary folder.

**Test.** `test_a_pools_workers_end_with_their_owner` in `tests/sim/test_cluster_parts.py`.

**Cost.** None. A `compare` that is killed leaves its temporary folder.
