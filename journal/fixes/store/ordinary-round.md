# The ordinary round

Date: 2027-01-04. Area: store.

**Problem.** At the baseline, 900 farms turned around in 0.43 s at the median and 0.99 s at p99, and cost 1.28 ms of
coordinator CPU each, against targets of about 0.7 s and 0.5 ms.

## Where the time went

A timeline showed 0.2 s from the deadline to the decision, and 0.15 to 0.2 s more until farms had saved. Rounds in which
the keepers changed took 0.17 s longer, and being one in 24, they were the p99.

A profile of the owner, by share of samples: writing to sockets 30%, TLS handshakes for the 5% that reconnect 19%, the
event loop and its reads 13%, encrypting and decrypting 9%. No line of aiohttp's had more than 2%.

**A wrong guess.** I expected the WebSocket library to be the cost, and had planned to swap in picows. The profile put
most of it in system calls and TLS, so I didn't build that.

**Another.** I took the CPU figure for a cost per farm. With 20 farms, a round still cost 682 ms. Most is a standing cost of
heartbeats, beats and polls, so the figure per farm depends on how many farms share it and how fast rounds follow each other.

| 20 farms, ms of CPU in a round with a 1.4 s window, one run each | all | etcd |
|---|---|---|
| as it was | 682 | 518 |
| etcd on 2 threads | 642 | 471 |
| etcd on 1 thread | 508 | 342 |
| and the supervisor polling each second, not each quarter | 413 | 291 |
| and `GOGC=400` | 420 | 298 |

Kept: one thread for each worker, polls each half second (a dead member is noticed by them), and updates batched for 0.25 s.

## Keepers meet early

A new keeper verifies a card and agrees a key for every farm: 0.13 s at 900 farms, 2.2 s at 10,000. The owner now draws
the likely keepers when the round opens, and sends `Meet`, so that this is done while updates come in. Not built: rotating one
member of a group at a time, which would not help a first round.

## Saving in place

900 processes saving 5 KB at once on one busy disk, time until 99% were done, three tries:

| | seconds |
|---|---|
| write, sync, rename, sync the folder | 0.27, 0.39, 0.34 |
| overwrite one of two slots, sync its data | 0.06, 0.05, 0.04 |

The slots won (ecacced removed the rename). The price: damage to the newer slot gives an old disk, not an empty one. Real farms
don't share a disk, so this gain is mostly the simulation's.

## Measured

`benchmarks/round 900`, old and new alternately on otherwise idle machines of 32 cores, a new fleet for every run.

| commits | rounds | p50, s | p99, s | CPU a farm, ms |
|---|---|---|---|---|
| a368ab7, the baseline | 16 | 0.43, 0.44, 0.42 | 0.99, 0.88, 1.06 | 1.32, 1.28, 1.26 |
| 060442a: etcd's threads, `Meet` to keepers | | 0.54, 0.45, 0.49 | 0.76, 0.77, 0.76 | 1.26, 1.04, 1.14 |
| 060442a | 16 | 0.45, 0.46, 0.41 | 0.80, 0.76, 0.80 | 1.13, 1.04, 0.96 |
| ecacced: slots, cheaper handshakes | | 0.24, 0.24, 0.24 | 0.73, 0.75, 0.71 | 0.83, 0.84, 0.83 |
| a368ab7 | 24 | 0.60, 0.53, 0.51 | 1.00, 1.08, 1.01 | 1.50, 1.35, 1.32 |
| 58a11c8: `Meet` to every farm | | 0.43, 0.37, 0.30 | 0.82, 0.59, 0.80 | 1.04, 0.96, 0.84 |

The median got worse at 060442a. Since the baseline, farms also record their history for `lowmere verify`, which is the likely
cause. In the last pair the host was short of CPU, so both are slow, and it doesn't show whether `Meet` to every farm helps.

In a run on a busy machine just before that change, every round but the first had reached all farms within 0.39 s. The first took 0.77 s: it is
where each forked farm first runs the check's code and creates its file. In a short run, that round is the p99.

## What the slots broke

An independent review found two faults in ecacced. After a failed sync, the failed slot still read as the newest, so the next
save overwrote the only safe one; a failed slot is now marked invalid. And I had weakened the simulator's corrupt disk while adapting it:
the acknowledged save survived 102 of 369 corruptions. It now spoils every slot.

A second review found the first fix incomplete: a model of a failing disk still lost 18 saves in 500 histories, down from 97. The sync
that precedes a first save could fail too, so the newest slot is now written again before it: 0 of 500. I had also made an unreadable file give
way to a new one, which could lose a save to one passing read error. That is undone: such a farm saves nothing, and falls back.
