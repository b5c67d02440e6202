# A flipped bit made a lone replica delete the wrong record

Date: 2027-01-10. Area: store. Test: `tests/store/test_damage.py`.

**Found by** an independent check of the known issues. In the test, one bit of etcd's database turns the deletion of `/caps/0` into that of `/caps/1`. The disk passed its check, so a cancelled record would be back, and another gone.

**Cause.** etcd's record of a deletion has only the key, so our checksum, which is in the value, doesn't cover it. The check asked only that the key had once been stored. Among several replicas, the others' answers show it.

**Fix.** Before a lone replica's etcd starts, each deletion in its database must be one that the log asked for, and the log has checksums. A log may not reach back to all of them, so the disk counts as damaged only if the log deletes a key that is still stored, and is one bit away. A second deletion of one key is damage on any replica.

**Cost.** A second read of the database at such a start, and of the log back to the oldest deletion, which is about a minute old.

**Not caught.** A flip onto a key that the log's files also show being deleted, or tried, and that was stored again.
