# The hourly round's targets: roofline, profile and designs tried

Date: 2027-01-09. Area: store.

**Problem.** Five targets for the hourly round were missed or not shown. This entry gives each one's floor, where its time goes, and what was tried.

**Method.** `benchmarks/round --no-ticks`, with three replicas, 5% of farms late and 5% reconnecting, on 7 cores of a shared 32-core EPYC. Timelines are from the farms' histories and from timers in the owner.
Profiles are from a sampler in each process, cut to the round. Each is one run unless it says otherwise. [The results page](../../docs/results.md) has the timings on 32 cores.

## Turnaround: the timeline

Milliseconds, in an ordinary round before these changes:

| | 900 farms, 130 in a process | 10,000, 1,667 in a process |
|---|---|---|
| seal, merge, choose keepers: three commits | 19 | 129 |
| farms make, save and send their shares | 390 | 5,001 |
| commit; the owner builds the keepers' questions | 17 | 138 |
| keepers and relays sketch; judge; commit | 47 | 1,268 |
| keepers total | 12 | 175 |
| decide, commit, sign, and work out the live loop's limits | 58 | 349 |
| until 99% have saved | 146 | 1,874 |

The first round is worse, and is therefore a run's p99. A farm that had heard no outcome and reconnected waited for its owner's next heartbeat, and the check waited for that farm: the last share came 255 ms after 99% had.

## Turnaround: the profile and the roofline

A farm's time after the deadline, in µs, with 317 farms in a process, as 10,000 have on 32 cores:

| | |
|---|---|
| waiting for two syncs of its disk | 650 |
| saving twice: the syncs' CPU, and reading the file first | 480 |
| bids: the plan, and its limits | 540 |
| values, rounding, masks and proof | 730 |
| checking the ranges in two messages | 150 |
| its part of the nine keepers' work | 160 |
| the history that `verify` reads | 340 |
| garbage collection, in pauses of up to 150 ms | 80 to 200 |
| sockets, TLS, decoding, timers and the rest | 690 |

The arithmetic is little of it. With warm caches a share takes 230 µs, and a plan 25. A process that sleeps on its disk after every farm never has warm caches.

**The shared disk is the roofline of both benchmarks.** A farm must sync before it sends its share (P5), and before it acknowledges (P4). This machine's disk takes about 12,000 syncs a second:
one takes 0.2 ms alone, 0.6 ms with 7 processes, and 2.6 ms with 31. I had guessed that the kernel would merge them.

| floor, calculated | 900 farms | 10,000 |
|---|---|---|
| two syncs a farm, on one disk | 0.15 s | 1.7 s |
| farms' arithmetic on 31 cores, which can overlap that | 0.01 | 0.08 |
| six commits and the votes, at 4 ms | 0.03 | 0.03 |
| a keeper's sketches, at 10 µs a farm | 0.01 | 0.10 |
| **in all** | **0.19 s** | **1.8 s** |
| the target: half of Flower's 1.0 to 1.5 s; a fifth of 0.4.1's 10.4 s | 0.5 to 0.75 s | 2.1 s |

So at 10,000 farms the target leaves 0.3 s for all that is not on that floor. With the syncs skipped, only to measure them, 1,900 farms had a p50 of 1.03 s, not 1.42; the slower run also carried the sampler.
Real farms have a disk each, so their floor is the last two rows and 3½ round trips.

## Turnaround: designs

Earlier: [sums at the relays, and pacing their links](partial-sums.md); [not waiting for the last farm](the-last-farm.md); [half sketches and a shorter wait](after-the-deadline.md). Now, each by itself:

