# An etcd with a known stale read was accepted

Date: 2027-01-05. Area: store. Test: `tests/store/test_process.py`.

**How it showed.** By reading; it was not reproduced. etcd's issue 20418, "Stale reads caused by process pausing", is fixed in
3.5.28 and 3.6.9. Logins, an owner's check of its fence and the signer all rest on linearizable reads, and P6 allows pauses.
Found by an independent review of 2ad6c1b.

**Cause.** The oldest version allowed was 3.5.16, and the documents recommended Debian 13's package, which is that one.

**Fix.** A replica refuses anything before 3.5.28, and `scripts/install-etcd` neither keeps nor fetches one. All of 3.6 is still
refused, for its log format.

**Test.** `test_a_bad_version_is_refused_by_name` in `tests/store/test_process.py`.

**Cost.** A replica with an older etcd does not start until that is replaced. Its data needs no change.
