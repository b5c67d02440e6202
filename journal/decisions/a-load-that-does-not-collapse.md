# The first runs of datagrams at scale, and a load that does not collapse

Date: 2027-01-10. Area: store. Test: tests/schedules/whole/test_datagrams.py

Carried shares, datagrams and feeders by watches had not run together above 1,000 farms. All runs here have five replicas, of which two are paused, and each is one run.
All but the largest were on eight cores of a machine with a load of about 100, so their CPU figures are too high, and mostly fixed costs.

| farms, feeders | the load | lapsed | gap p95, s | turnaround p99, s | deals | wrong sums | farms' timers late, s |
|---|---|---|---|---|---|---|---|
| 10,000, 100 | all start at once, and fetch their keys | stopped | | | over 380 | | |
| 4,000, 40 | keys kept, no signatures checked | 0 | 20.7 | 16 | 40 before the pause | 0 of 881 | 0.26 |
| 100,000, 1,000, on 32 idle cores | the same | **all** | never | never | 4,207 | 0 of 16,016 | **5.7** |
| 6,800, 68, in two processes | farms take turns | 0 | 17.6 | 34 | 69 before the pause | 0 of 1,717 | 0.13 |
| 4,000, 40 | and a tick's messages don't queue | 0 | 13.8 | 9.7 | | 0 of 1,083 | 0.19 |

## A farm whose relay was lost missed a whole signal

Its grant did not lapse, but its gap was 20 s. It retried after 12 s, as designed, and was told that there was no signal for it. There were two causes.

- The owner drops a lost relay's routes, and counted only farms with a route as recipients. Now such a farm stays a recipient while its route would have lasted, and the signal waits for its retry. Counting a farm that never gets the signal costs only room.
- A new owner has no report from those farms, so they were absent from its first whole tick. That tick now waits up to 4 s for the farms that it has not heard, and closes once they are in.

At 4,000 farms, the gap's p95 fell from 20.7 s to 13.8 s. The two changes were not measured apart, and the load changed too. In the simulator, a takeover's gap fell from 19.9 s to under 16 s.
At 6,800, four feeders that changed owner just before a tick had gaps of up to 17.6 s. The likely cause is that the load queued their timers' settings, which it no longer does; that was not confirmed.
A feeder with two meters still can't signal such a farm after a takeover until its next signal.

## The collapse at 100,000

Each of the load's processes began 3,400 handshakes at once, so one pass of its event loop took 6 s. Its farms then missed their timers, dialled again, and failed as keepers. So their feeders were dealt again, which kept the loop as slow.
It never recovered in 500 s, with the farms on 19 cores and relays and workers on 5 each. Real farms don't share a processor, so the figures say nothing of the replicas, but for two things:

- No sum was wrong, every feeder had an owner in 11 s, and 408 feeders were taken over within 20 s of the pause.
- **Slow farms make owners deal again, and nothing backs off across feeders.** Each feeder has its own budget of deals. That [was mended later](ticks-go-first.md).

| change to the load | why | gain |
|---|---|---|
| Light farms start with every replica's datagram keys | A restarted farm has them. Fetching them is four more handshakes | Four of five handshakes, counted. Whole controllers still fetch theirs |
| They check no signatures | It changes no message | About 8% of their samples during deals |
| Folders are in `/dev/shm` | A write stalled for over a second | Not measured apart |
| Farms start feeder by feeder, over 35 ms a farm and core | A start costs about 16 ms of CPU, on both sides together | With the next: 69 deals for 68 feeders, and 0.13 s late, at the same 3,400 farms a process |
| Handshakes and sessions' messages take turns, behind ticks | A round's opening is 6 s of one process's work | |

The price is that one machine can't show a cold start of 100,000 in 90 s, nor their turnaround. The report says how long the start took, and how long messages queued. Separate machines for the farms would show both.
The load's lost lines had cut only datagrams over TLS. They now cut UDP too. About 1% of batteries are left out of the lapse figures for that.

`benchmarks/signal` had counted no datagrams, and so gave 30 B a tick. It now gives 350 B, and 120 MB a month for the mean farm over IPv4; 135 MB over IPv6.

## CPU for a tick

The roofline is one datagram in and one out: about 10 µs of system calls, two of AES-GCM, and one tag. The target is 60 µs. It was not measured at a size where fixed costs are small: 6,800 farms on five replicas gave 655 µs.
The profile is flat. No function has over 7% of a relay's or a worker's samples, and a third of a worker's go to the links and their datagrams. These were changed, and none was measured by itself:

- A relay's [pause](fewer-wake-ups.md) now follows datagrams too. It had woken for each.
- An owner takes a batch of datagrams with one flush, and a ping no longer wakes its round.
- While signals flow, a feeder with no meter is looked at for findings once a tick, and not ten times.
- A replica fetched each missing segment of history over a new TLS connection. It now keeps one.

Not tried: beginning a worker's ticks at whole seconds, so that feeders share batches. With 15 relays, a feeder's tick is about 44 messages on links, and that would leave about 16.

## 100,000 farms again

One run at 5ac456e8, on 32 idle cores, with no history. Until the round, the load was 0.1 s late, all farms were steered, and 1,000 feeders needed 1,001 deals. A farm's tick cost 551 µs and 356 B.
Then the round and the pause filled the machine: farms took 19 cores and replicas 13, and sessions' messages queued for 30 to 47 s in the load. Every grant lapsed, no feeder published, and 3,526 more deals followed in 320 s.
The load's lateness began it, and the owners' deals kept it going. All 408 feeders were taken over within 20 s, and none of 19,172 sums was wrong.

## 30,000 farms: the load is not to blame

Two runs at 5ac456e8, on 300 feeders and 32 idle cores. The load kept up, and no grant lapsed before the pause. In it, all did, with a gap's p95 of 89 and 82 s. 7c100eed had lapsed 76%, with 38 s, under the earlier load.
The surviving relays stayed saturated for over a minute. So the sections above blame the load too much: the product fails here by itself.

The guess is that redials multiply, and that datagrams wait behind their handshakes, since UDP shares a relay's event loop. That was not confirmed, and the changes to a tick's recipients above were not ruled out.
The guess was wrong: see [ticks go first](ticks-go-first.md).
