# A year's range was only the run's worst and best day

Date: 2027-01-09. Area: pages. Test: `tests/report/test_every_cap.py`.

**How it showed.** A reading of [the trial's record](../../decisions/trial-on-meter-files.md) found a true year outside it in two checks of three.

**Cause.** The headline gave those two days as "from ... to".

**Fix.** It says what they are, and that other seasons can be outside both. A few days can't bound a year.

**Test.** `test_the_year_is_given_with_its_worst_and_best_day_and_not_as_a_range` in `tests/report/test_every_cap.py`.
