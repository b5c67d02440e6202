# All replicas die during a change of replicas

Date: 2027-01-05. Area: store. Test: `tests/store/test_gate.py`.

Neither case lost a write. Both waited for `lowmere recover`, though no disk of a remaining replica was lost.
Both were already on record when an independent review of 2ad6c1b listed them as bugs.

## Just after a fourth voter's promotion

**How it showed.** Under [random faults](changing-replicas.md#measured), when too many logs lacked the promotion.

**Cause.** Three of four must start. The gate passed over every lagging disk that remembered three voters, since two of those can elect
a leader without the best log. But one can't, and nor can one with the fourth, which it does not count.

**Fix.** The gate judges the set: it passes over a disk only if the lagging ones that would run could make a quorum of the voters
that any of them remembers. And if the fourth's own log alone holds its promotion, that is not waited for: under either set of
voters, a confirmed write is on two of the other three.

**Test.** `test_all_die_while_only_some_logs_hold_a_fourth_voters_promotion` in `tests/store/test_gate.py`. One case of the test before it
expected nobody to start with two lagging logs; it now expects one of them to, and still never both.

## Between a removal's two steps

**How it showed.** A removal is stored, and then each supervisor saves the new member list. If all died in between, the rest
[waited for the replica that was gone](../../decisions/revoking-replicas.md).

**Cause.** Without a quorum, a supervisor knew only the list that it had saved.

**Fix.** The one with the most advanced log reads the member list and the replica list from its own database and log. If the only silent
replicas are those that the change dropped, it saves both, and the others learn them from it. It reads only
[what is surely committed](a-removal-that-was-never-committed.md). Saving the list before the store changes was turned down: a removal that the store then refused would be in force.

**Test.** `test_all_die_after_a_removal_is_stored_and_before_any_has_saved_it` in `tests/store/test_member_list.py`.

**Cost.** One more pass over the database, once, while a restart waits for a silent replica. Entries that the database has not yet
applied [are judged by their conditions](a-removal-that-was-refused.md).

## While a removal, or a third voter's promotion, is undecided

**How it showed.** An independent check gave the gate random histories of additions, rejoins and removals, with logs of any length and a minority of disks old or
empty. It never started disks that could elect a leader without a confirmed write. But in some, with no disk lost, it waited for `recover`.

**Cause.** Until a fourth voter's removal is committed, the best log needs three votes. Two that lag may not both run, since they could
elect one of themselves once it is. And a learner whose own promotion ends the best log could not stand.

**Fix.** When the gate would otherwise wait, every replica answers and each of the best log's voters has a log, that replica commits its whole log on
its disk, and the gate goes on as after any decided change. That decides nothing that its election would not: nobody can be elected without it.
A member that still runs, and lacks votes because it has not heard that a change was committed, stops to let the best log start.

**Tests.** `tests/store/test_undecided_change.py` has real members, and `test_gate.py` the decisions. Its test of a half-promoted member
expected all to wait; it now expects that member to commit and to be among those that start. That case was also run once on real members.

**Cost.** One more turn of the gate. No format changed: etcd writes the same record.

## A new voter with the longest log

The gate was run to its end on 5,225 combinations of logs around one change, on two to five stopped replicas. It waited in 25, where it had waited in 131.
In each, a second or fourth voter is being promoted and has a longer log than any other. The lagging logs would have to be committed too, and a summary
of a log doesn't show how much of it agrees with the best. `test_all_die_while_only_a_fourth_voter_knows_that_it_was_promoted_and_its_log_is_the_longest` was expected to fail.
It passes now that [they copy the best log](the-longest-log-on-a-failing-etcd.md).
