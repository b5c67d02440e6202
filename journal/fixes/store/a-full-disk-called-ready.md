# A replica with a full disk was called ready

Date: 2027-01-09. Area: store. Test: `tests/deployment/test_ready_to_stop.py`.

**How it showed.** Found by an independent check of the core. `replicas list --wait` passed, another replica was stopped, and rounds stopped.

**Cause.** etcd goes on in room that it has set aside. Signing was judged by the last vote, which may be an hour old.

**Fix.** With each status, the supervisor looks at the disk's free bytes and inodes, and whether it may be written. A replica that fails this does not count as signing, and its `/healthz` answers 503.

**Test.** `tests/deployment/test_ready_to_stop.py`.

**Cost.** A replica with under 200 MB free raises an alarm though it still signs.
