# Where the extra CPU between rounds went, and how much was won back

Date: 2027-01-10. Area: store. Test: `tests/store/test_http2.py`.

**Problem.** Beside 7c100eed, a simulated hour of 900 farms took 27% more CPU on farms, and 40% more on replicas. The cause was unknown. The round missed its targets too.

**Result.** Over half of the farms' rise was won back, and **none of the replicas' can be shown to be**. The round is no faster, and is a little slower than 7c100eed's.

`benchmarks/flower 900 --rounds 12 --no-ticks`, in turn on 32 cores that ran nothing else:

| three runs each | 7c100eed, with no copy | 4eb177d4, with the copy and a month's history |
|---|---|---|
| turnaround: median, s | 0.47, 0.43, 0.43 | 0.52, 0.48, 0.45 |
| p99, s | 0.62, 0.53, 0.51 | 0.64, 0.57, 0.51 |
| over a Flower round's p99 | 0.58, 0.65, 0.58 | 0.74, 0.70, 0.69 |
| a farm's CPU in the hour, ms | 120, 116, 113 | 137, 130, 124 |
| replicas' CPU for a farm in the hour, ms | 3.9, 3.7, 3.5 | 5.7, 5.5, 4.9 |
| of that, in the round | 1.5, 1.5, 1.4 | 1.9, 1.8, 1.7 |

Other figures are from a sampler in each process, or from small timed loops. They are CPU time from one run each, on a machine whose load was 50 to 190, unless they say otherwise.

## The causes

**Farms.** I suspected the forecaster, but training grew by only 1.6 ms of the hour's 20. The control step grew by 18: `decide`, three looks at the export share, and more checks of the battery's answers.
The step's largest single cost was older: numpy copies a record field by field.

**Replicas: only partly found.** At 200 farms, most of an hour's CPU is idle cost, which goes with the wall time, and that hid the rest.
In the first paired runs on 32 cores, workers took 0.25 to 0.7 s more an hour, and relays -0.06 to 0.5. Tags explain about 0.2 s. The API, whose copy watches every key, tripled at 200 farms.

## What each change gains by itself

| change | measure | before | after |
|---|---|---|---|
| The control step's record is copied as bytes | that copy, µs a sample | 19 | 1 |
| The export share returns early with no cap, and the active limits are looked up once | ms a farm and hour, in two profiles | 5.5 and 11.3 | 2.0 and 8.7 |
| One look at the last commands, and savings read without building the means | not timed apart | | |
| A stock's tags are made from one array | µs a farm and deal | 362 | 134 |
| They are made as each stock comes, and not for 512 at once | the owner's longest stall for them, calculated, ms | 185 | under 1 |
| Calls to the store skip aiohttp's session | the caller's CPU with cold caches, µs | 1,239, 1,331 | 901, 997 |
| The same, and two tasks fewer | the same | 1,439, 1,233, 1,255 | 746, 780, 890 |

The last two rows lean on aiohttp's connector and its response parser, which are less public than its session. **Their gain does not show in the round**: signing took about 0.1 s before and after.
Round 1's check was sent over 150 ms late in two runs of three before the tags changed, and in one of three after. So the tags were at most part of that.

## The round's steps

`python benchmarks/steps.py RUN` prints these. They are ms after uploads were due, in the 33 later rounds of three runs at 15e439b2, on the 32 idle cores.

| until | ms | what it waits for | the least, calculated |
|---|---|---|---|
| the first farm hears the check | 22 to 44 | three commits, and the merge | 12 |
| half of the shares are sent; 90%; all | 115 to 162; 172 to 240; 222 to 300 | 30 farms take turns in each process, at about 7 ms each | 50: warm arithmetic, and 30 syncs |
| keepers' totals are sent | 292 to 401 | two commits, and keepers' sketches | 25 more |
| the first farm hears the outcome | 375 to 520 | the decision, and ten steps of the store and the copies | 40 more |
| 99% have saved | 465 to 640 | 30 farms in turn again | 45 more |

Round 1 ended at 764, 1,142 and 841, and so sets a run's p99. The live sum's first deal runs into it, since the simulated window is 1 s: its nine keepers agree keys with every farm, and hold up the farms that share their processes.

**What stands in the way.** Two thirds of the time is farms' work, which queues only because they share a machine. Their profile is flat, and a third of it is saving and the simulation's own records.
The replicas' steps take about 0.2 s, and the target is about 0.28 in all.

**10,000 farms on one feeder**, one run each of `benchmarks/round 10000 --rounds 2 --no-ticks` on those cores. The p99 was 5.2 s at 0c4361b1, and 5.4 at 7c100eed, which **misses** the target of 2.

| round 2, ms | check | all shares | totals | outcome | 99% saved |
|---|---|---|---|---|---|
| 7c100eed | 141 | 2,503 | 3,241 | 4,110 | 5,425 |
| 0c4361b1 | 204 | 2,211 | 3,089 | 3,612 | 4,562 |

Replicas took 5.0 ms a farm and hour there, against 3.7. So their rise is mostly for each farm, and not idle cost as I had thought. Of the 1.3 ms, 0.24 is in the round, and the tags are 0.13.
**The rest was not traced.** The likely causes are that each stock of 15 KB now crosses the link to the owner, and that simulated farms send their datagrams over TLS.

## Tried, or turned down

| | why not |
|---|---|
| Allocating the state file's slots beforehand | 28 saves in each of 32 processes took 32 to 76 ms, whether or not the files grew. So the disk is not the limit that it was on an earlier machine |
| Reserving the check's save when the round opens | A farm that reboots in the window would be left out |
| Saving without blocking the event loop | Packed farms would overlap their syncs. But a restriction heard during a save could be lost, and no real farm's turnaround gains |
| One read for the copy, in place of two | The second signer's vote comes during the first read, so a second pass would follow |
| Passing the step's record to compiled code as an array | It saves 7 µs of each of two calls, but changes every caller, or compiles the step twice |
| Tags by AES, a whole stock in one call | Each report's check would cost more than that saves. Not built |
| A tick's cost at the owner | With 100 farms a feeder, about 40 µs is for each farm's datagram, and 30 for the feeder's sum and signal. No part is over a sixth of those, so nothing was changed |
| Fewer trips for an emergency cap | At 80 ms it is five steps of the store in a row, each 165 to 340 ms: the revision, the reads, a second voter's judgement, the write, and the owner's read. Each keeps a promise. It took 2.0, 2.2 and 2.4 s |

## Many feeders, on an idle machine

`benchmarks/feeders`, three runs at a5e72c55, with no pair. Outcomes were signed 0.14 s after their own deadlines at p99, in two. In the other the hour turned, and ended the round early.
So the earlier 2.6 s was probably that machine's. Changing caps took 1.4 cores, which **misses** the target of 1: etcd has 0.8 of them, and the idle cluster alone takes 0.9 to 1.1.

**A wrong lead.** In one profiled run, 271 feeders had no first round. The sampler's timer had outlived `exec`, and kept killing etcd, so replicas joined as learners and rightly would not sign that round.
