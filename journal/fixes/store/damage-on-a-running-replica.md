# Damage on a running replica

Date: 2027-01-05. Area: store. Test: `tests/store/test_running_damage.py`.

## A rolling restart copied it to every replica

**How it showed.** One bit was flipped in a value in the leader's database. After the documented upgrade, that value failed its
checksum on all three replicas, and after a power cut none had a usable disk.
Found by an independent review of 2ad6c1b.

**Cause.** A restarted member gives up its disk and is sent the leader's database. Nothing checked that while it ran, or the copy.

**Fix** (`etcd/copies.py`, `etcd/upkeep.py`).
- A learner is promoted only if its hash equals that of every voter that answers and is not known to be damaged. Otherwise it waits,
  or sets its copy aside and starts again. If there is only one such voter, that one's database is checked first. Voters that differ
  and pass their checks are [another matter](two-voters-that-differ.md).
- Every voter's supervisor compares all the members' hashes regularly (see the cost). If they differ, each checks a snapshot of its own
  database as it would a stopped one. That settles it even between two.
- A member found damaged is marked so on its disk, and stops. If the others need it for their quorum, as in another's rejoin, it is
  first restarted with its client port closed, and passes on the lead. Only its log is then used, and etcd checks that as it starts.

## A flipped revision made one replica diverge

**How it showed.** With one bit flipped in the revision of the key of the logins, `operators remove` was confirmed, and applied either
by the damaged replica alone or by all but it. All three said that they voted.
Found by an independent review of 2ad6c1b.

**Cause.** Each member judges a transaction's conditions by its own database, and the client's checksum can't cover a revision.

**Fix.**
- Every 2 s each supervisor asks all the members for their revisions, twice. One that has diverged counts another number, and the
  hashes are then compared at once. A member that has diverged may pass its own check, once the damaged record is compacted. So it also
  counts as damaged when most replicas agree on another hash, and have checked their own databases since. That covers the two flips
  that no file's check sees, too: a deletion's key, and the index of the last entry applied. Those two were not tried.
- An audited change (all that an operator or an enrolling farm is told is stored) is sent only once a second voter has judged its
  conditions alike. So one that only a damaged member would apply is not sent. A round's outcome already needs a majority's
  signatures, each from the signer's own member.

A damaged member could still miss a write, and give the older value until the next comparison.
[That was fixed later](a-second-voter-for-each-read.md).

**Tests.** `tests/store/test_running_damage.py`.

**Cost.** Three more reads for each audited change, one of them on another replica's client port, which must be reachable.
A rejoin takes one comparison longer. No format changed; a supervisor's status has one more field.

A member applies no write while it hashes: 0.04 to 0.2 s at 48 MiB, and 0.33 to 0.77 s at 300 MiB (five runs each, on a busy machine).
So each supervisor asks for hashes only once in as many seconds as the store has megabytes, and at most every 2 s. Damage that has changed
no transaction may lie that long, but is not copied. A store of a gigabyte will stall for a second or more three times in 17 minutes,
which may move a feeder to another owner. Under writes so dense that one always falls between two counts, a divergence too waits for the hashes.

In 20 random kills and pauses of three replicas, under puts, deletions and a compaction each second, no sound copy was called damaged.
