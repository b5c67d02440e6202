# The final check on separate machines

Date: 2027-01-04. Area: store.

An independent check on seven separate machines: three replicas of 2 cores, three machines of 8 cores for 900 farms,
and a director. They were virtual, with a tunnelled network, and their processors may differ by a factor of 2.
A power cut drops all that was not synced; a file left unsynced on purpose was gone after one. In every run 5% of
farms were late and 5% reconnected. No run was repeated on the same commit.

## The promises, and what judged them

| promise | judged by |
|---|---|
| P1 to P6, and no breach | `lowmere verify`, and an outside scorer |
| A confirmed change is stored once, and survives. "Nothing was changed" is true | every request and answer, against the record of changes at the end |
| A replica catches up before it answers; a removed token is worthless | reads of logins and rounds from each replica, against what had been confirmed or read before |
| No version after a confirmed pause | the times of decisions and of farms' saves |
| Going back gives the next version the earlier parameters | the rounds' evidence |
| Sent to their shares, connected farms fall back within seconds | every dispatch from 3 s after the order until `resume` |
| A backup holds all that was confirmed before it | every backup, unpacked |
| A farm's keys, imported readings and version survive; it boots into fallback | nine farms on the wall clock, below |
| A replica whose clock is outvoted leaves caps, farms and backups to the others | the same co-op, with a wrong clock |

## Runs

| run | commit | rounds (published) | faults | `verify` | token changes, orders, backups confirmed |
|---|---|---|---|---|---|
| 1 | 7dd7330 | 100 (64) | 15, planned | all kept | 748, 29, 26 |
| 2 | 7dd7330 | 70 (47), one missed | 21, random | all kept | 682, 21, 17 |
| 3 | 7dd7330 | 24 (24) | slow network; owner struck 4 times | all kept | |
| 4 | 832e7a4 | 108 (74) | as run 1 | all kept | 1,017, 29, 24 |
| 5 | 832e7a4 | 95 (68) | as run 2; then a clock an hour fast and ten minutes slow, and power lost everywhere | **exit 1, on P2**: see below | 844, 24, 19 |
| 6 | 832e7a4 | 24 (24) | slow network | all kept | |
| 7 | 832e7a4 | 24 (24) | as run 3 | all kept | |

The outside scorer found no fault and no breach in any run; the highest peak was 98.6% of the cap. No confirmed change
was lost, no read was stale, and no version was published in a pause. Of the 61 refusals in runs 4 and 5, 49 were for
a pause or a going back, and 12 had no sum. `verify` read 209,516 receipts at 832e7a4.

- **Planned.** Power: each replica, all replicas, 300 farms, everything. Cuts: each replica from its peers, one way
  twice, and all farms from all replicas for 22 s. Two replicas paused in turn. One replica's machine replaced by an empty
  one. In run 4, six of the ten power cuts, cuts and pauses of a single replica hit the owner.
- **Random**, a few seconds apart, so that some met a rejoin. Power: one replica 6 times, all replicas 3 times, 300 farms
  once. Cuts: a replica from its peers 7 times, and one way towards the farms 3 times. One pause.

## Speed

Command C of [performance](../../docs/performance.md): a round trip of 100 ms, and 1% loss each way, between farms and
replicas. The owner was killed, paused, killed and paused, whole, for 18 s each.

| run | commit | case | target | turnaround | rounds took | served, worst round |
|---|---|---|---|---|---|---|
| 6 | 832e7a4 | no faults | p99 5 s | p50 1.17 s, **p99 2.96 s**, worst 3.54 s | 3.9 to 5.9 s | 100% |
| 7 | 832e7a4 | owner struck | 15 s | worst farm 4.76, 5.25, 5.52, **6.37 s** | 7.1 to 8.8 s | 99.88% |
| 3 | 7dd7330 | owner struck | 15 s | worst farm 2.92, 5.39, 3.81, 6.16 s | 5.5 to 8.5 s | 100% |

## On the wall clock

Nine farms with the trace driver, and three replicas, with rounds of 10 s. They shared the machines and the faults of
runs 1, 2, 4 and 5. Power was also cut just after joining and just after importing. The keys survived on both commits.
At 832e7a4, 1,562 looks at the farms never showed an older or unpublished version. Cut off, and then without power,
all nine came back in fallback with the version that they had held. A replica ten minutes slow answered 421 after 5.1 s,
and a cap, a backup and a change of share went through the next. Two earlier tries gave up on that answer at 5 s.

## Found

- **A confirmed import was lost** (7dd7330, P6). On all three machines, the last import before the cut was gone.
  Fixed in 7584589; at 832e7a4 nine of nine survived.
- **A change in flight to a replica that lost power waited 120 s** (7dd7330). Now 40 s, which no run met. From the
  code, a backup may wait 600 s.
- **Open: an order is dated by the clock of the replica that took it**, even if that clock is outvoted. So the record of
  changes has it at the wrong time. In run 5 a going back in round 79 was dated ten minutes early, and filed under round 1.
  `verify` then reported "round 79: other weights or parameters". The cluster had done right: version 79 has the
  parameters of version 74, as ordered. With that one number corrected in a copy, `verify` found every promise kept.
- In run 1 the check of `to-share` flagged 3,600 dispatches. That order came 1 s after all farms had been cut off,
  and [such farms can't be told](../../docs/operating.md#what-each-order-promises). The check was left as it was.
- Time only: after a cut healed, a replica took up to 21 s to vote again, so the next fault sometimes took the quorum.
  After power was lost everywhere, all farms had an outcome 34 s (run 1) and 25 s (run 4) after the cut.

## Not checked

Five replicas, several feeders or workers; `restore` and `recover`; full or slow disks; a farm's wrong clock; a farm's
machine replaced; revoking a farm; caps and tariffs at 900 farms; real meters, systemd and hourly rounds.
A replica's machine was replaced only once on each commit. The scripts of this check are not in the repository.
