# One slow disk, at etcd's leader, stopped all versions

Date: 2027-01-06. Area: store. Test: `tests/store/test_slow_leader.py`.

**How it showed.** Each sync of the leader's etcd was delayed by 0.4 s. With rounds of 6 s, no version reached a farm in 50 s, and changes took up to 18 s. The same delay at a follower did no harm.
A leader at 1 s a sync was voted out. In a trial with rounds of 60 s, versions went on, and a chance election ended the fault.
Found by an independent check.

**Cause.** The leader's Raft loop waits for each sync, so every member's reads and writes waited for several, and missed their deadlines. Its heartbeats still came within `election_ms`, so nobody called an election.

**Fix** (`etcd/slow_leader.py`). Every 2 s the leader's supervisor reads from etcd's metrics how long its syncs took. While their mean is over a tenth of a request's deadline (0.1 s), it reads the other voters' too.
It passes the lead to one whose syncs were four times quicker in four looks in a row, and logs why. So a stall moves nothing, nor do disks that are all slow. It needs no quorum, which the supervisor can't confirm at such a time.

The same check, once each, counting 45 s from 15 s after the disk turned slow:

| slow | the lead | versions that reached farms | slowest change |
|---|---|---|---|
| the leader, 0.4 s | moved once | 8 | 3.2 s |
| the leader, 0.2 s | moved once | 8 | 1.1 s |
| a follower, 0.4 s | stayed | 8 | 0.7 s |

**Test.** `tests/store/test_slow_leader.py`: the rule by itself, and three real members whose measured syncs are made to seem slow. No test slows a real disk.

**Cost.** A look costs the leader's replica 12 ms of CPU, which is 0.6% of a core. The store is still slow for the 10 to 20 s that it takes to decide, and `status` doesn't name the disk meanwhile.
If a majority of the disks are slow, every write is slow whoever leads. No format changed.

An independent check found no flapping. The lead stays if the disk is slow only in spells, or the others are not four times quicker. With every disk at 0.3 s a sync, rounds of 6 s stop, as they did before.

## Later: the successor must have all the leader's links

With the two followers cut apart, the lead went to one of them, and the other then had no leader and answered 503. The same metrics list each member's working Raft connections, so the rule costs no request.
A successor must now be linked, both ways and in all four looks, to every member that the leader is. Among three, the move would not have made writes quick either, since the new leader's only quorum included the slow disk.
If no voter qualifies, the lead stays and the store stays slow. The rule is tested by itself, and the reading of links on real members. No test cuts a real link.
