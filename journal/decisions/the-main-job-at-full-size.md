# The main job at full size

Date: 2027-01-10. Area: store. Test: tests/scale_check/test_figures.py

**The questions.** [One machine of 32 cores can't hold 100,000 farms and five replicas](a-load-that-does-not-collapse.md), so only separate machines can say:

1. Where does the time go in a cold start, a tick and an hourly round of 100,000 farms on 1,000 feeders, and how far is each from the hardware's limit?
2. Do grants outlast two replicas of five that lose power silently, on a network with delay and loss?
3. What is the largest fleet that five replicas hold, and what gives first?

**Method.** `benchmarks/scale`, [on separate machines](../../docs/how-to/benchmark-at-scale.md#on-separate-machines). Five replicas had 8 virtual cores, 32 GB, three workers and three relays each, and the default outside copy.
The light farms had 16 more such machines, and their timers were under 0.05 s late at p99. Round trips were 50 ms to farms, with 0.5% loss each way, and 6 ms between replicas. Packets were 1,500 bytes.
The network is tunnelled, on one core of each machine, which is full at about 360 Mbit/s. Processors differ by up to 2.5 times between machines and between runs, so compare CPU figures with care.
In a failure, two replicas are cut off and then lose power, so they close no connection. The kernel's counters give the shares of time, each second. Its own share is mostly sending and receiving.

**The limits** were timed on the replicas' machines. A datagram in and out takes 8 µs, and AES-GCM 1.3 µs. A handshake's key agreement and three signatures take 0.35 ms, and the check of a farm's card 0.16 ms.

## The first table

At e8ce0587, with a week's history, on fast processors. The largest feeder has 4,935 farms. Times are seconds. Shares are of the replicas' cores, up to the 90%.

| phase | the limit, and how it is counted | 50% | 90% | 99% | last | computing, kernel, disk, stolen, idle, % | why the last were last |
|---|---|---|---|---|---|---|---|
| cold start, until signalled | 27 for the load to start its farms. Meanwhile 1.3 of cryptography on 40 cores, and 8 for 18 KB a farm on five links | 37 | 42 | 48 | 64 | 43, 26, 2, 8, 22 | Relays' loops were full with handshakes for 30 s, at 3.9 ms each. Deals waited for that |
| a tick, until its signal | 0.11: two round trips and a write | 0.56 | | 4.1 | | 12, 10, 1, 8, 69 | The slowest came in the opening's burst, and in the failure |
| opening, until a receipt | 3.6 for 8 KB a farm on five links | 6.0 | 8.4 | 35 | 126 | 37, 24, 1, 5, 33 | The links were full, and the store lost its quorum for up to 5 s. Beyond 99% are farms that reconnect |
| deadline, until saved | 0.21: 3.5 round trips and five writes | 2.0 | 4.4 | 5.5 | | 19, 14, 2, 12, 53 | Idle, waiting for the store and the signers (1.1 s), and for silent farms on the largest feeders |
| two replicas lost after the round, until signalled | 10: the next tick | 8.0 | 11.1 | 12.4 | 86 | 27, 14, 1, 6, 52 | Farms retry 12 s after their last signal. The last probably had their own injected faults |
| two lost 9 s after the first deadline, in a second run | the same | 128 | 173 | 185 | 307 | 53, 24, 1, 5, 18 | [The collapse](a-load-that-does-not-collapse.md): every grant lapsed |

A tick cost 431 µs a farm in relays and workers, against a limit of about 12. A round cost 9.4 ms a farm: etcd 2.9, relays 2.8, workers 1.8, signers 1.1 and the API 0.8.
Turnaround is from the announced deadline here. 3% of farms were on feeders that closed their uploads early. From that earlier time the p99 is 22 s, since such a feeder waits for any farm that is pacing its redial.

## What each run found

| run | found | change |
|---|---|---|
| 100,000, twice | All feeders opened their rounds in the same second. Links were full for 5 s, the store lost its quorum in both runs, and in one a replica lost its 192 feeders | Rounds open for 3,300 farms a second. `Open` tells a farm when its next is due, so it does not ping meanwhile. The next run lost no quorum at its opening |
| 100,000, with a failure | Farms made 198,000 dials in 30 s, where 40,000 would have done. Nine relays finished 850 handshakes a second | A farm whose dial waits in the queue of a relay that answers a datagram makes no other. With [probes](a-load-that-does-not-collapse.md), that left 33,000 dials in 30 s |
| 400,000, a cold start | 55,000 dials a second, for good, and ten handshakes. Each farm added a dial every 2 s, and backed off to only 10 s | The same, and a farm that a full queue drops backs off to 320 s. 400,000 still collapsed |
| 200,000 | One worker was taken for dead. For each feeder that moved, every relay routed all 2,000 feeders again, and was sent all that worker's keys. Relays stalled until 27 were killed. At 100,000 the stall was 3 to 6 s, in every takeover | Relays route only the feeders that changed, and keys are sent once a beat |
| the same | Openings were spread over 30 s at most, so 200,000 opened twice as fast as 100,000. That is when the worker was given up | They are spread over up to a sixth of a round. The test of the old bound now tests the new one |
| 300,000 | For each stock that came, a worker looked at every feeder in line for a deal: 34% of its samples. 7% of batteries had no signal after 420 s | It looks only at those that await stocks. The next run took 169 s, on processors that were about a quarter faster |
| 100,000, with a failure | Five feeders refused their rounds. Their uploads were all in, and the new owner closed them a beat before it learnt that farms pace their redials | It knows that from the start |

The changes were not timed apart: each pair of runs differs by other changes too, and by its machines. With the failure near the first deadline, the runs in order lapsed 100%, 1.7%, 1.1% and 0.004%.
Two runs that were cut short reported wrong outcomes. Each was on a feeder that the benchmark had not read from the store within its minute, so those were unchecked. It now reads 16 at a time.

## The table again

Four runs side by side, an hour and a half of changes later. Their processors were about half as fast as the first table's, and the farms had 12 machines, and started over 37 to 49 s.
The week's history was still being written until 68 to 251 s after the farms began. In three, two replicas were lost 11 s after the first deadline. Figures are for those three, and shares for the first.

| phase | limit | 50% | 90% | 99% | last | shares, % | why the last were last |
|---|---|---|---|---|---|---|---|
| cold start, until signalled | the load's start | 33, 30, 31 | 56, 56, 60 | 68, 67, 71 | 86, 83, 82 | | Queues for handshakes: the last connected at 64 to 68 |
| a tick, until its signal | 0.11 | 1.0, 1.0, 0.9 | | 6.8, 8.5, 4.4 | | | Ticks in the failure |
| opening, until a receipt | 30, by design | 16 | 28 | 30 | 150 to 154 | | Farms that reconnect |
| the failure, until signalled | 10 | 8.5, 11.3, 8.2 | 17, 17, 12 | 18, 21, 13 | 145 to 155 | 41, 21, 1, 13, 24 | The two worse runs each had a survivor with a quarter of its time stolen, and the best 7% at most |
| announced deadline, until saved | 0.21; and 0.8 for 40,000 handshakes on 24 cores | 3.4, 2.5, 2.4 | 42, 45, 25 | 56, 62, 31 | 62, 70, 36 | 41, 21, 1, 16, 20 | Checks waited for farms and keepers in the relays' queues, which took 600 to 850 a second |

They lapsed 2.6%, 2.5% and 0.001% of grants. Every feeder published, and none of 142,400 sums was wrong.

**The fourth run, with no injected fault, was the worst.** 25% of grants lapsed, and the largest feeder never published. Two replicas had 20% and 38% of their time stolen, and the largest feeder changed owner.
Each farm that then greeted made the owner go through all that feeder's absences: 39% of a worker's samples. The worker was given up, and the feeder went on to stall the next, for the rest of the run.
It now picks out only that farm's, in 0.2 ms and not 4.8, timed by itself. **That change has not been run at scale.** So the only whole round with no fault on the later code is that of 200,000, below.

## The limit

Four workers a replica, no history, and one run each, at e3993be4. With 400,000 there were five.

| farms, feeders | cold start, 99% | tick, µs | KB a farm | replicas idle between rounds | then |
|---|---|---|---|---|---|
| 200,000, 2,000 | 116 s | 267 | 170 | 53% | All published: 1.8 s at the median and 8.4 at p99, from the announced deadline. While 246 feeders were evened out after an uneven start, 30,000 farms dialled again and 14% of grants lapsed. The cause was not found. Losing two replicas lapsed 84%, with the survivors 94% busy or stolen, and had not mended after 49 s |
| 300,000, 3,000 | 169 s | 239 | 141 | 63% | Followed for 310 s of a round that takes 660: 0.01% lapsed, and 1,377 feeders published, at 2.2 s and 8.5. No failure was tried |
| 400,000, 4,000 | never, in three runs | | | | Two predate the last changes. In the third the replicas came up after the farms. The one that was watched then took 7,200 dials a second, the tunnel's core was 96% busy, and the workers stayed idle |

**What stands in the way.**

- **A connection costs about 4 ms of relays' CPU, against 0.5.** A round needs one, so a failure delays the rounds that it catches by the time for 40,000 handshakes. A check over datagrams, or a spare connection, would end that.
- **Nothing slows dials to a cluster that has no owners,** or whose relays answer no probe in time. They then keep it from starting.
- **A tick costs 240 to 320 µs, against 12.** The profile is flat, and over 40% of the machines' busy time is the kernel's, with the tunnel.

1,000,000 were not run, and no load in arrays was built: light farms reach what these replicas hold, and larger machines could not be had together. By calculation from 300,000, their ticks would take 29 cores of 80, with 141 GB of 320.
A cold start would take 4.7 minutes if it did not collapse. For each core that is a quarter more farms than the 400,000 that did.
