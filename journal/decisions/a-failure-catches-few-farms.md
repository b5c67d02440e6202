# A failure catches few farms

Date: 2027-01-10. Area: store. Test: tests/coordinator/test_placement.py

**Problem.** [At 100,000 farms](the-main-job-at-full-size.md), losing two replicas of five lapsed up to 2.6% of grants, and delayed the rounds that it caught by 65 to 81 s. The suspect was the 4 ms that a connection costs.

**The questions,** which only separate machines can answer, since [one can't hold 100,000 farms](a-load-that-does-not-collapse.md):

1. With deadlines spaced by farms, do two lost replicas still fill the others' relays, and what is then left of the gaps and the caught rounds?
2. Where does a new owner's time go, before its first signal?
3. Do slow replicas with no fault still lose their feeders?
4. Does evening out still send farms away, do 200,000 outlast the same failure, and do 400,000 start when their replicas come up late?
5. Do 400,000 start if handshakes wait for the store, does a whole round of 200,000 publish, and what if the failure comes while rounds open?

The method and the machines are those of the last entry. The share of their time that was stolen varied from 2% to over 50%, within a run too, and that moves the figures more than most changes do.

## What the old records showed

- **60% of all farms were due within 30 s of the failure.** Deadlines were spaced by feeders, and by only 0.3 ms a farm, and the largest feeders came first.
- A farm took its turn anywhere in the time that it had, so even those with minutes to spare dialled in the first seconds.
- Every long gap was on a feeder that had changed owner. Those were taken in 4.5 s, but a slow replica then took 6 s to load them, while handshakes filled its cores. So signals did not wait on the relays' loops, as was guessed.

## Where a connection's time goes

One relay, 3,000 farms and a stand-in worker, on this busy machine. The separate machines take nearly twice as long.

| | ms | could it go? |
|---|---|---|
| OpenSSL 3.0's handshake, on its own thread | 1.0 to 1.2 | The cryptography is 0.35. With OpenSSL 3.6 it took 0.84, in one run. Keys are P-256 already |
| The card's two signatures | 0.25 | No. Keepers refuse a whole sum for one bad card |
| aiohttp, the greeting, the thread's hand-offs and the kernel | 1.1 to 1.3 | The profile is flat. Nothing is logged, and asyncio's TLS is not used |

| option | |
|---|---|
| Resuming sessions | Python can't share tickets' keys between relays, and a farm goes to another relay. Not built |
| A spare connection | A connection is 43 KB in a relay, and the loss of two replicas needs two spares. Memory is over its target already. Not built |
| The check over datagrams | A share is 9 KB, so it needs pieces, resending and flow control, which TCP has. Not built |
| One TLS record for a turn's short writes | Kept, since a greeting's frames then share packets. It saved no CPU that could be told from the noise |
| **Fewer connections at once** | At most 500 farms fall due a second. Each takes its turn in the later half of its time, and by 10 s before its deadline, not 20 |

**So a connection costs what it did,** but the survivors now make 300 to 500 a second, and aren't full. It costs the last feeder of 1,000 a deadline that is 74 s later. A moved farm is without a session for longer on average, and hears of no new cap meanwhile. Signals still cut its charging.

## Every run of 100,000

In order, each once, with a week's history unless it says otherwise. Two replicas lost power so long after the round began. The first deadline is at 60 s. Every feeder published in every run, and no sum was wrong.

| at | failure, s | lapsed, % | gap p95, s | caught, others' turnaround p99, s | start, s | |
|---|---|---|---|---|---|---|
| before | 71 | 2.6, 2.5, 0.001 | 24, 24, 15.7 | 65 to 81, 7 to 38 | 67 to 71 | |
| the first two changes | 71 | 0 | 14.6 | 8.6, 2.0 | 60 | A day's history |
| about 81277096 | 60 | 0 | 13.0 | 9.9, 5.5 | 55 | |
| a476e2ba | 15 | 0.04 | 16.3 | none, 87 | 79 | Farms stayed with dead relays: see below |
| e437817f | 73 | 0.08 | 13.4 | 8.4, 13.5 | 60 | One survivor had half its time stolen |
| b2a51a7d | 39 | 1.06 | 24.2 | 126, 28 | 62 | New owners waited for stragglers: see below. A survivor with 40% stolen took the most feeders, and loaded them in 6 s |
| **0c4361b1** | 71 | 0.025 | 15.8 | 40, 5.8 | 77 | Sums were unmasked within 12 s, but no outcome was signed for about 30 s after the failure. **The cause was not found.** One replica's API, which writes its outside copy, was busy throughout |
| **0c4361b1** | 71 | 0.007 | 15.4 | 11.6, 5.4 | 60 | |
| **0c4361b1** | 71 | 0.075 | 13.2 | 10.1, 2.3 | 76 | |

With three replicas left, all must sign, so the slowest sets the turnaround. The others' misses came while a survivor had a third of its time stolen, or just after the stall.

## What each change gained

| change | found by | gain |
|---|---|---|
| Spaced deadlines and late turns, with the next | The old records | The first run above has only these two. Caught farms fell from 60% to 24%, their turnaround from 65 to 81 s to 8.6, and loading to 1.5 s. The two were not run apart, and that run had little time stolen |
| A farm whose relay still answers connects again at once | Feeders whose uploads were all in waited up to three minutes for one farm's turn | 19 such feeders became 1 |
| Relays keep farms while a worker is loading their feeder, and feeders are handed over three at a time | The code: after 7.5 s with no owner a relay sent a feeder's farms away, and evening out gave a few workers 246 feeders at once. Those hold about the 30,000 that dialled. That is the likely cause, and was not reproduced | A replica that came back was handed 35 feeders with 18% of the farms. No grant lapsed, and dials did not rise. 2% missed one signal |
| Absences are indexed by farm | A greeting still read all of them, three times | A test counts the work. For 500 greetings it fell from 13,500,000 more lines of Python to under 45,000 |
| A round that closed early waits for its farms until its deadline, and a farm that has had a check no longer waits for its turn | At 200,000, two feeders refused their rounds with no farm present | The next such run published all 2,000 |
| A farm looks at its probes within 2.5 s | After a handshake of over 20 s, each look sent a new probe and forgot the last one's answers. Farms then stayed two minutes with a dead relay | 145 s became under 20, on the jumping loop. In the next run, farms were welcomed by 130 s at p99, and not 251 |
| Once paced farms are nearly all back, a new owner waits for the rest only until the deadline | Stragglers held large feeders' checks for 16 to 24 s | Only in a test. **A failure before the first deadline was not run again** |
| A farm backs off when a relay drops its waiting dial, though no probe was answered | 400,000 farms | Dials fell from 80,000 a second to 2,000 in five minutes. Earlier runs stayed at 55,000 |
| Replicas' hosts pass a relay's queue, and a full queue is not searched | The code. The load dials from 12 addresses, and real farms from one each, behind which a worker's link would wait for minutes | Only in tests |
| Handshakes are slowed while the store is stalled | 6,000 a second were made for nothing, before any feeder had an owner | 500 a second. The start as a whole was no better |

## Slow replicas, with no fault

One run at 3fc1affd, with three busy loops on each of two replicas, and about a seventh of all time stolen. The earlier run's stall did not come back: every feeder published, and the largest in 5.8 s.
But in the cold start a replica was given up, and then nearly all feeders moved. 57% of grants lapsed before the round, and 7% in it, nearly all from that start. 99% were signalled after 140 s. The cause was not found, and that replica's records were lost.

## Larger fleets

| farms, feeders | | lapsed | gap p95, s | caught, others' turnaround p99, s | |
|---|---|---|---|---|---|
| 200,000, 2,000 | two lost at the first deadline | 0 | 17.7 | | Followed for 380 s of 710. 84% had lapsed before |
| the same | the same, at a476e2ba | 0.14% | 16.8 | 23, 4.0 | All published, and none of 147,940 sums was wrong |
| 400,000, 4,000 | replicas came up two minutes after the farms | | | | After 440 s, 60% were welcomed and 3% signalled in a tick |
| the same | the same, at a476e2ba | | | | After 640 s, 97% were welcomed and 15% signalled in a tick |

**400,000 still don't start.** They now connect. But the tunnel's core and etcd's one thread are full meanwhile, the store loses its leader, and feeders move. Then unsignalled farms' retries, 40,000 a second over TLS alone, leave little for the deals.
While no relay listens, each farm still dials every 5 s. That is what brings a small co-op back quickly, and a farm that has just started can't tell its fleet's size.

## Not met

A tick still costs about 125 µs in relays. A third of that is the datagrams themselves, and the rest is links and wake-ups, with no function over 8%. Nothing was changed.

## Replaced tests

- `test_placement.py`: two sets of expected deadlines are those of the new spacing. A new test bounds the farms that are due in any 30 s.
- `test_pacing.py`: turns must now lie in the later half of a farm's time, which is stricter than a median under 25 s of 30.
