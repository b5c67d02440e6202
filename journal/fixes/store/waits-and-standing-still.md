# The operator's waits, and standing still

Date: 2027-01-08. Area: store.

Figures are from `benchmarks/waits`: three replicas on three cores of a machine with a load average near 60, and no farm connected. Old and new ran side by side, once.

## Commands

| median of seven, s; the target was 0.5 | `rounds` | `why` | `status` |
|---|---|---|---|
| 0.4.1 | 0.78 | 0.93 | 0.90 |
| now | 0.40 | 0.52 | 0.50 |

They loaded numba (0.31 s), aiohttp (0.24) and numpy (0.07), only to name some types. Those types now have files of their own, and a test lists what a command may not load.
`status` still loads numpy, since its answer holds tariffs.

## 100,100 farms on 110 feeders

**The status stalled** for 3 to 5 s, as measured earlier. After a round the monitor read each feeder's head and evidence in turn, and each read waits for a second voter. It now reads 16 feeders at once.
Fifteen requests through a round took 0.10 s at the median, and 0.97 at worst.

**`farms invite --all`** was to take 10 s. I took the keys to be the cost, and that was wrong.

| | s | CPU-s: the command | the APIs | the workers | etcd |
|---|---|---|---|---|---|
| tokens made in other processes | 74 | 25 | 24 | 73 | 83 |
| and up to 10,000 farms in one change | **33** | 20 | 9 | 20 | 24 |

Any change makes every feeder's owner read the store four times, so a change for each feeder cost the square of their number. The three cores were full in both runs, and one went to the replicas' standing work.
The command's own share can use eight cores. **The target was not shown to be met.**
Not built: telling owners which feeder a change was for. Every farm's join has the same cost, so it is the next thing to do. But an owner that is wrongly left out misses an emergency cap.

## An idle hour

| 900 listed farms | etcd | supervisors | the rest | CPU-s in all | GB written |
|---|---|---|---|---|---|
| 0.4.1 | 665 | 154 | 160 | 979 | 4.62 |
| now | 452 | 159 | 228 | 839 | 0.55 |

That is 0.86 of the CPU and 0.12 of the writes. **Both miss their targets** of 0.3 and 0.1, the first by far. The new relays take back part of the gain.
The machine's load matters more than any change: one 20 s sample of the new code, by itself, gave 266 CPU-s and 0.21 GB.

| change | gain by itself, as measured in [the work that was set aside](../inputs/the-work-that-was-set-aside.md) |
|---|---|
| etcd commits its database every 10 s, not 0.1 | writes 1.83 → 0.37 GB |
| Raft's heartbeat every 100 ms, not 50, with the same election timeout | 619 → 568 CPU-s |
| 1 ms of timer slack for etcd | 532 → 428 |
| A signer with no vote due for 30 s reads every 10 s; its watch still wakes it | 619 → 568 |

The log is still synced before a write is confirmed. The store's tests of damage, replay, resuming, recovery and the quota pass: 167, and one known failure.

What is left is about 75 requests a second. These would each save some, and were not built:

| option | share of the requests | why not |
|---|---|---|
| Compare replicas' revisions and hashes less often than every 2 s | 35% | A damaged copy would answer for longer. The hashes already slow down as the store grows |
| Fewer polled reads, each of which asks a second voter | 41% | They renew the signal's lease and show that a worker can read. Only the logins' could become a watch |
| Slower heartbeats and supervisors | 24% | Failures would be noticed later |
