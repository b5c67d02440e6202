# `simulate` waited for a stranger

Date: 2027-01-05. Area: live-loop.

**How it showed.** One run of 900 processes was still waiting 7 minutes after its last round.
Found by an independent review of 2ad6c1b.

**Cause.** `ProcessGroup.kill` listed its members and then waited for each id. One had been given to an unrelated process meanwhile.

**Fix.** It waits for an id only while that is in the group.

**Test.** `test_killing_a_group_does_not_wait_for_a_stranger_that_has_a_dead_members_id` in `tests/sim/test_cluster_parts.py`.

**Cost.** None.