| change | before | after |
|---|---|---|
| A rebooted farm that a check awaits is admitted after one read of the fence, not the next heartbeat; from 99% of round 1's shares to the last | 255 ms | 27 ms |
| A proof's first differences are taken in loops that vectorise; its columns, twice each | 75, 61 µs | 35, 37 µs |
| Simulated farms' hosts collect garbage seldom; the longest pause, with 317 and then 130 farms in each. **Only the benchmark gains** | 147 ms | 6 ms |
| The state file is read by its headers, and only the newest slot is hashed; a load, with warm caches | 31 µs | 16 µs |
| A roster keeps its list of installed sites; the owner's merge, decision and live limits at 10,000 farms | 40, 63 and 34 ms | 29, 50 and 27 ms |
| An update's numbers are checked by their sum | 4.2 µs | 1.0 µs |
| A card keeps its hash | not measured apart | |

Together, 900 farms on 7 cores went from a p50 of 0.76 s and a p99 of 1.05 in four rounds, to 0.62 and 0.77 in two. Those runs were an hour apart. A gain of that size would bring the ratio to Flower's
from 0.47 to 0.62 down to 0.35 to 0.45, but only alternate runs on 32 cores can show it.

**The 10,000 row stays missed**: these are a small part of the 2.2 s by which it was. Not built:

| | why not |
|---|---|
| Packed farms start their writes together, and sync later | A probe with 7 processes took 0.21 to 0.49 ms a save, against 0.49 to 0.63. But no real farm gains, and simulated ones would save in another order than real ones |
| Farms are sent the likely candidate before the deadline, and make their shares ahead | It would take the bids and masks off the path here, only because simulated late farms never upload just before the deadline |

## The replicas' CPU: missed, at 1.4 ms a farm and round against 0.35

[The roofline](fewer-wake-ups.md) is 0.2 ms, in C. With 100,000 farms a quiet round took 1.42: 0.69 in relays, 0.42 in workers and 0.23 in etcd. The profile at 1,900 farms, in µs:

| relays | 580 | the owner | 300 |
|---|---|---|---|
| TLS writes and reads | 180 | links and TLS | 70 |
| WebSockets and their tasks | 140 | updates, with their decoding | 60 |
| waking and pausing | 75 | taking shares | 20 |
| links | 60 | the round's steps and commits | 85 |
| decoding, holding, sketching and adding | 70 | heartbeats and the rest | 65 |
| the rest | 55 | | |

Relays' TLS calls and etcd already take 0.41 ms, with no Python in them. So the target needs fewer messages or another store, and no tuning of ours can meet it.
Tried: [pacing links](partial-sums.md), 5% less; [pausing relays](fewer-wake-ups.md), 0.93 to 0.57 ms; picows, aiofastnet and our own TLS transport, under a tenth each; and fewer requests to the store.

## The replicas' memory: missed, at 172 KB a farm against 150

[The roofline](a-relays-memory.md) is 45 KB. What grows with the farms is 66 in relays and about 25 in workers. Most of the rest is code. A worker or a relay holds 77 MB of its own before its first farm:

| Python and numpy | aiohttp, uvloop, cryptography | numba | Lowmere | compiled functions |
|---|---|---|---|---|
| 12 | 20 | 19 | 12 | 14 |

Tried: [three TLS transports, and forking](a-relays-memory.md); and now `malloc_trim` after the warm-up, which freed nothing.
By calculation, forking from one process would save 25 to 30 KB, and just meet the target. It is still not built: if the fork server died, its signer could outlive it beside a new one.

## A study: 0.27 to 0.29 of 0.4.1's pace, against 0.33

900 farms with two meters, on 7 cores, before these changes. Seconds for rounds 2 to 12, in alternate runs:

| | first | second | third |
|---|---|---|---|
| 0.4.1 | 32.3 | 35.9 | 32.1 |
| now | 8.6 | 9.7 | 9.4 |

An earlier pair gave 0.30. The start and first round took about 4 s, against 7. **336 rounds on 32 cores were not timed here.**

The floor is the main process, which is busy for about 0.22 s of a round's 0.8: 0.12 in the live loop's 720 steps, and 0.09 in the round. That is 0.08 of 0.4.1's pace.
Tried: [a faster study](../fixes/live-loop/a-faster-study.md), and [cheaper plans and sorted mail](../fixes/live-loop/a-studys-mail.md).
