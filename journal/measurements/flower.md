# Flower beside Lowmere, and what a farm and a fleet cost

Date: 2027-01-04. Area: store.

All on one machine of 32 cores, which other work shared. Figures that it disturbed are kept.

## Making the peer as fast as we could

A comparison with a badly run peer says nothing. An earlier probe had Flower 1.42 at 0.70 s a round with 900
clients, and our first harness took 1.2 s, so we looked for what we had done to it. The mode is the old
`grpc-bidi` transport, which pushes down a stream; we did not time the SuperLink, which polls. The server is on
one core, and the clients are threads in 31 processes on the others.

| server threads | scheduling | seconds a round |
|---|---|---|
| 1 | default | five rounds did not finish in 25 s |
| 4 | default | 1.66 to 3.87 |
| 16 | default | 0.83 to 2.25, in three runs |
| 36 (Flower's default here) | default | 0.89 to 1.58, in three runs |
| 900 | default | 0.99 to 1.42, in two runs |
| 36 | interpreter switches every 0.1 s | 0.85 to 0.87 |
| 36 | that, and `SCHED_BATCH` | 0.73 to 0.74 |
| **16** | that, and `SCHED_BATCH` | **0.67 to 0.72** |

The guess that the pool's size mattered most was wrong: the server is bound by its core, and its 900 stream
threads were interrupting each other. The third round was always the slowest (1.5 to 3.9 s). That stopped when
we froze the collector before forking the clients, so it was our harness's doing; it is now off on both ends.
A pinned server can't move away from other work: on a busy machine the final harness took 0.68 to 1.65 s. So the
benchmark also prints Flower's fastest round.

SecAgg+ is Flower's own workflow and client mod, over pipes, and the result is compared with the true mean. With
2,688 values it took 58.3 s with 21 shares (an earlier probe: 67 s) and 19.9 s with 11. With 672 values, which
is nearer our own sum, it took 20.3 s with 11. Over 90% is in the server. The benchmark uses 11, which favours
Flower.

## Side by side

`benchmarks/flower`: 900 farms, 24 rounds, an upload window of 1 s. All rounds published, with 95% of farms
counted (5% are late) and all checked. The command prints what each side does and doesn't do.

| seconds | Flower p50 | p99 | fastest | Lowmere p50 | p99 | opening to decision | SecAgg+ |
|---|---|---|---|---|---|---|---|
| seed 0, just before 58a11c8 | 0.663 | 0.807 | 0.625 | 0.323 | 0.648 | 1.27 | 20.3 |
| seed 1, 58a11c8 | 0.773 | 0.898 | 0.714 | 0.280 | 0.660 | 1.23 | not run |

Turnaround leaves out training and the upload window, while Flower's round has its upload but no training. From
opening to decision our round is the longer one, since it waits a whole second for the farms that are late.

## One farm

`benchmarks/farm` runs real `lowmere farm` processes on a feeder of 900, with one replica.

| resident MB | warm cache | empty cache |
|---|---|---|
| at first (30 farms) | 195 | 251, for good; and 4.9 s of compiling, which cost it its first round |
| `malloc_trim` after compiling (the planner alone) | 178 → 175 | 236 → 235 |
| compile in a child process (30 farms) | 194 to 196 | 194 |
| and `exec` a program without typer and pydantic (900 farms) | **183 to 186** | **185**; 230 with the child, while it compiles |

The last costs a second or two at every start. 71 MB of what is left is LLVM's library, which numba maps even
when all is cached. `warm_up` had also missed the plan under a congestion price, which would have been compiled
in the middle of a check.

A round takes 0.011 s of CPU, and 2.9 KB up and 10.3 KB down. Two things are over their targets, and are left:

- Each of the nine keepers receives 162 KB a round, which grows with the feeder: 15 KB at 30 farms.
- An idle hour takes 0.7 to 0.9 s of CPU (10 s, scaled up). The link looks for silence four times a patience,
  and an empty loop that wakes as often took 0.68 s. Sleeping longer would change how soon a paused owner is
  noticed, to save 0.02% of a core.

## Cost against fleet size

`benchmarks/cost 100 300 900 3000` at 58a11c8, three rounds each, twice. [The plot](../../docs/images/cost.png) is
of the second run. Memory is the workers' resident size, less that with 12 farms; the first run did not get as
far as printing it.

| farms | upload window, s | to the decision, s | p99, s | CPU per farm, ms | memory per farm, KB |
|---|---|---|---|---|---|
| 100 | 1 | 1.07, 1.07 | 0.30, 0.30 | 4.05, 4.50 | 54 |
| 300 | 1 | 1.13, 1.13 | 0.57, 0.31 | 2.05, 1.97 | 78 |
| 900 | 1 | 1.20, 1.33 | 0.69, 0.68 | 1.04, 1.03 | 93 |
| 3,000 | 3.1 | 3.80, 3.76 | 1.47, 1.39 | 0.99, 0.92 | 99 |

CPU is about twice its target of 0.5 ms. A third is etcd's, which takes 0.3 s a round even with 12 farms.

**10,000 farms on one feeder failed** (ten to a process, one worker on each replica, one try). With no fault
injected, the feeder changed owner seven times in 190 s, about every 30 s, and only round 1 was decided before we
stopped the run. The owner was at 100% of a core and logged that etcd did not answer within 0.5 s. Our guess,
not tested: handshakes starve its beats, and each takeover brings 10,000 more.

Later: with a beat that grows with the largest feeder (7baef23), the same run of 10,000 farms published all three rounds, with a
p99 of 4.95 s.
