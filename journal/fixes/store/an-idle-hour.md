# What an idle hour costs, and what meeting its target would take

Date: 2027-01-09. Area: store.

The target is 0.3 of 0.4.1's CPU and 0.1 of its writes. This follows [fewer wake-ups](../../decisions/fewer-wake-ups.md#an-idle-hour).
Six clusters of three ran `benchmarks/waits idle` side by side on two cores, for the same minute, once.

| CPU-s an hour | etcd | supervisors | the rest | all | of 0.4.1 | GB written | kept |
|---|---|---|---|---|---|---|---|
| 0.4.1 | 574 | 152 | 157 | 883 | 1 | 10.45 | |
| before | 310 | 108 | 197 | 615 | 0.70 | 0.61 | |
| **logins follow a watch, and a comparison of copies reads no revision twice** | 280 | 105 | 174 | 559 | 0.63 | 0.54 | yes |
| that, with supervisors on uvloop | 274 | 96 | 173 | 544 | 0.62 | 0.62 | no |
| that, on asyncio, with the supervisor's looks and the witness check ten times as seldom | 191 | 29 | 164 | 384 | 0.43 | 0.43 | no |
| the last, with workers' heartbeats every 2 s, not 0.5 | 144 | 31 | 83 | 258 | 0.29 | 0.27 | no |

The two kept changes were measured only together. By count, the first saves 5.7 requests a second and the second up to 1.5. Neither changes a write, so 0.54 to 0.62 GB is the noise.
0.4.1 has written 1.3, 4.6 and 10.5 GB in three samples, so the ratio of writes says little. We don't claim that target.

## The floor

Raft alone took 112 CPU-s when everything else was frozen. Each write is a synced page of 4 KB on three disks, so each write a second costs 0.044 GB an hour. Six heartbeats and one record of the draw are 0.31 GB.

## Why the target stays missed

Only the last row meets it. There a silent owner is replaced after 10 s, not 2.5, a lost quorum is reported after 5 s, and a damaged copy is compared after 20.
Those are paid in every failure, to save a twelfth of one core across three machines. uvloop's gain is within the noise of one run, and the supervisor's fault tests have only run on asyncio.

Not tried: heartbeats over the relays' links, which already beat, with a write only when something changes. It could keep the speed of a takeover. But a stored heartbeat also proves that its worker can write, and that proof would need a replacement.
