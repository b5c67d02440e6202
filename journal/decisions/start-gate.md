# The start gate

Date: 2027-01-04. Area: store.

**Problem.** A member that comes back with an old disk looks like an honest restart. If it votes, it can help
elect a leader that lacks a confirmed write. So no disk is trusted, and `store/member/gate.py` decides every start.

## Choices

These were settled by argument. The options turned down were not built.

- **One member outside the voters.** etcd can't make a removal conditional, and a lock with a lease doesn't
  stop a paused holder. So one key names the only member id that may be removed, and it changes only once that
  id is gone. Ids are never reused, so a late removal does nothing, and anyone can finish one.
- **A stuck rejoin must not block the next.** On five replicas the waiting one puts the stuck one back as a voter
  with a new id that never starts. That voter has promised nothing, and the quorum stays at three. It waits 2 s
  for a replica that is silent or keeps failing, and 120 s for one that may be copying.
- **With no quorum, exactly a majority starts**, so no quorum can leave out the most advanced log. etcd serves
  no client before it has a quorum, so `store/member/wal.py` reads the log's position from its files. Position alone is
  too little: the disk of a removed member or a learner can rank high and has no vote, so it reads the
  membership too. The price is a dependence on the log format, and so on etcd 3.5.
- **Founding** needs every replica to answer, carry the operator's mark, and never have seen an election. A disk
  rolled back to its mark therefore founds nothing.
- **Recovery appends to the log** rather than using `--force-new-cluster`, which drops entries past the stored
  commit index (they may be confirmed) and leaves one voter confirming writes alone. Appending new voters for
  all the other replicas keeps the quorum a majority throughout. Each recovery starts a new era; a disk of an
  earlier era is never started and never deleted.

## Measured

On one machine shared with other work (load average 30 to 140 on 32 cores), etcd 3.5.30, a writer on every replica.
Times run from starting the supervisor's process until every replica votes.

| case | seconds |
|---|---|
| one of three restarts, short log (25 runs) | 0.6 to 1.3 |
| one of three restarts, by snapshot, first version (31 runs) | 0.6 to 1.1, but 6.6 to 6.9 in 11 runs |
| the same, restarting a mute learner (40 runs) | 0.6 to 2.0 |
| all restart, a minority with old or empty disks | medians 1.5 to 2.5, worst 4.3; 7.6 in the first version |
| one of five restarts while another is paused | medians 13 to 23, worst 23; 33 in the first version |

**The 6 s stall.** My first timings used short logs and missed it; random faults found it. A new member announces
itself through the log and serves nobody until it has applied that entry. When its snapshot already holds the
entry, it waits out etcd's request timeout. The gate now restarts such a learner once.

**The paused replica** is not solved. A joining etcd asks the other members for their list and version in turn,
and gives each 10 s. The cluster takes writes meanwhile. Writing the learner's first log file ourselves might
skip those questions; not tried.

Random faults on 3 and 5 replicas (empty, old and recent disks; all killed; a peer paused; three more waves of
kills in mid-rejoin), with a throwaway driver over `tests/store/cluster.py`: 67, 132 and 58 episodes on three
successive versions. Every one healed by itself, and none of about 158,000 confirmed writes was lost.

Planted bugs: starting any disk as it is failed 3 of the 3 tests tried, and starting the least advanced logs
failed both tests tried. The store's tests also passed on etcd 3.5.16.

At 40 writes of 500 bytes a second, the database grew to 1.7 MB in a minute and was 1.8 MB after two. A supervisor
took 0.9% of a core and 41 MB. A small transaction cost the client 0.6 ms of CPU on plain asyncio.

Found by reading, not by a test: patience first ran from the last change of membership, so a replica that kept
failing and rejoining would have blocked another for ever. It now runs from when that replica was first in the way.

## Where it waits for the operator

- No quorum, and a replica does not answer. That includes all restarting while one is away.
- A voter loses its disk while another of three is rejoining.
- With no quorum, the most advanced log belongs to a half-promoted learner, or to a member whose etcd keeps failing.
- The store is over its quota: leaving needs a write, so a restarted member can't rejoin.

One replica alone can't tell that its disk is old, and neither can a majority that were all rolled back.
