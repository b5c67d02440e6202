# Partial sums at relays, and what is left of a round's time

Date: 2027-01-08. Area: store.

## Relays that add

**The problem.** The owner took in every share, 9 KB an hour and 12 KB for the live sum, and did all the arithmetic on one core. A review had shown the danger in spreading that: a keeper sees the challenge, and a share that it
sent again afterwards moved a sum by 29 MW.

| when a relay is lost after the challenge | |
|---|---|
| farms send their shares again, and the owner compares hashes that it took before | the review's design. It needs a hash of every share, a path for resending, and a wait for a third of the farms to reconnect while keepers hold the challenge |
| its farms are left out | a third of the feeder gets no award for an hour |
| **the attempt fails** | chosen. The path exists for silent keepers, and nothing is ever sent after a challenge. It costs one of a round's six attempts |

The owner asks the first relay that told of a share, and only that one, so no bitmaps are compared. In the live sum it sends relays the entry that it sends keepers, at the same time, so a tick has no more trips than before.
A stock stays where it was handed in, so a farm can move between relays for nothing. The owner still handles each report's 7 bits, since keepers need them.

Keepers don't sign their answers, and a relay is not held to its sums. A replica that cheats is outside the fault model, and can already have an invented sum signed.

Seating three keepers from each replica would let farms choose to be keepers, by connecting to an empty one. So the nine are drawn as before, and only their groups go by replica.

## The profile

CPU ms in one round of 900 farms, in one process with no sockets. One run each, on a busy machine. Between the two, the sum grew from 268 to 364 values, for the learned price.

| | before | after | by |
|---|---|---|---|
| owner: take shares, ask keepers, judge | 14 | 9 | |
| relays: hold, sketch and add (the owner's work, before relays) | 20 | 16 | |
| owner: decide | 30 | 9 | the roster's connections are worked out once, not four times a round |
| each keeper: sketch; total | 11.8; 8.5 | 11.0; 0.9 | it keeps the share that it made for the sketch |
| each farm: the check | 1.08 | 1.45 | the day's plan, and the longer sum |
| each farm: the outcome | 0.07 | 0.05 | |

A keeper's query falls from about 270 to 70 bytes a farm, since a card is sent once on a connection. At 10,000 farms that is 2 MB less, by calculation.

The path in `benchmarks/round 900 --no-ticks`, with everything on four cores, in ms. It is the quietest of nine rounds; the worst took three times as long, beside other work.

| seal, merge and attempt: three commits | farms' shares | sketches, one commit | totals, one commit | decide | commit and sign | until 99% have saved |
|---|---|---|---|---|---|---|
| 22 | 762 | 56 | 33 | 14 | 40 | 397 |

**The roofline.** For farms with their own CPUs on a fast network it is about 60 ms: three trips, two farms' fsyncs, and 85 µs of the replicas' work for each farm. Farms that share cores add their own CPU:
900 × 1.5 ms is 340 ms on four cores and 42 on 32, before their sockets, disks and recorded histories, which double it. The replicas' and keepers' steps above take 165 ms in a row.
One full garbage collection in the owner added 120 to 190 ms to about one round in four, until workers froze what they had loaded.

## Against the targets

On 32 quiet cores, `benchmarks/round 900 --no-ticks` gave a p50 of 0.37 to 0.42 s and a p99 of 0.57 to 0.68 s, which is ten times the roofline. Replicas spent 1.6 to 2.0 ms a farm during the round, against a target of 0.35.
That counts all that they do from its opening to its end, at a simulation's fast heartbeats. On four busy cores it was 2.5 ms: 0.6 in etcd, 0.7 in workers and 1.0 in relays. The pure machines above are 0.06 of it,
so the rest is sockets, the event loop, the store and standing still.

Tried: a link between relay and worker that pauses 8 ms after each batch, to make fewer and larger ones. Two alternate runs each, on four busy cores:

| | workers, ms a farm | relays | turnaround p50 |
|---|---|---|---|
| no pause | 0.71, 0.73 | 0.93, 0.99 | 1.38, 1.34 s |
| 8 ms | 0.61, 0.53 | 1.03, 0.86 | 1.74, 1.65 s |

I had guessed that it would halve both. It saves 5% of the CPU and slows the round, so it was not kept.

## Not done

| | it would gain | why not |
|---|---|---|
| keepers' totals with their sketches | 33 ms here, and one trip on a real line | a keeper totals one set in an attempt. Any false proof would then cost an attempt, and two sums that differ by whoever was left out, which a hostile keeper can make an honest farm |
| proofs of 32 columns | about 2 KB of a farm's 9: 16 ms at 1 Mbit/s | each keeper would send 58 KB more at 900 farms: 460 ms on the same line, and on the path |
| one commit for the merge and the attempt | 5 ms | every fault test and takeover goes by one entry in a transaction |
| no fsync before a farm's share | about a tenth of a packed farm's time | a reboot would renew its budget of checks (P5) |
| bids made before the deadline | half of a farm's check | they would be planned with the last version's parameters and not the candidate's. On its own computer a farm would gain a few ms |

The first four figures are calculated from the profile; none of the five was built.

## Farms that come back

Runs with farms that are cut off had a p99 of many seconds. It is no slow round. Such a farm saves the version that it missed when it returns, an hour later, and that counts as its turnaround.
A simulated hour used to take no time, and now takes 360 ticks. With 3 of 40 farms cut off for a round, those three took 14 s, and no other more than 2.4. The figure is left as it is defined; time runs with no `cut_off`.
