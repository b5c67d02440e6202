# A removal that was never committed

Date: 2027-01-05. Area: store. Test: `tests/store/test_member_list.py`.

**How it showed.** In an independent check of [the restart after a removal](death-during-a-change-of-replicas.md). r0 logged r2's removal
and died before any other had it. r1 and r2 confirmed more writes. Then all were stopped, and r1 came back with an old disk. r0 took up
the removal and started with r1, without waiting for r2, which alone held those writes.

**Cause.** The most advanced log *of those that answer* was read to its end, though a silent replica may have overruled that end.

**Fix.** It is read only as far as it is surely committed: to its own commit index, or as far as a quorum of the logs that answer
agree with it in its last term (`known_commit` in `etcd/start_policy.py`).

**Test.** `test_a_removal_that_no_majority_stored_does_not_end_the_wait_for_that_replica` in `tests/store/test_member_list.py`.

**Cost.** A removal that was never committed, and so never confirmed, leaves the restart waiting for that replica, or for `recover`.
