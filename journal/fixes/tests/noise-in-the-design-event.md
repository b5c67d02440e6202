# The sum's mean noise was taken off the design event

Date: 2027-01-05. Area: tests. Test: `tests/limits/test_check.py`.

**How it showed.** `verify` required the event's term to be at least what the event adds to the sum. It had been changed to take the sum's mean noise off that, as the check did.
Found by an independent review of 2ad6c1b.

**Cause.** The summed draw is higher by that noise only on average. Where the noise happened to be small, the draw and the term together fell short of the event by up to 1.5% of the cap.

**Fix.** Neither takes it off.

**Cost.** None beyond chance: 200 farms with no meter saved 12,980 and 12,975 on two seeds, against 12,951 and 12,980.

**Test.** `test_the_summed_draw_and_the_event_hold…`, in `tests/limits/test_check.py`.
