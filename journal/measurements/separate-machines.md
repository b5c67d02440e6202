# On separate machines

Date: 2027-01-04. Area: store.

**Problem.** On one machine a kill keeps the page cache, so it tests no fsync, and all replicas share one disk and
one clock. [`lowmere direct` and `lowmere part`](../../docs/separate-machines.md) put the same code on real machines.

## Choices

Settled by argument; the options turned down were not built.

- **A part writes its own configs** from the run's keys. Made by the director, 100,000 farms' certificates would
  queue on one core, and a part would have to trust paths and a program name from the network.
- **Rounds have a limit in real seconds.** `simulate` causes its faults, so it knows when to wait. This director doesn't.
- **History is sent as it is written**, and not at the end, or a replaced machine would take its evidence with it.
- **A worker's simulated clock is out by as much as its wall clock.** Otherwise a wrong clock could do no harm.

## What was done

Seven virtual machines: 3 replicas and the director with 2 cores each, and 900 farm processes on three with 8.
In each round 5% of farms were late and 5% reconnected. The network was tunnelled, and the processors' speeds may
differ by a factor of 2. A round without faults took 2.3 s, of which 2 s is the upload window. Each fault was done
**once**, so the times are single samples, good to about a second. A power cut drops all that was not synced.

Run 1, on a working copy just before 82c8dc4:

| fault | what happened |
|---|---|
| power: the owner (twice) | that round took 5.5 s and 6.6 s; the replica voted 3 s after it was started |
| power: all replicas, for 5 s | that round ran out of time; a quorum 4 s after the start, and the next outcome at all farms after 8 s |
| power: 300 farms, for 4 s | that round took 7.1 s and reached 600; all 900 heard 5 s after the start |
| cut: a replica that owned nothing | no round was slower; it voted 2 s after the heal |
| cut: the owner, from the replicas but not from the farms | that round took 8.5 s; it voted 4 s after the heal |
| cut one way: a replica that owned nothing | one round took 3.1 s; it voted 2 s after the heal |
| cut: all farms from all replicas, for 16 s | three rounds reached nobody; 611 heard 5 s after the heal, and all after 8 s |
| full disk: 300 farms, for 16 s | rounds took 5 to 7 s and reached the other 600; all heard 1 s after room was made |
| full disk: the owner | nothing for 12 s, since etcd writes into room that it has set aside |
| and then a power cut, still full | that round took 5.4 s; etcd failed three times, then voted after 5 s, as rejoining deleted an older copy |

68 rounds: 63 published and 5 refused. `lowmere verify` found every promise kept, over 55,032 receipts and 243,600
dispatches. An outside scorer found no fault and no breach, with a peak of 95.7% of the cap.

Run 2, with replicas at e839a24 and the rest at 285ab4e:

| fault | what happened |
|---|---|
| clock: the owner, an hour fast; then the next owner, an hour slow | replaced within a second; those rounds took 5.2 s and 4.9 s; the first owned again once set right |
| clock: a replica that owned nothing, fast and then slow | no round was slower |
| clock: 300 farms, fast and then slow | they took part in every round, stood idle, and moved again within two rounds of being set right |
| slow disk (0.5 s an fsync): the owner | replaced after 5 s; that round took 9.1 s |
| the same, on the next owner | **nobody took the feeder** until the disk was fast again, 14 s later; see below |
| slower disks (0.05 s an fsync): all replicas | rounds took 2.3 to 2.5 s, once the last fault's had ended |
| cut one way: nothing leaves a replica that owns nothing | one round took 2.9 s |
| cut one way: nothing reaches the owner | replaced after 2 s; that round took 8.1 s and was refused; the next reached all |
| power: all replicas and all farms; only two replicas return | no rounds, as designed. `lowmere status` named the third, and said to start it or else run `lowmere recover` |
| the third returns | a quorum after 4 s, but the first published round only after 28 s; see below |
| a replica starts on a disk that is kept full | the others ran rounds; `status` said that the disk was full; it voted 7 s after room was made |
| a machine of 300 farms is replaced by an empty one | three rounds reached 600; all 900 heard 4 s after its part had started |
| by mistake, one replica's part started twice | each displaced the other twice a second, to the end of the run; rounds took 2.3 s |

105 rounds: 100 published and 5 refused. `lowmere verify` found every promise kept, over 88,209 receipts and 374,400
dispatches. The outside scorer found no breach (peak 97.2%), but **two faults**: "a farm saved an older version" and
"a version was held before uploads were due". It orders adoptions by `held_s`, and 1,800 of those came from the wrong
clocks. With whole hours taken out of them it found none. The director now does that as it files them (2b12543).

**The 28 s** is not explained by a measurement. A replica lost power 10 s into it. Probably most of it is the farms: one that has
just booted has not been told the run's patience of 1 s, uses 5 s, and so waits up to 10 s between attempts.

## What was fixed

- **An owner on a slow disk kept its feeder and did not serve it** (18cede0). It heard no answer in time, and sent its
  farms away. The others had a quorum, and must have seen its late beats. A beat now says that its worker has given up.
- **`status` did not name a full disk** (e839a24). It pointed to etcd's log, which is on that disk.
- **An owner whose clock jumped could open the round for that time** (f676edf), if it looked before its next beat. No
  earlier round can follow, so a jump of a year would stop the feeder for a year. Found by reading, and shown by a test.
  My first fix ended the tenure, but the worker could take it again on sightings from before the jump. It now waits six beats.

## After the fixes

Runs 3 and 4, with replicas at 18cede0, and in run 4 the director at 2b12543:

| fault | what happened |
|---|---|
| slow disk: the owner, three times | replaced in 2 to 4 s each time; those rounds took 7.1, 8.2 and 8.2 s, and the rest 2.3 s |
| the owner's machine is replaced by an empty one | that round took 6.0 s; the new one voted 3 s after its part had started |
| clock: 300 farms, fast and then slow | they stood idle, and the outside scorer found no fault |

All 52 rounds were published. `lowmere verify` found every promise kept, and the scorer no fault and no breach.

## Not tried

- Five replicas, several feeders or several workers on separate machines; `lowmere recover` there; a farm's slow disk.
- A farm whose wrong clock also shifts its meter's intervals.
- From the code: rounds stop if every replica's disk is too slow to answer a beat within two beats (0.5 s at least),
  or if one of three replicas is down and the other two disagree about the time. A lone replica believes its own clock.
