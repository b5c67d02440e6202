# A filled gap can ask for discharge (open)

**How it showed.** While fixing [the guess for lost readings](a-guess-in-the-hourly-sum.md). A site that drew 3,000 kW on one day, and exactly nothing on six, counts at 3,000 kW in the mean. The check then asks for discharge.

**Cause.** A zero, a stuck run or a gap may hide load, so it is filled with the highest reading at that time of day. The sum has only that upper figure.

**What is left to try.** Naming those times in the clear, as for an absence, would tell the replicas when a site is idle (P5). So the sum needs a second row, of what was filled in. That adds a quarter to its values, and its noise to the discharge. It was not built.

**Test.** `test_a_site_that_is_idle_on_most_days_asks_for_no_discharge` in `tests/limits/test_missing_readings.py` is expected to fail.
