# Performance before the closed loop

Date: 2027-01-08. Area: store.

This was docs/performance.md up to release 0.4.1. Feeders with no meter then had no live loop, so a simulated hour was little more than its round.

**Turnaround** runs from when uploads are due until a farm has saved the new version. Every run had mutual TLS, the
secure sum, three or five replicas, and 5% of farms late and 5% reconnecting. "Round" is from opening to decision.

## One machine of 32 cores, 900 farms as 900 processes

| case | target | measured | window | round | commit | command |
|---|---|---|---|---|---|---|
| turnaround, p99 | a plain Flower round | **0.70, 0.74, 0.84 s** (p50 0.23 to 0.26). Flower in the same runs: p99 0.80, 0.87, 0.99 (p50 0.72 to 0.83) | 1 s | 1.2 s | 832e7a4 | `benchmarks/flower` |
| owner or etcd's leader killed or paused, each phase | 5 s | **4.03 s**, the worst of 48 rounds | 1 s | up to 4.7 s | 832e7a4 | `benchmarks/failover` |
| coordinator CPU a farm and round, with etcd | 0.5 ms | **missed: 0.79 to 0.93 ms** | 1 s | 1.2 s | 832e7a4 | `benchmarks/flower` |
| workers' memory a connected farm | 150 KB | 98 to 105 KB | | | 832e7a4 | `benchmarks/cost 100 900` |
| a farm controller | 200 MB, 0.2 s, 50 KB | 186 MB, 0.08 s, 14 KB; **234 to 237 MB on another machine** | 13 s | 40 s | 832e7a4 | `benchmarks/farm --round-s 40` |

Each is of three runs, but for the farm's first figures, which are of one. Every round of Lowmere's published. Three replicas
held 1,030 MiB in all, of which their APIs took 244.

Over the farm's targets, at 832e7a4: each of a feeder's nine keepers receives 249 KB a round, up from 162 KB at ea91efa since
cards carry their invitations; and a first start needs 238 MB while it compiles (281 on the other machine). We don't know why the
two machines differ. An idle hour takes 1.4 to 3.1 s of CPU. At 900 farms `benchmarks/farm` needs `--round-s 40`: with its default
of 5 s its crowd of packed controllers can't keep up, and no round is checked. The other machine's figures are from such runs.

Flower's round uploads 64 parameters and evaluates 672 values, with no TLS, storage, replicas or secure sum; we
[tuned it](flower.md) from 1.2 s. Its SecAgg+ took 20 s or more (just before 58a11c8; e9afa30 still has that benchmark). Our turnaround leaves out the upload window, so
our whole round is longer than Flower's.

Against [the baseline](baseline.md), alternately, three runs each on new fleets, on a host short of CPU:

| | p50, s | p99, s | CPU a farm, ms | farms' memory |
|---|---|---|---|---|
| a368ab7 | 0.60, 0.53, 0.51 | 1.00, 1.08, 1.01 | 1.50, 1.35, 1.32 | 9.6 GiB |
| 58a11c8 | 0.43, 0.37, 0.30 | 0.82, 0.59, 0.80 | 1.04, 0.96, 0.84 | 10.3 GiB |

What the gains cost: a dead etcd member is noticed a quarter of a second later; a damaged save gives an old disk
instead of an empty one; and TLS uses P-256 only, with no post-quantum exchange. Part of the handshake's gain is
particular to machines whose OpenSSL prefers P-384.

![Turnaround, CPU and memory against fleet size](../../docs/images/cost.png)

That plot is from 750ec30.

One feeder of 10,000 farms on this one machine (`benchmarks/round 10000 --farms-per-process 10 --rounds 3`) failed at
58a11c8: its busy owner missed beats, and was replaced again and again. With a beat that grows with the largest feeder
(7baef23) it has a p99 of 4.95 s and costs 0.92 ms a farm, with a window of 10.4 s and rounds of 13 s. The price is a
slower failover for every feeder of such a cluster.

## The live signal

`benchmarks/signal`, at 05b188e: three real replicas, a meter's real link and 900 real controllers in six processes, on the wall clock
and loopback, with the default beat and patience. Four runs, one of them with `--as-leader`, on 32 cores that others were using
(load average 21 to 50). Times are from the fault until the **last** farm holds a fresh signal of the new owner, so they include the
meter's finding that owner.

| fault | target | measured | faults |
|---|---|---|---|
| the owner's worker is killed | 5 s | **1.3 to 2.3 s** | 9 |
| its whole replica is killed | 5 s | **1.6 to 2.7 s** | 8 |
| the same, while it leads the store | 5 s | **2.5 to 3.3 s** | 7 |
| its replica is paused, which closes no connection, like a power cut | 5 s | **missed: 3.7 to 8.1 s**, and over 5 s in 10 | 15 |

A signal lives 25 s, so each of these ended well before the old owner's last one would lapse. In one run of 3,000 farms the last farm took
5.8 to 9.2 s after a kill and 7.3 to 8.9 s after a pause (three of each).

| a farm's line, both ways, with TLS and TCP/IP | a signal | a round, mean of all farms | 30 days with the signal always on | target |
|---|---|---|---|---|
| IPv4 | 211 B | 42.9 KB | **142 MB** | 150 MB |
| the same segments with IPv6's headers, as on some mobile lines | 252 B | 44.3 KB | **missed: 165 MB** | 150 MB |

