# Load beyond a listing did not count until midnight

Date: 2027-01-09. Area: cap-check. Test: `tests/limits/test_missing_readings.py`.

**How it showed.** Found by an independent check of the rounds. A farm listed at 150 kW drew 1,400 early one day. The week's true mean was 1,266 of 1,200 kW, and every round was published (P3).

**Cause.** The sum clips a farm's mean to its connection. The rest counts by its usual peaks, which were of the week that ended at midnight.

**Fix.** A peak beyond the connection is declared at once, and today is one reading in seven. So the check adds a seventh of that peak to such a farm's usual peaks, and counts what is then beyond.
Having the farm raise its usual peaks at once was tried first. Two privacy tests failed, since that shows the hours of the load.

**Test.** `test_load_beyond_a_listing_counts_from_the_round_after_it_is_drawn` in `tests/limits/test_missing_readings.py`.

**Cost.** Up to a seventh of its peak in room, for a farm that declares load beyond its listing.
