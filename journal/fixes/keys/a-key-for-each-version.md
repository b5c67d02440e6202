# etcd's memory grew by a key for each version

Date: 2027-01-05. Area: keys. Test: `tests/store/test_growth.py`.

**How it showed.** With [a year's digests of 110 feeders](../../measurements/long-life.md), etcd held up to 0.8 GiB more.
It was already on record when an independent review of 2ad6c1b listed it as a bug.

**Cause.** Each digest is kept for ever, under a key of its own, and etcd indexes every key in memory.

**Fix** (`store/versions.py`). Every ten minutes each replica's API process looks for feeders with 720 such keys, and replaces the oldest 360 by one, in one
transaction. Rounds write as before. An older store is packed in the same way, and so is what an older backup brings back.

A pack is named by its content and never changed, so a restore still only adds keys. Packs sort after a feeder's versions and inside their range, so a backup that
is read a page at a time finds each digest in one place or the other.

**Measured,** once, on one replica with ten feeders' year (87,600 digests), as etcd's anonymous memory after a compaction and a restart:
8 MiB when empty, 36 MiB before packing and 15 MiB after, with 5,030 keys left. Of those, 23 a feeder come each year; the rest are the latest versions.

**Test.** `tests/store/test_growth.py`. Its first test compared the names of keys, and was expected to fail; it now counts what a store holds, over two years.

**Cost.** A new kind of key in stores and backups; older ones are read as before. A replica that has yet to be upgraded backs packs up and restores them, but
its backup can lack 360 digests if they are packed while it reads. The latest 720 keys of each feeder are read every ten minutes. The file still grows by 37 bytes a version.
