# `verify` called P8 broken after a sound failover

Date: 2027-01-09. Area: live-loop. Test: `tests/verify/test_grant_bound.py`.

**How it showed.** The full test run failed once, on an idle machine.

**Cause.** The checker left out a signal's own increment by its time, and so also another owner's of the same time. The times were equal because a simulation told workers with no feeder the time only once a minute, so a new owner began with a slow clock.

**Fix.** Signals are told apart by fence and time. Every worker is told the time at every step.

**Test.** `test_an_increment_still_counts_under_a_signal_that_the_next_owner_issued_at_the_same_time` in `tests/verify/test_grant_bound.py`, which also shows that more than the increment is still refused.
