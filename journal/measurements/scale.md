# From 900 farms to 100,000

Date: 2027-01-04. Area: store.

**Problem.** Nothing had run with more than a few thousand real connections, so we ran the full size first and
followed what broke.

**Set-up.** Virtual machines of 8 cores: five replicas, 30 for farms (417 to a process) and a director. Their network
runs through tunnels that use the machines' own cores, and their processors differ by up to a factor of 2, so CPU
figures are noisy and probably high. Every run had 5% of farms late and 5% reconnecting, and one TLS connection for
each farm. An outside scorer found no fault or breach in any run here; every round published, and `adopted` was 1.0.
`benchmarks/figures.py` gives the turnarounds, and the share of undisturbed farms both counted and checked, which
was never below 99.8% in a round. CPU is that of all the replicas' processes, etcd included, from the end of round 1
to the end of a later one. Memory is their summed PSS. Each row is one run.

## 100,000 farms on 110 feeders (327 to 9,927 farms)

| commit | rounds | change | window | turnaround p50 / p99 | ms a farm (etcd's part) | KB a farm | `verify` |
|---|---|---|---|---|---|---|---|
| aae3c0b | 4 | as found; patience 10 s | 15 s | 2.3 / 6.8 s | 0.86 (0.21) | | passed |
| 68a0689 | 9 | every worker is a door; a replica destroyed | 10 s | 2.0 / 32.8 s in that round | 0.86 (0.18), round 8 | | passed |
| 714d9f8 | 5 | | 10 s | 1.8 / 4.8 s | 0.81 (0.17) | 190 | passed |
| 714d9f8 | 4 | 4 workers, a beat of 2 s | 10 s | 1.8 / 4.9 s | 0.72 (0.14) | 150 | no history |
| eaa8136 | 9 | one founder; a replica destroyed | 10 s | 2.5 / 34.1 s in that round | 0.91 (0.20), rounds 2-3 | 138 | passed |
| 58a11c8 | 4 | | 10 s | 1.6 / 5.0 s | 0.78 (0.16) | 132 | passed |

**One door was too few.** Farms knew only each replica's first worker, which sent them on. Those five workers spent
about 100 s of CPU each, with their queues full at 10,000, while 35 others idled; they also own the largest feeders.
Round 1 began 133 s after the cluster formed. Each farm now gets one worker of each replica, by a hash of its name
(26cd24d): 26 s, with the cheaper handshakes of 7fab413 included. Listing all 40 workers in every farm was not built,
since a farm could then wait for the same dead machine several times running. The cost: a replica can't be given
fewer workers than the farms' configs were written for, or some farms lose that replica as a first contact.

**Forty founders.** Every worker raced to store all the rosters, and even a transaction that changes nothing goes
through etcd's log. The five members held 2.8 to 6.3 GiB. With one founder on each replica (eaa8136), 1.7 to 1.9 GiB.

**A replica destroyed.** Both times it owned the largest feeder, and went within a second of the upload deadline.
Its other feeders were done within 10 s at eaa8136 (33 s at 68a0689), and the largest in 35 s. No farm was left out.
A fresh machine with an empty disk was voting 15 s after its start. It then took 16 feeders over three rounds, until
each of its workers had 1,960 to 2,130 farms, and those rounds' p99 stayed under 4.6 s. The same spreading back was
seen at 68a0689, with one round at 5.2 s.

**Small feeders don't wait for the large one.** At 58a11c8, feeders under 500 farms had p50 1.3 s and p99 2.9 s; the
largest had 3.2 s and 5.7 s. In the run at eaa8136 they had p99 9.0 s against its 34 s.

**CPU misses its target of 0.5 ms.** A worker's profile is flat: the event loop's own reads and TLS about 30%, writes
15%, and the handshakes of the 5% that reconnect 10 to 15%. Fewer workers and slower beats gave 0.72 ms. Part of the
cost is by the second, not by the round, since each worker's beat reads every worker and owner: with real rounds an
hour apart, that part would be far the largest.

**Wrong guesses.** We expected missed beats, the keepers' first key agreement and a slow director to stop the run.
None did, with a beat of 1 s. Round 1 is 1 to 3 s slower than the rest.

## One feeder, three replicas, one worker each

The window was 5 s, and each run had 8 rounds (6 for 10,000 farms at aae3c0b).

| commit | 900 farms: p99, ms a farm | 3,000 | 10,000 |
|---|---|---|---|
| aae3c0b | | | 4.3 s, 0.52 |
| 26cd24d | 1.7 s, 1.15 | | |
| 68a0689 | | | 3.5 s, 0.49 |
| ea91efa | 0.67 s, 1.47 | 0.98 s, 0.69 | 4.0 s, 0.52 |
| eaa8136 | 0.71 s, 1.36 | | 3.1 s, 0.59 |
| 58a11c8 | 0.67 s, 1.34 | | 2.6 s, 0.54 |

At 900, etcd's standing cost over the long window is more than half. Without etcd it is 0.57 ms against 0.42.

## Workers

20,000 farms on 40 feeders, three replicas, a window of 4 s, 6 rounds, ea91efa. The last column is what the replicas
could serve if the busiest process were never idle; it is derived, not driven to that rate.

| workers | turnaround p50 / p99 | ms a farm | busiest process, s a round | farm-rounds a second |
|---|---|---|---|---|
| 1 | 1.39 / 2.73 s | 0.58 | 3.54 | 5,600 |
| 2 | 0.85 / 1.83 s | 0.62 | 2.02 | 9,900 |
| 4 | 0.65 / 1.74 s | 0.67 | 1.19 | 16,800 |
| 8 | 0.72 / 1.99 s | 0.79 | 1.41 | 14,200 |

Eight gain nothing here: a feeder is never split, and from four workers on the largest (2,875 farms) has one to itself.

## 900 farms, a round trip of 100 ms and 1% loss each way

Three replicas of 2 cores, a window of 3 s, default timings. The owner was killed or paused, whole, for 18 s.

| commit | rounds | faults | turnaround |
|---|---|---|---|
| aae3c0b | 20 | none | p50 1.2 s, p99 3.5 s, worst 5.6 s |
| eaa8136 | 24 | none | p50 1.2 s, p99 2.6 s, worst 3.4 s |
| 68a0689 | 24 | kill, pause, kill | worst farm in those rounds: 2.3, 7.2, 4.8 s |
| 714d9f8 | 24 | kill, pause, kill, pause | 3.4, 5.8, 4.0, 3.6 s |
| 58a11c8 | 24 | kill, pause, two kills, pause | 5.0, 4.5, **29.2**, 6.1 s |

The 29 s round lost its majority. Each machine struck itself if it held the farms; one looked a second after the
other, when the farms had already come to it. With two of three replicas down for 18 s, the round waited, and then
published with every undisturbed farm counted and checked. We did not run it again.

**Next bottleneck.** One event loop for each feeder. The largest feeder's worker uses 5.5 s of CPU a round, and after a
failover one worker has to shake hands with all 10,000 farms.
