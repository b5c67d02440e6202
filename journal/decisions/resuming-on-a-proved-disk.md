# Resuming on a disk that is proved current

Date: 2027-01-08. Area: store.

## The problem

The supervisor trusted no disk after any stop. With one of three replicas away, a restart of a second, or a crash of its etcd,
stopped the rounds until the third came back or a person ran `recover`. Plain etcd goes on in about a second, but loses a confirmed write if the disk was an old one.

## The rule

A member that starts again on exactly its last log is a member that was paused, and a pause is already safe. So all that is needed is a proof of
"exactly its last log" that a copy of the disk can't carry: a SHA-256 of the last log file, in someone's memory.

| option | verdict |
|---|---|
| A note in `/run` | Covers a restart of the service, and not a reboot. It needs changes to the unit. Not built |
| A note in every other replica's memory | Unsafe. A resumes through B while C is cut off, and confirms writes with B. Later B is gone, A is put back to the copy from that stop, and C vouches for it |
| Both `/run` and a replica | The same flaw: two holders, spent one at a time |
| **One holder, named on the disk after it has answered** | Chosen. Claiming spends it. A member that starts by the rule for "all answer" first voids it at every replica |
| The supervisor's own memory, when only etcd died | Chosen, for that case |
| Member id, term and last index as the proof | Misses a vote cast within a term. The file's digest covers everything |

A trap, found by reading the start policy and not by a test: the proof may be used only before the replica first reports `waiting`. Once all
answer, the others choose exactly a majority to start. One more member that resumed late could make a quorum with an old disk, and leave out the most advanced log.
So there is one attempt, before the supervisor's port opens.

## What is left

- A power cut, or `kill -9` of the supervisor, leaves no proof. With no quorum, all replicas must then answer.
- If the holder restarts first, the proof is gone. So two that restart together while the third is away still wait.
- The outside copy can't stand in for the proof after a power cut: see [an outside copy](an-outside-copy.md).

## Tests that changed

`test_etcd_is_restarted_and_dies_with_its_supervisor` asserted that a member whose etcd was killed came back under a new id. That was the
mechanism; it now asserts the same id, and still that every confirmed write is held. The expected failure for two of three after a power cut is now a test that they wait.
