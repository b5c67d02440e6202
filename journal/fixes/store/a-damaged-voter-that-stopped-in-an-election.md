# A damaged voter stopped during an election, and the store needed a recovery

Date: 2027-01-05. Area: store. Test: `tests/store/test_gate.py`.

**How it showed.** `test_a_flipped_count_of_writes…` failed in 2 runs of 5 on a busy machine. One replica was damaged and another was restarting, and the
store ended with `no working voter on r0 and r2`. No write was lost, but only `lowmere recover` could go on.
Who found it was not recorded.

**Cause.** r2 restarted its member to shut clients out, so it and r1 had to elect again. Meanwhile it saw no quorum, and stopped, so that r0 could start with its own log.
But the election had just ended, and r0 had been marked as leaving. The mark can't be taken back, so r0 was removed, and of the two voters left, r2 had no usable disk.

**Fix.** A damaged voter stays while a majority is running, as a sound one does. A damaged learner, which no election needs, stops at once.

**Test.** `tests/store/test_gate.py::test_a_damaged_voter_does_not_stop…`. On real replicas, with r2's stop held back until the mark was stored,
3 runs of 3 failed before the fix and none after. The test that showed it is unchanged, and passed 24 runs of 24.

**Cost.** None. As before, a voter that is lost once another has been marked as leaving calls for a recovery.
