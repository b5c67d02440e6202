# Two voters that differ, and pass their checks

Date: 2027-01-05. Area: store. Test: `tests/store/test_running_damage.py`.

**How it showed.** In an independent check of [the comparison of copies](damage-on-a-running-replica.md). One bit was flipped in etcd's count
of a key's writes on one replica of three, and another was restarted. That one stayed a learner for good: "the copies of r1 and r2 differ,
and are being checked".

**Cause.** etcd's hash covers that count and the revision that made the key, and no check did. So both voters passed, neither could
outvote the other, and the learner waited for them to agree.

**Fix.**
- The check of a database requires that a key's count is 1 just if its last write made it. That finds the flip in any key written once.
- Once the voters have passed their checks, the learner compares which keys they hold and when each was last written. If that is the same,
  it may vote with a copy of either, and the majority then replaces the odd one.

**Tests.** `test_a_flipped_count_of_writes_does_not_keep_a_rejoining_replica_out` and `test_no_copy_votes_while_two_voters_hold_other_writes`,
in `tests/store/test_running_damage.py`.

**Cost.** While the voters differ, a learner lists their keys every 2 s. If it has copied the database with the flipped count, that count
is kept and the sound replica is the one that copies afresh; no key or value changes.

**Still open.** If the two hold different writes and both pass their checks, the learner waits for the operator, and
[neither of the two answers](a-second-voter-for-each-read.md). Letting it vote was turned down:
its copy is the leader's, so a damaged leader would outvote the only sound copy. So was preferring the copy with more revisions, since
damage can make a member apply a write as well as miss one. The test is expected to fail:
`test_a_replica_rejoins_two_that_hold_other_writes_and_pass_their_checks`.
