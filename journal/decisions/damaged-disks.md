# Damaged disks, and recovery with frozen replicas

Date: 2027-01-04. Area: store.

Times are from one machine shared with other work (load average 20 to 50 on 32 cores), with etcd 3.5.30.

## Damaged disks

**Problem.** An independent check flipped one bit in the term of a log's last entry. That log then ranked highest, the two
sound replicas waited for it, and `recover` chose it. Trying other places showed two more faults. A flipped bit in etcd's database
was served as the truth, since bbolt has no checksums on data. One in `owner.json` could raise the era, and so outrank every log.

**Decision.** A stopped member's files are all checked. If any fails, the replica reports no log, so [the gate](start-gate.md)
and `recover` treat it as an empty disk, and need no new argument for safety. The files go to `damaged-N`.

| file | check | turned down |
|---|---|---|
| log | every record's CRC-32C, through all the files; lengths and types, which it leaves out, against the data | only the tail: etcd reads every file, and fails on any |
| snapshot | its CRC-32C | |
| database | the tree's layout, and a CRC-32 that the client puts after each value | etcd's own comparison of hashes between members: it needs them running, and of two it can't say which is wrong. Not tried |
| `owner.json` | a CRC-32 | |

**A torn write is not damage**, or a power cut could disqualify every replica at once. The log's file starts as zeros, and a cut
leaves any sectors of the last write that way. So a bad record is torn only if it runs into zeros, is not whole at another length,
and has no later write after it. Damage that passes for a torn write makes the log shorter, and the gate already allows for old disks.
My first rule called a record damaged if only its length was unwritten, at the very end of a sector. The test of every alignment found that.

One random bit at a time, among the bytes in use on a real member's disk:

| file | flips | found | nothing that is read changed | unseen, and changed |
|---|---|---|---|---|
| log | 1,500 | 1,392 | 108 | 0 |
| snapshot | 500 | 500 | 0 | 0 |
| `owner.json` | 300 | 274 | 24 | 2 read as a later format, which the replica refuses to start with |
| database | 4,000 | 3,120 | 483 | 384 in etcd's own bookkeeping, with the same keys, values and revisions; 12 in the newer meta page, which is now checked; **1 changed what is stored** |

On three real replicas under a writing load, all killed and one bit flipped each time: 54 restarts, all by themselves in 1.6 to 3.7 s,
with no confirmed write lost and no sound disk called damaged. One more run was void: it loaded the earlier client, which wrote no checksums.

**Cost.** With five full log files (318 MB, 500-byte entries) the check takes 3.8 s of CPU, once for each stop of etcd. Reading only the tail
unchecked took 0.2 s. The check of a large database has not been timed.

**Still open** at the time; [a later entry](../fixes/store/damage-on-a-running-replica.md) takes up the first two.
- A deletion is stored as a bare key until the next compaction, so a flip that turns it into another key in use is unseen. That is
  my reading of the one above. The index of the last entry applied has no checksum either; it is only held to the end of the log.
- A running member's database is not checked. A bad value fails its reads, and a learner that copies from it gets the same value.
- A member whose files pass, whose etcd fails, and whose log is the most advanced still waits for the operator. `recover` refuses
  too, and says how to go on: passing it over could lose confirmed writes that a repair would keep.

## Recovery with frozen replicas

Five replicas, two under SIGSTOP, and one or two of the rest empty; four runs each.

| | seconds until a quorum |
|---|---|
| before | 122, 122, 122; **one traceback** after 69, with no quorum |
| after | 21, 21, 21, 22 |

- **The time.** An empty etcd member asks every other member several questions, and waits 10 s each time for one that is frozen. Now
  the seats of silent replicas get a loopback address that refuses connections. When such a replica returns, it gives up that seat
  and joins as a learner, as it did before.
- **The traceback.** Followers start one at a time, and the last one's 60 s halt ran out while it waited. Halts are now renewed before
  each step, and an interruption ends in a sentence.

The 18 s that remain are etcd's: an empty member asks each running one whether a downgrade is under way, and without a quorum
the answer takes 6 s. I first guessed that the source was still waiting on the frozen ones; its log showed otherwise.

The existing test of four empty replicas then failed once. A follower had asked for the members while another was replaying the log.
Once a majority has started, `recover` now waits for all of them to vote before it starts the next, or returns.
