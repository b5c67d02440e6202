# A replica with a dead disk said that it voted

Date: 2027-01-05. Area: store. Test: `tests/store/test_damage.py`.

**How it showed.** One replica's file system gave EIO, and its etcd died. It went on reporting `voting`. When another was restarted,
the two sound ones waited for its quorum, and `recover` said that none was needed.
Found by an independent review of 2ad6c1b.

**Cause.** The supervisor read `owner.json` while it built its new status, so the error left the old one in place, in every turn.
A full disk did the same when the replica list changed.

**Fix.** The state leaves `voting` the moment that etcd is stopped or found dead, and the disk is looked at whatever else failed in the turn.
A disk that can't be read is reported as damaged, with etcd stopped, and so counts as an empty one. The supervisor also starts on
such a disk, since a restart without a quorum needs its answer. `recover` passes it over.

**Test.** `test_a_replica_whose_disk_has_died_blocks_no_restart_or_recovery` in `tests/store/test_damage.py`. **Cost.** None.
