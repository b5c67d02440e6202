# Failover within five seconds

Date: 2027-01-04. Area: store. Test: `tests/farm/test_link.py`.

**Problem.** At 900 farms, a round whose owner was killed or paused turned around in 6 to 8 s. The target is 5 s.

`benchmarks/failover` gives one round to each case: kill or pause, owner or etcd's leader, in four phases, with 5% of
farms late and 5% reconnecting. The upload window is 1 s. Turnaround is that of the round's slowest farm. The
32-core machine was busy with other work throughout (load average 27 to 64), so the runs are noisy. Timelines come
from temporary log lines in the owner.

## Where the time went

At `aae3c0b` the takeover came 2.0 to 2.8 s after the fault, and then 850 farms took 3.1 to 4.7 s to join. I expected the
five beats to matter most. It was the handshakes.

## Steps

Owner faults only; turnaround in seconds.

| | kill | pause |
|---|---|---|
| `aae3c0b` | 6.1, 7.1 | 7.4, 7.9 |
| 1 to 5 (`7fab413`, with the bug below) | 2.4, 4.2 | 3.5, 3.8, 3.8, 4.3, 5.2, 6.6 |
| the bug fixed (`2fffa1a`) | 2.3, 2.7, 2.9 | 3.6, 3.9, 5.0; under a profiler 4.2, 5.5, 8.4 |
| 6 | not run | 2.6, 3.2, 3.3, 3.3, 3.5, 3.5 |
| 6 and 7 (`714d9f8`), eight rounds each | 1.9 to 3.6 | 2.5 to 3.8 |

Steps 1 to 5 went in together, so only the first has a figure of its own.

1. **The key exchange is P-256.** This machine's OpenSSL prefers P-384. In memory, the server's side of a handshake
   took 2.2 ms with P-384, 0.63 ms with P-256 and 0.56 ms with X25519. P-256 is as strong as our certificates, and Python
   can name it on any OpenSSL. A machine that already prefers X25519 gains nothing. The price: we also pass up the
   post-quantum exchanges of newer OpenSSLs.
2. **The door is paced by our own load.** It waited up to 20 ms for the slowest of 8 handshakes, which holds any
   real network to 400 farms a second. It now lets in the next 8 as soon as the event loop has a lull.
3. **Farms and workers agree on the standby.** A farm kept the standby of its `Welcome`. When a third replica had come
   back since, that one took the feeder, and every farm shook hands twice. The owner's beat now names the standby,
   the others honour it, and farms hear of a change once it is stored.
4. **Two missed beats are enough if most of the farms are waiting at the standby.** Otherwise it is still five. Either
   sign alone is too weak: beats are late on a busy machine, and farms may lie. The first version claimed the feeder
   in the old owner's name, which took it back on waking (the 6.6 s). The fence held; `test_takeover.py` found it.
5. **Waits depend on what the farm knows.** An address that a replica named gets 8 patiences, and a guess gets 2.
   A redirect is followed at once. A farm is sent back to the owner that it lost only after a newer beat from it.
6. **A farm shakes hands with the standby while its ping is unanswered**, from a quarter of a patience on, and says
   nothing there until it leaves. That hides up to 0.75 s of handshakes, and costs nothing while pings are answered.
7. **An owner gets 2 patiences to answer a `Hello`.** In the 8.4 s round, two farms came about 8 s late: most likely
   the owner paused between their handshake and its `Welcome`.

## Result

At `714d9f8`, each case twice (seeds 2, 3, 5 and 6). All 32 rounds were published, and every farm that the faults left
alone was counted and checked. The longest round took 5.0 s from its start to its decision.

| turnaround, s | collect | merge | check | publish |
|---|---|---|---|---|
| kill the owner | 1.92, 2.62 | 2.31, 3.46 | 2.80, 2.58 | 3.58, 2.06 |
| pause the owner | 3.74, 3.21 | 3.82, 2.49 | 3.41, 3.17 | 3.84, 3.41 |
| kill etcd's leader | 0.44, 1.98 | 3.14, 2.43 | 2.54, 2.13 | 2.69, 2.26 |
| pause etcd's leader | 0.45, 0.37 | **4.25**, 2.78 | 3.19, 3.40 | 2.97, 0.51 |

The leader is often the owner too. With 120 farms on 2 cores, 16 faults caused 12 takeovers, one for each that hit the
owner, and none was false. Two soaks of 90 farms and 40 rounds (seeds 16 and 17) kept every promise. The first round after
every replica was killed took 6.7 and 7.6 s there; that was not measured again at 900 farms.

## The slow rounds of the soak

[random-faults.md](../measurements/random-faults.md) left two slow rounds after a paused owner unexplained. A farm doubled its wait after
every timeout, and a replica with no quorum, or with a stale view, sent it on to the paused one again. In virtual time
the old link spent 4, 8, 17, 33 and 65 s on successive tries there; `tests/farm/test_link.py` now holds each to 4 s.
That fits both rounds, but I did not run those two soaks again at 900 farms, so it is not proved.

## Not built

These were argued, not measured.

- **A standing connection to the standby** would remove the handshakes, but doubles the connections in every round.
- **Leaving sooner than two patiences.** A farm that leaves a live owner costs two handshakes, just when it is busy.
- **Closing the uploads without the last quarter of a grace** (0.5 s). A late farm says nothing, so the wait would stay.

## What is left

A joining farm costs the new owner about 1.9 ms, a little over a third of it in TLS, all on one core. A farm that dies
with the owner holds the round for a grace, as it would in any round. A farm that has just booted uses the patience in
its own configuration until it is welcomed.
