# 100,000 farms, steered live

Date: 2027-01-08. Area: store.

**The question.** On one machine of 32 cores, 10,000 farms on one feeder ran their rounds and ticks on the wall clock. The farms alone would need
about 250 cores at ten times that. So only separate machines can say: do five replicas of 8 cores keep 100,000 farms on 110 feeders signalled every 10 s,
through a round, a killed owner, and two replicas that lose power and close no connection? What gives first when the load is raised?
And what does a slow, lossy line cost a round of 900?

**Method.** A simulation in lockstep waits for its slowest process, so it can't show a gap between signals. `benchmarks/scale` runs `lowmere replica` and real controllers on the wall clock instead, with rounds of 120 s.
Five replicas and 32 machines of farms had 8 virtual cores each, with 390 farms in a process. Their network runs through a tunnel that can use one core of each machine, and their processors differ by up to a factor of 2.
5% of farms were late, 5% reconnected and 0.5% were silent. Feeders' deadlines were spread over 15 s, and the largest has 9,927 farms. Two replicas were cut off and then lost power, just before the first deadline of round 4.
These runs leave no run folder, so `verify` can't judge them. The benchmark checks saved versions against the store, and each round's mean draw against the cap.

## Four runs

Seconds, at p99. Each column is one run; the last two shared their machines.

| commit; workers a replica | 6ab97fbf; 6 | 4ccd19c8; 4 | a91b791d; 4 | 2829bc55; 4 |
|---|---|---|---|---|
| turnaround, rounds 1 to 3 | 6.6, 10.3, 8.5 | 3.1, 2.8, 2.7 | 3.0, 10.9, 5.7 | 23.3, 8.3, 8.4 |
| farms checked in those | 96.5 to 99.5% | 96.8 to 99.5% | 96.1 to 99.0% | 94.0 to 96.9% |
| from a tick to its signal, round 2 | 1.8 | 2.0 | 4.9 | 3.7 |
| longest gap, in the round in which an owner was killed | 13.4 | 11.5 (not the largest feeder's) | 19.4 | 18.9 |
| two replicas off: turnaround; longest gap | 102; 111 | 36; 50 | 75; 93 | 74; 90 |
| feeders of 110 that then published | 1 | 110 | 110 | 107 |
| replicas' CPU ms a farm, round 2: the round; a tick | 2.3; 0.59 | 1.9; 0.29 | 2.5; 0.36 | 1.6; 0.37 |
| farms a core, with hourly rounds, leaving out deals | 17,000 | 34,000 | 27,000 | 27,000 |
| KB a farm | 272 | 245 | 174 | 173 |

The first run found [a collapse](reconnection-storms.md), and [a stall that was remembered as slow lines](after-the-deadline.md). Farms also pinged every second while a message was overdue, which is 10 cores or more at this size,
by calculation. A farm now rests for 50 times as long as its last ping took. That was not timed by itself.

**Why the last two runs are worse than the second is not settled.** In each, one machine of farms was much slower than the rest, which fits the 3% that missed the check. Replacing it did not help, since another was then slow.
But the relay's own TLS transport and its handshake thread also came in between, and the two commits were not alternated on the same machines.
In the third run the handshakes took the same 35 s as in the second. Then the survivors lost sight of each other, 24 feeders needed a second attempt, and 396 deals of the live sum followed in all.

**The roofline with two replicas off.** 40,000 farms must shake hands, at 3 ms each, and hand in 15 KB of pads. The 44 feeders that change owner deal again to all their farms. That is about 10 s of 24 cores, and 1 GB.
A farm takes up to 13 s to notice. So the targets of 15 and 30 s probably need a second connection that is kept open, and pads that survive a change of owner. Neither is built.

## A storm

In rounds 6 and 7 of the third run, one replica lost power, a second was paused for 20 s, a third was cut off from its peers, and then all five lost power in mid-round.
219 of 220 rounds published, with a p99 of 91 and 67 s. Over the whole run farms saved 800,000 outcomes. None was older than the last, and every policy was the store's. No feeder's mean draw in a round passed 92% of its cap.

## What gives

**250,000 farms on 275 feeders never recovered from a cold start.** In nine minutes, three rounds of 825 published. Each replica's tunnel used 93 to 98% of its core, 6 to 9% of segments were sent again, and a quarter of the CPU was idle.
The store kept losing its quorum, farms held two connections each, and 1,488 deals fed the congestion. Farms saved 6,880 outcomes, and none disagreed.
So the network gave first, but the system made it worse: **nothing limits how many feeders deal at once, and the store's traffic has no priority.**

A million farms would need about 40 cores and 100 GB in steady state, by these figures. To start or fail over, they would need a limit on deals across the cluster, relays on machines of their own, and a separate network for the store.

## A slow line

900 farms and three replicas of 4 cores, at 962f49d1, with none silent: a round trip of 100 ms, 1% loss each way, packets of 1,500 bytes, and each farm paced to 1 Mbit/s by the kernel.
In eight rounds of one run, turnaround's p99 was 2.1 to 2.8 s, and 894 to 900 farms were checked. A tick took 0.8 to 1.5 s at p99.
