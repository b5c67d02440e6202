# A takeover left the last quarter-hour of a branch's export cap unfinished

Date: 2027-01-10. Area: live-loop. Test: `tests/timed_caps/test_api.py`.

**Found by** reading the code, after timed caps on a branch's export were first measured.

**Cause.** An owner measures such a branch for an hour after its cap ends, and remembered that only in memory. A new owner saw no cap, so it took no more readings, and the last ones were never filed.

**Fix.** A new owner goes on measuring any such export that has readings in this quarter-hour or the last, until the next round. That comes from the stored record, so nothing new is stored.
