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
| two replicas lost after the round, until signalled | 10: the next tick | 8.0 | 11.1 | 12.4 | 86 | 27, 14, 1, 6, 52 | Farms retry 12 s after their last signal. The last had their own injected faults |
| two lost 9 s after the first deadline, in a second run | the same | 128 | 173 | 185 | 307 | 53, 24, 1, 5, 18 | [The collapse](a-load-that-does-not-collapse.md): every grant lapsed |

A tick cost 431 µs a farm in relays and workers, against a limit of about 12. A round cost 9.4 ms a farm: etcd 2.9, relays 2.8, workers 1.8, signers 1.1 and the API 0.8.
Turnaround is from the announced deadline here. 3% of farms were on feeders that closed their uploads early. From that earlier time the p99 is 22 s, since such a feeder waits for any farm that is pacing its redial.

## What each run found

| run | found | change |
|---|---|---|
| 100,000, twice | All feeders opened their rounds in the same second. Links were full for 5 s, the store lost its quorum in both runs, and in one a replica lost its 192 feeders | Rounds open for 3,300 farms a second. `Open` tells a farm when its next is due, so it does not ping meanwhile. No quorum was lost at an opening of 100,000 since |
| 100,000, with a failure | 40,000 farms made 210,000 dials in 30 s. Nine relays finished 850 handshakes a second | A farm whose dial waits in the queue of a relay that answers a datagram makes no other. With [probes](a-load-that-does-not-collapse.md), that left 31,000 dials in 30 s |
| 400,000, a cold start | 55,000 dials a second, for good, and ten handshakes. Each farm added a dial every 2 s, and backed off to only 10 s | The same, and a farm that a full queue drops backs off to 320 s. Dials fell to a third, but 400,000 still collapsed |
| 200,000 | One worker was taken for dead. For each feeder that moved, every relay routed all 2,000 feeders again, and was sent all that worker's keys. Relays stalled until 27 were killed. At 100,000 the stall was 3 to 6 s, in every takeover | Relays route only the feeders that changed, and keys are sent once a beat |
| the same | Openings were spread over 30 s at most, so 200,000 opened twice as fast as 100,000. That is when the worker was given up | They are spread over up to a sixth of a round. The test of the old bound now tests the new one |
| 300,000 | For each stock that came, a worker looked at every feeder in line for a deal: 34% of its samples. 7% of batteries had no signal after 420 s | It looks only at those that await stocks. The next run took 169 s, on processors that were about a quarter faster |
| 100,000, with a failure | Five feeders refused their rounds. Their uploads were all in, and the new owner closed them a beat before it learnt that farms pace their redials | It knows that from the start |

The changes were not timed apart: each pair of runs differs by other changes too, and by its machines. With the failure near the first deadline, the runs in order lapsed 100%, 1.7%, 1.1% and 0.004%.
Two runs that were cut short reported wrong outcomes. Each was on a feeder that the benchmark had not read from the store within its minute, so those were unchecked. It now reads 16 at a time.
