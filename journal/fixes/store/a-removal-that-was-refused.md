# A removal that the store refused could take effect

Date: 2027-01-05. Area: store. Test: `tests/store/test_replay.py`.

**How it showed.** By reading [the restart after a removal](death-during-a-change-of-replicas.md). If all replicas died before the database had saved a removal that lost to
another change, and the replica that it named stayed silent, the rest took it up and revoked that replica, against OPS-2.
Who found it was not recorded.

**Cause.** etcd logs a transaction before it judges it. The supervisor took the writes of every entry that the database had yet to apply.

**Fix** (`etcd/replay.py`). It judges their conditions as etcd will, from the database's keys and revisions.

**Test.** `tests/store/test_replay.py` compares its verdicts with a real member's.

**Cost.** While it does so, the supervisor holds the names of all keys in memory.

## Two edges

An independent check showed both on files made by hand, after etcd's source, and not on a real member (`tests/store/test_replay_edges.py`).
While any member's NOSPACE alarm stands, etcd refuses a logged transaction that has a put, but the replay took it. And a member that dies just after receiving a snapshot
has a log that starts from the snapshot beside a database from before it, so the replay judged conditions by old revisions.

The replay now follows the alarms in the database and the log, and starts from the snapshot's database if that is still waiting. It costs one more reading of the log's tail.
