# A store over its quota never took a write again

Date: 2027-01-05. Area: store. Test: `tests/store/test_quota.py`.

**How it showed.** With a small quota, etcd raised its NOSPACE alarm. `status` blamed the workers' clocks and disks, every command was
refused, a restarted member could not rejoin, and a larger quota changed nothing.
Found by an independent review of 2ad6c1b.

**Cause.** The alarm is stored, and stays until someone clears it. Nothing did, or reported it.

**Fix** (`etcd/quota.py`). `status` raises `store_full`. Each supervisor compacts and defragments its member, and clears the alarm if
the file is then under nine tenths of the quota. A waiting member then rejoins. If the live data itself fills the quota, nothing may be
deleted for the operator, so the alarm says to raise `member.quota_bytes`, which was a constant, and to restart all the replicas
together. One at a time does not work, since a rejoin needs a write.

**Tests.** `tests/store/test_quota.py`.

**Cost.** A member answers nobody while it defragments: once, or every 30 s while the store is really full.
