# History leaves the store

Date: 2027-01-10. Area: store. Test: `tests/store/test_history.py`, `tests/deployment/test_history.py`.

**Problem.** By a review's figures, audit entries would fill etcd's 8 GiB in five months at 1,000 feeders, and 10,000 limits' draws in six.

## Choices

Old keys become *segments*: files that never change, named by their content, with one empty key each in the store.

| question | chosen | turned down, by argument |
|---|---|---|
| where history lives | each replica's disk, and a folder beside its copy | in the copy's own file: each fold would rewrite years, and a co-op with no copy would have none |
| proof that it is held | each replica cuts the same segment from the store, saves it, and notes that. A majority's notes allow the swap | pushing files: a port that writes. Every replica's note: one dead replica would fill the store |
| mending | any replica's supervisor serves its files, and the hash is checked | through etcd: hundreds of GB through raft |
| one segment | one feeder's run with no gap, so its key alone says which rounds it has | many feeders: fewer files, but each read would need the whole index |
| comparing with a backup | open the segments in which the two may differ | trusting a segment's range: a change that was lost long ago would pass as present |
| deleting a file | only evidence and draws, once unindexed **and** older than they are kept, and never during a restore | whatever the index lacks: an old index would destroy the rest |
| the working log | always the two rounds that an owner loads | a new default for `log_rounds`, which stored settings would override |

Digests are first packed by 24, not 360, or 10,000 feeders would have five million keys of them.

## Measured

100 feeders of 100 farms were put in a real etcd as they would stand after ten years, with two caps each and a new limit every 5 minutes. Every series was at its fullest. Heads, logs, rosters and evidence came from a real run; claims, draws and audit entries were made up at their real sizes.

| for a feeder | keys | KB of etcd's database |
|---|---|---|
| roster, register, claims, head, votes and two rounds' log | 132 | 231 |
| the latest history | 157 | 278 |
| the index | 208 | 39 |
| **times 10,000** | 5 million | **5.5 GB, of 8.6** |

That is a product, and not a run at that size. It leaves out the last 30 s of overwritten values. Each API process also holds the lasting values, for its copy.

On disk a feeder needs 1.9 MB of evidence and 1.3 MB of draws. Each year adds 0.34 MB of digests and 4.5 MB of audit entries. So 10,000 need 520 GB after ten years, of which 450 are the network operator's limits.

A month of 110 feeders of 910 farms moved as 3,708 segments in six minutes, on three cores of a machine with a load of 100, while rounds went on. A copy is 560 MB with that month in it, and 64 MB without.
The last 50 of 300,000 entries that are still in the store take 0.01 s.

## Left undone

- A backup is whole each time, so it grows to those 520 GB.
- `lowmere simulate` moves no history, so `verify` never reads a segment.
