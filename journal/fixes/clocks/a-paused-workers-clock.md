# A paused worker's simulated clock stopped

Date: 2027-01-05. Area: clocks.

**How it showed.** `test_the_same_faults_break_nothing_without_a_bug` failed now and then on one 5 s step, and `lowmere verify` called P8 broken in
runs that had kept it.
Who found it was not recorded.

**Cause.** The simulator told the time only to the workers that it was about to wait for. A paused worker woke with the time at which it had stopped,
and dated a signal and a pong by it, so farms took an old signal for new, as no real clock would let them. A standby lagged in the same way.

**Fix.** Every worker is told the time at every step. Only those that are waited for answer.

**Test.** `test_the_clock_of_a_paused_worker_or_a_standby_runs_on` in `tests/sim/test_cluster_parts.py`. The test that first showed it is unchanged.

**Cost.** One more small message a step for each idle process of a simulation.
