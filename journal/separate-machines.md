# On separate machines

**Problem.** On one machine a kill keeps the page cache, so it tests no fsync, and all replicas share one disk and
one clock. [`lowmere direct` and `lowmere part`](../docs/separate-machines.md) put the same code on real machines.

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
