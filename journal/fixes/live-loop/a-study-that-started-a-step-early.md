# A study and a simulation of one fleet gave different policies

Date: 2027-01-09. Area: live-loop. Test: `tests/sim/test_study.py`.

**How it showed.** A review of the tests found that their comparison to the bit had been eased to 3%. Put back, 10 of 16 policies were equal.

**Cause.** The first guess was the live sum's pads, but that noise already follows the seed. Listing both runs' signals showed a different start. A real owner begins before the first step, and its first sum comes at the second. A study's began at the first step, with a sum. So each gave its increments at the other's pauses.

**Fix.** A study's owner starts as a real one does. Each hour's first sum still differs, since a cluster takes it before farms have stepped. That changed no battery's power in this test, but can on a full feeder with no meters.

**Test.** `test_without_faults_a_study_publishes_the_same_policies_as_the_real_cluster` in `tests/sim/test_study.py`, as it first was.

The same review found that `verify` excused any missing report at a run's last tick. It now does so only in a history file that is seen to be cut short. `tests/verify/test_records.py` has both cases.
