# A meter's session could outlive its cancellation

Date: 2027-01-05. Area: live-loop. Test: `tests/meter/test_stopping.py`.

**How it showed.** Once, in `test_a_metered_feeder_is_stepped_on…`, `lowmere direct` ran every round and then never ended. Its log
fits a wait for the meters' sessions, which are cancelled just as the replicas go. No stack was taken, so this cause is inferred.
Who found it was not recorded.

**Cause.** A task group that fails as it is cancelled raises only the failure. The session took that for a lost connection, and dialled on.

**Fix.** It dials only while it has not been cancelled. **Test.** `tests/meter/test_stopping.py`. **Cost.** None.
