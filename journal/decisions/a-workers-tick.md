# A worker's tick: batches, links and timers

Date: 2027-01-10. Area: store. Test: `tests/coordinator/test_fewer_wake_ups.py`, `tests/schedules/whole/test_datagrams.py`.

**Problem.** A worker took 125 to 175 µs of CPU for a farm and tick. Relays and workers together should take 45, and the aim for a worker was 25.

**Result.** It takes a fifth to a quarter less, and **misses the aim by about five times**. A signal comes no later.

**Method.** `benchmarks/scale` with 6,000 light farms on 60 feeders, and five replicas of three relays, on five cores of a machine with a load of 30 to 55. One worker was made to own every feeder, and relays to hold datagrams, as at full size.
Only that worker was restarted, on each commit in turn. Its CPU is the scheduler's count, and the parts are thread time around each task's steps. The machine's speed moved by a third, so the farms' own CPU is given as a yardstick.

| three pairs of 40 s | before | after |
|---|---|---|
| the worker, µs a farm and tick | 156, 165, 176 | 115, 124, 141 |
| the farms, which did not change | 1,153, 1,203, 1,285 | 1,106, 1,174, 1,278 |
| from a tick until its signal is queued: median, s | 0.56, 0.60, 0.65 | 0.58, 0.57, 0.58 |
| the same, at 90% | 0.73, 0.74, 1.23 | 0.77, 0.70, 1.27 |

Most of that time is the farms', which shared the cores. The relays ran the old code throughout, so what they gain from cheaper beats and fewer questions was not measured.

## Where the time went, and what each change gained

One run of 30 s each, with farms at 964 and 959 µs. The store's client also changed between the two. Counts are for one tick of the worker.

| µs a farm and tick | before | after | what changed |
|---|---|---|---|
| routes, and decoding reports | 13.3 | 9.2 | One loop for each relay's datagrams |
| counting reports, with their tags | 15.1 | 6.3 | Each step takes a feeder's reports in one loop. The wait, the presence and the deals are told once |
| the rest of taking datagrams: editions, keepers' answers, and looking for what to send | 13.9 | 3.4 | **222 calls, not 2,029**: a feeder's datagrams from all relays are taken together. Keepers' agreement is worked out once for each answer |
| opening the sum, steering, signing and addressing the signal | 19.5 | 13.8 | Signals are addressed in one loop. The live loop's own 9.5 became 7.0 with no change, perhaps as feeders now follow each other with warm caches |
| reading links, and reserving ticks | 19.7 | 13.0 | Less for each message. `Asking` goes to five relays, not 15 |
| writing links, and their beats | 9.5 | 6.6 | A beat is a timer's callback, and reads TCP's counters only on a quiet link. Within a replica it is sent a quarter as often. The callback's time is now in the event loop's row |
| each feeder's timers | 7.4 | 4.4 | One task looks for all feeders' silent farms: 10 wake-ups, not 600. A tick's timer needs no task of its own |
| the event loop, TLS and WebSocket reads | 19.8 | 16.9 | |
| heartbeats, leases and status records | 22.4 | 22.1 | Not this work's |
| all | 141 | 96 | |

Holding datagrams gained nothing by itself at first: 133 and 140 µs, against 126 and 133. Links still had their own timers, so they sent twice in each period, 715 writes a tick against 510. Now one timer takes the datagrams and then sends.
A last set of trims, to keepers, arrays, the scan for silent farms and the decoder, is in the pairs but not in this table. It is about 2 µs, which is within the noise. It also stopped each tick from encoding a feeder's week of absences, which this load does not have.

Editions cost about 3 µs, in a profile, when each report passed through them alone. They now cost under 1. The collector took under 1.5, with the thresholds that it already had.

## The wire stays as it is

The plan was one new array of reports, one of replies and one reservation for each relay. But a link's batch already is one array, which msgspec decodes in one call, for about 2 µs a farm. What cost was the owner's whole path being run for three datagrams at a time.
So the worker gathers at its own end, until the moment at which its links would have sent anyway. That adds no wait, and 0.7.0's relays need no conversion. A tick's timer first takes what is held for its feeder, and a report's age counts from when it came.

## Tried, or turned down

| | why not |
|---|---|
| Groups of 4,000 farms where there are ten relays or more, in `a-workers-tick-larger-groups.patch` | 120 µs, against 115 and 124, with as many batches. Here the farms' own CPU spreads a group's reports, so separate machines might show a gain |
| Huge pages for the worker's heap | 114 and 111 µs, against 115 and 118, for 37 MB more |
| Reserving a tick as it begins | By argument: it saves 0.1 s and no CPU, and an owner that dies while it waits for reports would cost its successor that tick |
| Beats every second between replicas | By argument: it saves about 5 µs, and a link would be lost after a shorter stall |

**Wrong guesses.** I expected the kernel and the collector to matter. In `perf`, the kernel is 4% and the interpreter 79%.

## What stands in the way

The profile is flat: the event loop has 11% of the samples, and no function over 5%. The limit is about 3 µs, calculated: a tag, two decodings, and a hundredth of a signature.

| of the 96 µs | | what would lower it |
|---|---|---|
| each farm's route, report, tag and signal | 22 | Arrays and compiled code, as in the relay. Reports are MessagePack and each has its own tag, so about 6 would stay, by estimate. Not built |
| each feeder's sum, steering, signature and timers | 22 | Nothing large. That is 2.2 ms a feeder, in about a hundred small functions |
| 15 links: about 250 beats and 350 batches each way, and the event loop | 30 | Fewer processes. With five relays it should be about a third |
| heartbeats, leases and status records | 22 | Less for each feeder in each beat |
