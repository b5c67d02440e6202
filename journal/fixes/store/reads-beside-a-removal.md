# Reads failed, or showed a cap of 0, while a feeder was removed

Date: 2027-01-10. Area: store. Test: `tests/hostile/test_reads_beside_changes.py`.

**Found by** an independent check of the core. Beside 159 removals, `caps list` got 500 twelve times, the lists of all farms got 404 31 times, and `status` showed a cap of 0 kW three times.

**Cause.** The list of feeders and the rosters were read at different revisions.

**Fix.** `status` reads both in one transaction. A read of many feeders that misses one starts again if the list has changed. A removed feeder's caps get 404, and its owner is fenced.
