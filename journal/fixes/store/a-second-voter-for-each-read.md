# A damaged member gave an older value before it was found

Date: 2027-01-05. Area: store. Test: `tests/store/test_witness.py`.

**How it showed.** With one bit flipped in a key's revision on one running replica, a write that rested on that key was applied by the other two
alone. The third gave the older value until [the next comparison](damage-on-a-running-replica.md). [Two voters that differed](two-voters-that-differ.md)
went on giving different answers.
Found by an independent check.

**Cause.** A read was answered by one member, and a member that has missed a write can't tell that from an ordinary conflict.

**Fix** (`store/witness.py`). Every read is also sent to the other voters, without its values, and counts once one of them has found the same keys at the
same revisions. If they differ, a write may have come in between, so the other is asked again as of our revision. That revision must be no earlier than
one that the other has already given: a member that missed the last write would otherwise agree with the others' past. The witness of an audited change is the same code.

Supervisors read alone, since they must see each copy as it is. So do a heartbeat and a signer's look for new digests, which only say when to look.

Turned down, by argument:
- *Conditions on values, or on a key's count of writes.* The damaged member still takes the other branch.
- *A second write after each change, which marks any member that lacks the first.* If the writer's member were the damaged one, it would mark all the sound ones.

**Tests.** `tests/store/test_witness.py`, and `test_a_damaged_member_gives_no_stale_answer_before_it_is_found` in `tests/store/test_running_damage.py`.
That one was expected to fail, and asked the damaged member for the new value, which it can't have. It now requires that member to refuse, and the other two to answer.

**Cost.** A read is four requests on three replicas, where it was one, and two on a lone replica.
With three replicas and their writers on two overloaded cores, its median rose from 9 and 16 ms to 38 and 50 ms (two runs of 200). It was not measured between machines.
No format changed. A replica that can reach no other voter's client port now answers no read, as it already made no change. That is so too while one of
three is down and another is known to be damaged. Two voters that differ give no backup, so the third's status now says how many audited changes each holds.

Commands are slower, which widened a race in `test_all_farms_rotate_while_their_owner_is_killed_and_rounds_go_on`. It failed once on overloaded cores, where the log showed that
`farms rotate --all` had reached four feeders of eight when a replica was killed. The test now lets that command say that its outcome is unknown. It asks the same of the feeder that it watches.

An independent check read a busy key on three real members, with a compaction after every 40 writes, while one was paused, killed and rejoined. Of 576 reads none was stale, and no
task was left. One failed, during the pause. [A witness that had failed once was not asked again](a-witness-that-was-asked-only-once.md), which may be why.
