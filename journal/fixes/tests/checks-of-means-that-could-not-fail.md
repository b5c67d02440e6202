# Checks of a cap's mean, and of the proof, could hardly fail

Date: 2027-01-09. Area: tests. Test: `tests/promise_check/test_rules.py`.

**How it showed.** A review of the tests found promises called held by runs with no whole quarter-hour, and a simulator that passed with every recorded draw tripled.

**Cause.** Time outside a run counted as no flow. Nothing compared what Lowmere says with the truth.

**Fix.** A mean is judged by whole quarter-hours, and the report names each rule that had no case. The promise check and the simulator hold the proof's bounds to the true mean. The simulator does the same for `status` through an overload and a failover. The promise check also lists all rounds last, since it once called a round lost that nobody had read.

**Test.** `tests/promise_check/test_rules.py`, and `test_a_proof_of_tripled_draws_is_found` in `tests/schedules/whole/test_truth.py`.
