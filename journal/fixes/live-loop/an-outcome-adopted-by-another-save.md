# An outcome was adopted by a save that did not hold it

Date: 2027-01-09. Area: live-loop. Test: `tests/schedules/test_schedules.py`.

**How it showed.** In the seeded schedules, a farm's save of an outcome failed. A signal then caused another save, and the farm acknowledged the outcome that its disk lacked.

**Cause.** Any save that ended adopted the last verified outcome. Each caller had to clear that after a failure. The real controller did, and the schedules' farm did not.

**Fix.** An outcome is adopted only by a save that holds it. No caller clears anything.

**Test.** `test_more_schedules_of_the_live_loop_keep_every_promise` in `tests/schedules/test_schedules.py`. Its seed 272 also swaps farms in mid-round until seven are left for a sum. The schedule now undoes such a change when its faults end.