That was before [the sum grew](../fixes/cap-check/the-design-event-on-the-worst-day.md#cost). A share with a meter is now 57 KB, so by calculation both lines miss the target.
Bytes and segments are the kernel's counts in one run of 900 farms, scaled up from a minute of signals and one round. They leave out
retransmissions, reconnections and the line's own framing. The meter was read each second; one that is read twice a second or more brings
a signal each 4.5 s, which we calculate at 155 MB. A day as a keeper costs 8.1 MB, and the mean includes 0.3 of those. Longer numbers in an older
cluster's signals add 4 MB, so **a farm with a keeper's day misses the target**, at a calculated 152 MB. The journal has the options
for [the signal](../fixes/live-loop/live-signal.md) and [the sum](../decisions/cheating-replicas.md#traffic).

A metered study of 900 farms for 336 rounds, alternately on an otherwise idle machine of 32 cores, with three seeds:

| commit | time (target: 360 s) | peak memory (target: 6 GiB) | of optimum |
|---|---|---|---|
| 50f3f5b, before the range proofs | 270, 248, 255 s | 1,560 MiB | 0.930, 0.938, 0.923 |
| d248aed, with them | **369**, 345, 359 s | 1,675 MiB | 0.929, 0.937, 0.922 |

One run missed the target, and the others had little to spare. They kept only about seven cores busy.

## Separate machines

Virtual machines with a tunnelled network that uses their cores, and processors that differ by up to a factor of 2.
In every run an outside scorer found no fault or breach, every round published, and at least 99.8% of undisturbed farms
were counted and checked. `lowmere verify` passed on all five runs of 100,000 farms that kept their history.

| case | target | measured | other runs | window | round | commit | command |
|---|---|---|---|---|---|---|---|
| 900 farms, 100 ms round trip, 1% loss | p99 5 s | **3.0 s** | 2.6, 3.5 s at eaa8136 and before | 3 s | 3.9 to 5.9 s | 832e7a4 | C |
| the same, owner killed or paused | 15 s | **6.4 s**, worst farm of 4 faults | 5.8 to 7.2 s at 58a11c8 and before; 29 s then with two replicas of three down for 18 s | 3 s | 7.1 to 8.8 s | 832e7a4 | C |
| one feeder of 10,000 | p99 10 s | **2.6 s** | 3.1 to 4.3 s | 5 s | 6.2 to 7.1 s | 58a11c8 | B |
| its CPU a farm, against 900 | 1.5× | **0.40×**: 0.54 against 1.34 ms | 0.43× | 5 s | | 58a11c8 | B |
| 100,000 farms on 110 feeders | p99 30 s | **5.0 s** | 4.8, 6.8 s | 10 s | 11.9 to 14.0 s | 58a11c8 | A |
| the largest feeder's replica destroyed at the deadline | 60 s | **34.1 s** | 32.8 s | 10 s | 43 s | eaa8136 | A |
| coordinator CPU a farm and round | 0.5 ms | **missed: 0.78 ms** | 0.72 to 0.91 | 10 s | | 58a11c8 | A |
| replicas' memory a farm, with etcd | 150 KB | **132 KB** | 138, 190; 193 at 10,000 farms | | | 58a11c8 | A |

The rows of 10,000 and 100,000 farms were not measured again after 58a11c8, and cards have grown since.
In A, feeders under 500 farms had a p99 of 2.9 s, against 5.7 s for the largest. A replaced replica took 16 feeders back in
three rounds, and no round was lost.

| workers a replica (D, ea91efa) | 1 | 2 | 4 | 8 |
|---|---|---|---|---|
| turnaround, p99, s | 2.73 | 1.83 | 1.74 | 1.99 |
| farm-rounds a second, derived from the busiest process's CPU | 5,600 | 9,900 | 16,800 | 14,200 |

Start `lowmere part` on each machine, [as described](../../docs/separate-machines.md). REPLICAS is one `--replica HOST:7100` for
each. Faults and network conditions were caused, and CPU and memory sampled, from outside.

    echo '{"seed": 1, "sites": {"late": 0.05, "reconnect": 0.05}}' > faults.json
    lowmere fleet fleet --days 8 FLEET
    lowmere direct fleet --out run --listen 0.0.0.0:7000 --faults faults.json REPLICAS OPTIONS
    python benchmarks/figures.py fleet run faults.json
    lowmere verify run

| | FLEET | replicas | OPTIONS |
|---|---|---|---|
| A | `--sites 100000 --feeders 110 --seed 1` | 5 | `--farm-parts 30 --farms-per-process 417 --workers 8 --rounds 4 --upload-window 10 --grace 10 --patience 4 --beat 1 --longest-round 120` (9 rounds with the destroyed replica) |
| B | `--sites 10000 --seed 2` | 3 | `--farm-parts 6 --farms-per-process 209 --rounds 8 --no-history --upload-window 5 --grace 4 --patience 4 --beat 0.5` (900 farms: 19 to a process) |
| C | `--sites 900 --seed 3` | 3, of 2 cores | `--farm-parts 2 --farms-per-process 10 --rounds 24 --upload-window 3` |
| D | `--sites 20000 --feeders 40 --seed 4` | 3 | `--farm-parts 30 --farms-per-process 84 --workers N --rounds 6 --no-history --upload-window 4 --grace 10 --patience 4 --beat 1` |

## The next bottleneck

One event loop runs each feeder: 5.5 s of CPU a round at 10,000 farms (in the runs of A above), and every handshake after a failover. Most of it is
system calls and TLS. The CPU figures are for rounds that follow each other at once. Heartbeats and beats cost by the
second, so with hourly rounds they are far the largest part.

Every option tried is in the journal: [the ordinary round](../fixes/store/ordinary-round.md),
[failover](../decisions/failover.md) and [scale](scale.md).
