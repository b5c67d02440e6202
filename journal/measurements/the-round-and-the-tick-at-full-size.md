# The round and the tick at full size

Date: 2027-01-10. Area: store. Test: `tests/scale_check/test_figures.py`.

**The questions.** One machine does not hold 100,000 farms, so only separate machines can say:

1. With a benchmark that no longer flatters, where does 0.7.0's time go at that size, with no fault and with two replicas of five cut off?
2. Do the gains that are measured on a few cores hold there, and what gives next?

## The benchmark

An independent check had listed six ways in which `benchmarks/scale` flattered. Each was mended before anything was timed, and 0.7.0 was timed with the mended files laid over its own.

| it did | it now does | what that showed of 0.7.0 |
|---|---|---|
| Started while four replicas were fetching history | Every replica and copy has its files first, or the run fails | Turnaround's median at 100,000 is 1.25 s, where 2.0 was published |
| Sent the emergency cap after all farms had reconnected, and stopped looking after 22 s | Kills that feeder's owner first, and looks for 120 s | 110 s, where it read 0.12 |
| Always asked a replica that never fails | Uses the Python client, and each replica comes first in turn | With two lost, `status` takes 2.6 s at the median and 43 s at worst |
| Took the cheapest of seven windows as the tick's cost | Takes the minute before the round. With a failure, it does not subtract an idle rate from the round's CPU | 319 µs; 587 in all processes, with an operator |
| Had farms with no keys or claims in the store | Stores what joining by token would | 284 KB a farm, where about 200 was published |
| Started farms in feeders' order, at replicas that were up | Starts farms in random order, and replicas with them, as after a power cut | 144 s until 99% are signalled, where 60 to 77 was published |

## Method

100,000 light farms on 1,000 feeders, with `--operator` and a week's history. Five replicas had 8 virtual cores each, and the farms 14 more such machines. Round trips were 50 ms to farms, with 0.5% loss each way, and 6 ms between replicas. Packets were 1,500 bytes.
The network is tunnelled through the machines' own cores. One loop of Python took from 1.2 to 2.2 ms on different replicas, so CPU figures of two runs can differ by a quarter with no other cause. Runs went side by side on different machines, and not in turn.
In a failure, two replicas are cut off for good, 14 or 15 s after the first deadline. The new code is 4c4571ae. It had a quicker reading of certificates, which lost a check and was taken out afterwards.

## The table

