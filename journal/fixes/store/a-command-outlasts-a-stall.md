# A command gave up after one stall

Date: 2027-01-05. Area: store. Test: `tests/deployment/test_asking.py`.

**How it showed.** While a slow disk held the store up for 8 s, `to-share` ended with "no replica could answer". The
same failed a test now and then.
Found by an independent review of 2ad6c1b.

**Cause.** A command asked each replica once, and waited 3 s to hear whether it had a quorum.

**Fix.** It goes round the replicas again for 15 s, while one of them timed out or had no quorum, and no change has been
sent. Replicas that are all switched off still fail a command at once.

**Test.** `tests/deployment/test_asking.py`.

**Cost.** With no quorum, a command takes 15 s or a little more to say so. `status` does not wait.
