# Random faults on the real cluster

Date: 2027-01-04. Area: store. Test: `tests/farm/test_link.py`.

**Problem.** The cluster tests each ask for a few faults that somebody thought of, on a few dozen farms. A co-op has
900, and faults meet each other by chance. `benchmarks/soak` draws them instead ([docs/faults.md](../../docs/faults.md)).

## Choices

These were settled by argument. The options turned down were not built.

- **Only what must heal.** An episode hits at most a minority, or kills everything and brings all back together,
  a minority with old or empty disks. So any other lost round, and any wait that runs out, is a failure, and nobody
  has to judge whether a stall was allowed. The price: episodes don't overlap, apart from kills in mid-rejoin, and
  the states that need an operator are left to `tests/store`.
- **Shuffled decks, not independent draws**, so that a run of 56 rounds meets nearly every kind.
- **A save is torn by the kernel.** A limit on file size cuts the real `Disk.save` short at a random byte. Writing half
  a file by hand would have passed even if the real save wrote in place.
- **Snapshots by writing 10,000 entries**, not by shrinking etcd's settings, so the members run as deployed.
  Spot check: etcd's own counters showed snapshots sent and received.
- **Many short runs.** A round of 900 farms takes 7 to 8 s with its faults, so 2,000 in a row would take over four
  hours. Forty seeds side by side give the same count, but no run is longer than 64 rounds.

## Measured

900 farms on one feeder, 30 to a process. In each round 5% are late, 5% reconnect, 5% repeat a message and 2% upload
against an old version. Each run had a whole cluster on one virtual machine of 8 cores, mostly shared with a second
run. Even seeds have 3 replicas and odd seeds 5. Seeds 2 to 39 ran as

    benchmarks/soak OUT --seed SEED --replicas 3 --rounds 56 --upload-window 3

and seeds 0 and 1 for 64 rounds with a window of 2 s.

| | seeds 0 to 39, at `6c38c6d` | seeds 2 to 39, at `8d47933` |
|---|---|---|
| rounds on 3 replicas, and on 5 | 1,128 and 1,128 | 1,064 and 1,064 |
| faults: replicas, farms | 1,535 and 578 | 1,449 and 546 |
| runs in which `lowmere verify` found every promise kept | 40 of 40 | 38 of 38 |
| breaches of the cap | 0 | 0 |
| waits that ran out | 0 | 0 |
| rounds lost with every replica down | 92 | 86 |
| other rounds lost | 0 | 0 |
| runs with a traceback in a log | 39 (failure 3) | 21 (failure 4) |

The faults at `6c38c6d`; a farm fault is one event, which hits 9 to 90 farms or one group of keepers:

| kind | count |
|---|---|
| kill, wipe, rollback | 226, 225, 300 |
| of which two replicas back at once | 71 times |
| pause, isolate, mute, deafen | 82, 81, 88, 82 |
| only the worker, only the etcd member | 88, 81 |
| in mid-rejoin: the supervisor, its etcd member, a voter | 68, 72, 70 (all 210 that were asked for) |
| everything killed at once (its old or empty disks are in the first row) | 72 |
| farms crashed, with their disk kept, old, empty, corrupt | 96, 101, 93, 102 (18,234 reboots) |
| farms cut off; a keeper group lost | 93; 93 |

Each of the nine kinds of replica fault struck at each of the five points of a round at least 8 times, and every run
had its log trimmed, so that later rejoins needed a snapshot. The check covered 1.8 million receipts, 2.2 million
draws and 8.1 million dispatches. A round that a replica fault or lost keepers hit took 6.3 s to decide at the median,
and 28 s at worst. The others took 3.3 s and 31 s; they include the first round after everything was killed.
No published round had fewer than 666 updates counted or 659 farms checked. At `8d47933` the fewest checked was 468
(seed 16, round 36), and one hour took 46 s (seed 17, round 39). Both came after a paused owner;
I did not find the cause.

## Failures

1. **The simulator waited for a dead farm.** Seed 0 at `aeb1fe5` stood for 75 s before round 13. Farms that were due
   to crash had just got their link back, so they crashed while saving the outcome that they had missed, before the
   round opened. The director waited for them to connect. Fixed in `6c38c6d`, with a case in
   `tests/cluster/test_random_faults.py`. All runs were stopped, and started again with the same seeds.