No fault, one run each, on one seed. Each cell has 0.7.0, then the new code. Times are seconds. Shares are of the new code's replicas' cores, up to the 90%. [The limits](../decisions/the-main-job-at-full-size.md#the-first-table) are counted as before.

| phase | limit | 50% | 90% | 99% | last | computing, kernel, disk, stolen, idle, % | why the last were last |
|---|---|---|---|---|---|---|---|
| power cut, until signalled | 31 for the load to start its farms, and a tick | 108; 59 | 128; 70 | 144; 80 | 171; 89 | 40, 21, 0, 4, 35 | The replicas serve after 77 s; 31 s. Relays are then full with handshakes for 40 s |
| a tick, until its signal | 0.11 | 0.65; 0.68 | | 1.6; 1.6 | | 9, 8, 0, 3, 80 | It waits for the last reports, and for batches |
| opening, until a receipt | 30, by design | 15; 15 | 27; 27 | 30; 30 | 141; 137 | 18, 14, 0, 4, 63 | Farms that reconnect |
| deadline, until the check arrives | 0.04 | 0.11; 0.06 | 0.17; 0.13 | 1.34; 0.42 | 63; 1.2 | 13, 10, 0, 3, 74 | 0.7.0's last had closed its uploads early, and waited for one farm |
| until keepers are queried | 0.09 | 0.61; 0.49 | 1.00; 0.62 | 2.26; 1.01 | 63; 1.5 | the same | Idle, waiting for farms whose packets were resent or that reconnect |
| until they are asked to unmask | 0.14 | 0.73; 0.57 | 1.12; 0.74 | 2.39; 1.13 | 63; 1.9 | the same | The largest feeders' keepers |
| until saved | 0.21 | 1.25; 0.84 | 1.73; 1.42 | 3.30; 2.48 | 64; 3.8 | the same | Idle, waiting for the store, signers and copies. The p99's last 1.3 s was not traced |

| µs for a farm and tick | relays | workers | etcd | APIs and copies | the rest | relays and workers | all |
|---|---|---|---|---|---|---|---|
| 0.7.0 | 145 | 174 | 178 | 75 | 15 | 319 | 587 |
| new, four runs | 112 to 130 | 121 to 147 | 86 to 101 | 52 to 61 | 12 | 240, 234, 276, 240 | 396, 384, 452, 394 |

With two replicas cut off:

| | 0.7.0, seed 11 | new, seeds 12, 13 and 14 | target |
|---|---|---|---|
| turnaround of the feeders that are caught: p99 | 37.6 | 4.4, 4.4, 7.9 | 8 |
| of the others: p99 | 2.9 | 1.4, 1.4, 1.5 | |
| of all: median; last | 1.49; 96 | 0.94, 0.93, 0.97; 17, 178, 173 | |
| grants that lapsed, % | 0.07 | 0.014, 0.001, 0.009 | 0.1 |
| longest gap between signals: p95 | 13.7 | 13.5, 14.6, **22.9** | 16 |
| `status`: median; worst | 2.6; 43 | 0.80, 0.76, 0.81; 5.0, 5.5, 5.6 | |
| the emergency cap's last farm | 115 | 7.2, 6.3, 4.0 | |

Every feeder published in every run. No outcome was wrong, and none of the new code's 287,488 sums. Turnaround counts from a feeder's last upload if all came early. The last farms above are on such feeders: from the deadline that farms were told, the last saved after 12 to 13 s.

## On one machine

[The results page](../../docs/results.md#many-farms) has three pairs at 30,000 farms, and three at 900. At 30,000, turnaround's median fell by a third, and a tick's CPU by a sixth, though one run was no cheaper than 0.7.0. Nearly all of the tick's gain is the relays' and etcd's: workers took 83, 96 and 77 µs, against 89, 82 and 87.
The fixes since 0.7.0 had made a tick dearer first: one run at 1b87c2c5, before the tick's changes, took 188 µs against 177. The medians from a deadline are 0.03 s until the check, 0.12 until the query, 0.15 until unmasking, and 0.44 until saved. So there, two thirds of a round is still storing, signing and copying.

At 900 farms nothing clearly changed but memory, which rose by 0.3 GiB with the copies' processes. etcd's CPU fell by a third, and the other processes took most of that back. Much of that turnaround is the benchmark's farms, [queueing for shared cores](../decisions/after-the-deadline.md#the-timeline).

## What each change gained

Each was timed by itself on a few cores, in its own entry. They were not timed apart at this size.

| change | gain there |
|---|---|
| [A compiled loop in the relay, and holding datagrams in the kernel](../decisions/a-compiled-relay.md) | 49 to 35 µs, and then to 31. Leaner Python gave 46 |
| [A worker takes all relays' reports at once, and wakes less](../decisions/a-workers-tick.md) | 165 to 124 µs. A new array on the link was not built, since the cost was not there |
| [gRPC to etcd, and fewer polls](../decisions/between-rounds.md) | etcd's CPU halves. Framing of our own was quicker than `h2`, and was given up because the project stands on libraries |
| [One write for three, and reads with no quorum](../decisions/the-rounds-trips.md) | The check leaves after 23 ms, not 60. Signing takes 133 ms, not 236 |
| [The copy in its own process](../decisions/the-copy-as-a-process.md) | An outcome waits 2 to 6 s for a busy or stopped API, not 20. Its CPU did not fall |
| [Probes before a deadline, and shorter waits after a takeover](../decisions/rounds-that-a-failure-catches.md) | Feeders that are due 4 to 8 s after a failure take under 1.7 s, not up to 5.9 |

## What stands in the way

- **Turnaround, 0.84 s against 0.45.** 0.43 s is the wait for farms that do answer, after a resent packet or a new connection. The least that leaves nobody out is about 0.65 s. The target needs a check that goes by datagram, as a tick does.
- **The tick, 240 µs against 60.** The replicas are 80% idle, so each wake-up is paid with cold caches, and nearly half of their busy time is the kernel's, tunnel included. A relay that costs 45 µs with 15 links on one machine costs 112 here. Fifteen workers keep 225 links, and both profiles are flat. The next step is one relay and one worker for each replica.
- **`status`, 0.54 s here.** etcd loads every value of a range even for its keys alone. With replicas lost, a command also waits 0.25 s for their lists, so that no revoked replica is shown a token.

## Runs that failed, and leads

- The first two runs of 0.7.0 had too short a warm-up: the restart took 85 s, so the cold start fell into the minute in which ticks are costed. Their rounds are sound, and one is the failure above. The other gave 1.27 and 2.43 s with no fault, so **0.7.0's p99 ranges over the new code's 2.48 s**.
- Two runs of 399a7e3e were reported before every replica's records had come, so their ticks read 199 and 121 µs. The report now refuses that. One caught p99 was 6.7 s. The other had no fault and a slow replica, and took 1.34 and 2.82 s, which is **no better than 0.7.0**. Its first set-up was late, and was run again.
- In both, replicas rejoined the store one after another while the farms' dials filled their links. One rejoin stalled, and was begun again. The fifth replica voted after 67 and 149 s, and 99% were signalled after 149 and 172 s. Feeders were then evened out in mid-round. The last four runs did not show it.
- About 3,100 datagrams a tick go over TLS, where 0.7.0 sends 1,800. The cause is unknown.
- In the third failure, over a twentieth of the batteries missed a signal, at the takeover or at the killing of workers. That was not traced.
- The whole test suite failed six tests at 4c4571ae. One had found the lost check of certificates. Three were planted bugs, or the list of them, whose places had moved. One was a link that the site can't hold, and one expected a gap in a meter file to be a row narrower than it now is.
