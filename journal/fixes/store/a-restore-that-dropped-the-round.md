# A restore that lost nothing dropped the open round

Date: 2027-01-09. Area: store. Test: `tests/store/test_restore_run_again.py`.

**How it showed.** Found by an independent check of the operator's tools. A backup that was seconds old was restored, and the open round never got an outcome.
Until the next round, `status` spoke of lost versions, and a dead replica could not be replaced.

**Cause.** Every restore stored a gap, as if rounds had been lost.

**Fix.** One that only turns back puts the earlier marker back, so the next owner carries on as after a failover. A cap that comes back still sends farms to their shares.

**Test.** The last of `tests/store/test_restore_run_again.py`.

**Left.** A restore that was interrupted still leaves a gap, since its first try may have put back what showed a loss.