2. **Half a change.** Those stopped runs of seeds 2 to 39 were at `5ffc150`, where the owner called a method that
   only the next commit added, and every rejection dropped its connection. Rounds were still published, so the
   figures showed nothing. The soak now also fails on a traceback in any log.
3. **A farm's watcher outlived its connection**, 129 times in 39 runs. When a ping failed just as the connection
   broke, `asyncio.wait_for` swallowed the watcher's cancellation, and it raised a moment later. No promise was
   touched. Fixed in `285ab4e`; `tests/farm/test_link.py` fails without the fix. The second column is seeds 2 to 39
   again, and it did not recur; seeds 0 and 1 were not run again.
4. **Ports in the ephemeral range.** In the second column, restarted workers found their port in use, and tried again
   every 2 s while the other replicas ran the rounds. On those machines outgoing connections start at port 16,384, and
   the simulator chose ports up to 20,000; every port that failed was between the two. Fixed in `add6a37`, with
   `tests/sim/test_ports.py`. I don't know why the first column never met it; its machines' range was not noted.
   A real replica needs its ports outside that range too. Seeds 25, 27 and 35, which had met it, ran again at
   `add6a37`, each alone on a machine, with no traceback. They were stopped after 50 to 53 of their 56 rounds for lack
   of time, and so were not verified. The other 18 were not run again.

## Not covered

- Cuts are between replicas only, and hold back bytes above TCP. A farm is either linked or not.
- A crashed farm's process lives on, and nothing here loses unsynced writes.
- No liars and no temporary caps, and only one feeder.

## An independent check after the speed work

At `8f2065c`, seeds 16 (3 replicas) and 17 (5) ran once more as above, at 900 farms. They ran side by side on one
32-core machine that had other work too (load average 11 to 91). `7baef23` came later, and was not checked.

| | seed 16 | seed 17 |
|---|---|---|
| faults | 51 | 45 |
| rounds published, of 56; the other two had every replica down | 54 | 54 |
| promises broken, breaches, waits that ran out, tracebacks | 0 | 0 |
| receipts; draws; farm reboots | 45,944; 58,384; 369 | 45,446; 59,388; 351 |
| fewest updates counted, and farms checked, in a published round | 709, 761 | 734, 810 |
| longest round to decide; longest hour | 8.5 s; 15 s | 10.0 s; 13 s |
| the round that was slow | 36: 864 checked (was 468) | 39: 6 s (was 46 s) |
| turnaround, p50 and p99 | 0.44 s, 5.7 s | 0.36 s, 5.6 s |

The slow rounds did not recur. That is one run of each, so it supports [their explanation](../decisions/failover.md) without proving it.
`python -m tests.schedules` failed none of 10,000, with 62,573 rounds and 26,530 takeovers.

**An outside scorer fails both runs**, with "a farm ran an older version". All 80 such steps back came in a round that
gave farms an old disk, and every dispatch on an older version was in fallback. That is the edge of P4 in
[the guarantees](../../docs/guarantees.md). In seed 16 it also says "a farm saved an older version", of one row. That farm lost its
disk in round 44 and got an old one in round 45, and the simulator logged the version that it booted with as an adoption.

**The farm's two slots (`ecacced`)** were reviewed too. These are the findings at `8f2065c`.

- A torn save is as strict as before: it tore 200 of 400 saves, against 198. A disk with only one slot came back empty
  in 199 of 400.
- **A corrupt disk is a weaker fault than before.** It used to destroy the last acknowledged save in 400 trials of 400,
  and now does in 305. In the two runs, 102 of 369 corrupt disks still held it. The bit is often flipped in the save
  that the crash interrupted, which nobody had acknowledged.
- `lowmere verify` only notes a disk that has gone back, whatever the fault was. Counted apart from it, all 54 crashes
  with the disk kept left the acknowledged save or a newer one.
- In a model of the page cache, with crashes and with power cuts that keep any subset of the unsynced sectors, none of
  500 histories lost an acknowledged save. **With failed syncs as well, 97 of 500 did**, at fault rates far above real ones.
  A slot whose sync failed still reads as the newest, so the next save overwrites the only durable one.
- A file that can't be read now fails every save. Before, the next save replaced it.
