# What the store, the APIs and the supervisors cost between rounds

Date: 2027-01-10. Area: store. Test: `tests/coordinator/test_fewer_polls.py`, `tests/store/test_http2.py`.

**The problem.** With 30,000 farms on 300 feeders, etcd, the APIs, the signers and the supervisors took about 200 µs for a farm and tick, and `status` took 1.2 s with two replicas paused.
The targets were 75 µs, which is 225 ms of CPU a second, and 0.3 s.

**The result.** A third of that CPU is gone, and `status` takes a quarter of the time. **Both targets are missed.**

These costs go with feeders and replicas, and hardly with farms. So the rig is `benchmarks/scale` with 2,400 farms on 300 feeders, and five replicas of one worker.
It had five cores of a busy machine. Each figure is of 10 or 20 s, and varies by about 10%. Nothing here was run at full size.

| ms of CPU a second, side by side | etcd | supervisors | APIs and copies | signers | all |
|---|---|---|---|---|---|
| no operator: d1be15a3 | 320 | 75 | 38 | 8 | 441 |
| 2b1c92c0 | 180 | 76 | 45 | 9 | 309 |
| a cap each second, `status` every two: d1be15a3 | 477, 451 | 89, 86 | 231, 219 | 14, 18 | 810, 774 |
| 2b1c92c0 | 259, 241 | 82, 73 | 219, 190 | 16, 15 | 576, 519 |

The later commit also has the outside copy's own process, and other work. Workers' CPU did not change: 222 and 224.

## Where it went

Every request was logged. With no operator the whole cluster made about 80 a second:

| who | what | a second, before | after | bytes |
|---|---|---|---|---|
| supervisors | the member's status | 16 | 14 | 200 |
| | a confirmed read, to show that it votes | 10 | 10 | 250 |
| | comparing copies: revisions; hashes | 5.5; 1.5 | 3.5; 1.2 | 200 |
| | asking each other, calculated | 10 | 4 | |
| workers | heartbeats, which are writes | 10 | 10 | 5,000 |
| | leases, at two members | 10 | 10 | 400 |
| | whether they have a witness | 5 | 0 | 250 |
| | the draws | 1 to 3 | 1 to 3 | 100,000 a second |
| APIs | looking for ended rounds; for markets | 5; 2 | 0; 0 | every feeder's key is walked |
| | a look for new alarms, every 30 s | 2.5 | 0.7 | 900,000 a look |
| copies | the latest revision | 4 | 4 | 300 |
| signers | every digest and vote, behind the watch | 0.5 | 0.5 | 320,000 |

Freezing one kind of process after another split etcd's 240 ms: 75 for supervisors, 23 for APIs and signers, 87 for workers, and **54 for Raft alone**, which is the limit.
A request costs little in bytes or code. It costs by waking processes whose caches are cold: each confirmed read or write wakes all five members.

## One request

CPU in µs, for etcd and for a bare caller, with one member and 4 ms between requests.

| | read one key | a heartbeat | write 20 KB | read 300 KB |
|---|---|---|---|---|
| the JSON gateway, by the whole client | 1,323; 834 | 1,889; 903 | 2,734; 1,002 | 6,068; 2,700 |
| **gRPC by `h2`** | 907; 1,097 | 1,340; 1,192 | 1,611; 1,297 | 2,235; 2,411 |
| gRPC by `grpcio` | 830; 1,230 | 1,293; 1,407 | 1,585; 1,530 | 2,139; 2,216 |
| gRPC with framing of our own | 855; 433 | 1,344; 489 | 1,701; 607 | 2,789; 1,224 |
| that, on a Unix socket with no TLS | 647; 328 | 1,044; 384 | 1,453; 455 | 2,067; 859 |

Our own framing was the quickest, and was in use for a while. It was taken out, since the project stands on well-kept libraries, and under the store above all. Its patch (`between-rounds-own-framing.patch`) is kept.
**So a small request now costs its caller half as much again as it did**: 1,690 µs in the whole client, against 1,090 with JSON and about 1,050 with that patch, in a later run. etcd saves a little more than that, and 1.4 to 8 ms on larger ones.
That is why the supervisors gained nothing by asking less. `jh2` was a tenth quicker than `h2`. `grpcio` can't say whose key answered.
The Unix socket would have left the port with JSON only, for witnesses. With the gateway on that socket, and no other change, etcd saved 15 to 25%. `GOGC=400` saved under 10%, and costs memory.

## What each change gains by itself

| change | measure | before | after |
|---|---|---|---|
| gRPC | etcd, ms a second; runs apart | 332 | 240 |
| Fewer polls, at the same instants | the same | 240 | 193 |
| Of that, only the same instants | switched on and off in one cluster | 219, 210, 217 | 206, 205, 209 |
| Heartbeats drift to those instants too | the same | 206, 205, 209 | 134, 185, 152 |
| Watches prompt the APIs' looks | APIs with their copies, ms a second | 54 | 26 |
| A full collection only for connections that lasted | its share of an API's samples, at 3.3 commands a second | 11% | 2% |
| A silent supervisor is asked in the background, and a command passes over a replica that hangs | `status`, 10 feeders, two of five paused: median; worst, s | 1.43; 7.5 | 0.38; 4.0 |
| A look is one read, and a cap has no roster read again | `status`, 300 feeders, median, s | 0.33, 0.31 | 0.26, 0.23 |
| The replica list is read with no converter | a command's CPU for that, under a profiler, s | 0.65 | not timed; numba is not loaded |
| Memory is given back after the start gate | five supervisors with 8,000 farms, MB | 905 | 713 |

I expected aligned reads to gain much, and they gained 4%. The gain is in writes, which share a sync. Across machines it needs clocks within a few ms, and was not measured.
An owner may now read a heartbeat just before it is stored, and skip it. So farms that strayed are named in two.

Followers now ask only the leader whether copies should be compared, and all the others every 20 s. A difference that only a follower can see, as when the leader can't reach one member, may thus wait 20 s longer for its verdict.
A replica whose cut has healed may be shown as silent for one more second.

With 1,000 feeders, `status` took 0.27 s by the Python client and 0.25 s as the page asks, of which the look is 0.09 to 0.16 s of CPU. The command took 1.15 s before the last change but one.
`/metrics` takes 0.96 s, half of it in `prometheus_client`. That now runs in a thread.

## What stands in the way

- **Noticing failures as soon as before.** Raft, two heartbeats a second, leases and the supervisors' turns take about 250 ms a second together, with no operator. That is already over the target.
- **A command** costs about 150 ms across the cluster: six TLS handshakes, for the replicas' lists; and five copies, each of which confirms the change and notes it.
- **With replicas paused, a command waits 0.25 s** for their lists. Sending a read once most have answered was built, and dropped: a revoked replica could then be shown a token (PYC-4).
- **The first `status` at each replica after a failure takes 4 s.** It waits 1 s for the supervisors, and 2.5 s to tell a dead worker from one with a slow clock.
- **etcd loads every value in a range**, even for keys alone or for those newer than a revision. So each `status` costs two members time for every feeder.
- **Memory.** etcd grew to 300 MB a member with 1,000 feeders, probably for the 5,000 to 10,000 entries that it keeps. Fewer would send a paused member the whole database sooner. Each other process begins at 85 MB, with numba.
