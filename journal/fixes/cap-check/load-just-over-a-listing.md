# Load just over a listing was in no sum and no reserve

Date: 2027-01-09. Area: cap-check. Test: `tests/limits/test_missing_readings.py`.

**How it showed.** Found by an independent check of the rounds. A farm listed at 800 kW drew 875. The feeder's true load was 995 kW of 985, and every round was published.

**Cause.** A farm's values are clipped to its connection, but it declared the rest only from 110% of that.

**Fix.** All load beyond a listing is declared and counted. The tenth now decides only whether the farm is named, since a meter's error should page nobody.
An independent check of this fix found that rounding could get a farm named, and that one unmetered quarter-hour stopped the whole declaration. Both are fixed.

**Test.** `test_load_just_over_a_listing_counts` in `tests/limits/test_missing_readings.py`.

**Cost.** That excess is rounded up, to at most twice itself.
