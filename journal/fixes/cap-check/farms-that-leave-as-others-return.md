# Farms that came back hid what left with others

Date: 2027-01-05. Area: cap-check.

**How it showed.** In an independent check of [what is kept of absent farms](what-left-with-absent-farms.md). 100 farms of 200 were cut off. In the next round 95 came back,
just as the sites with a weekly peak left, and in the one after the last five came back. With batteries that are never full, the peak's hour was 108% of the cap (P3).

**Cause.** Those that came back raised the sum of highest days, which hid what it lost. Their part stayed with their group, as far as the five's connections could
hold it, and was dropped when those came back.

**Fix.** The sum can't say which part of a group's demand was that of the farms that are back. So the farms that leave in that round are charged with all of it, up to the connections of those that came back.

**Test.** `test_a_weekly_peak_at_farms_that_were_cut_off_just_as_some_others_came_back`, in `tests/limits/test_known_loads.py`.

**Cost.** None unless part of a group comes back in a round in which others leave. Then some demand is counted twice, and while that goes on every round it builds up towards the absent farms'
connections ([since bounded](farms-that-come-and-go.md)). In three-day studies of 100 farms, one run each, farms were cut off every hour for one to four hours. With two an hour the saving went from 13,041 to 12,799 (2% less),
and with five an hour from 11,681 to 9,905 (15% less). None had a breach, before or after.
