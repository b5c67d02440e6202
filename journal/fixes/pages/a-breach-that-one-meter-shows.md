# A breach that only one meter shows

Date: 2027-01-05. Area: pages. Test: `tests/live_loop/test_bad_meters.py`.

**How it showed.** One meter read half too high, with the true draw at 90% of the cap. `status`, the round's alarms and the page all said that the cap was breached.
It was already on record when an independent review of 2ad6c1b listed it as a bug.

**Cause.** An interval's mean was kept only by the higher meter. That is right to steer by, but two readings don't say which is true.

**Fix.** The mean also keeps how much of it a meter that is known to read lower did not show. If the cap lies between the two, the alarm says that it
may have been breached, with both means. It still pages, since the higher may be right.

**Cost.** The live record and the API's means have a new field, `disputed_kw`. Older records are read with 0; an older replica can't read the new ones.

**Tests.** `test_a_breach_that_only_the_higher_of_two_meters_shows_is_told_as_doubtful`, in `tests/live_loop/test_bad_meters.py` and `tests/coordinator/test_live_draw.py`.
