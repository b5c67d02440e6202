# A frozen meter that one step in load did not show

Date: 2027-01-05. Area: live-loop. Test: `tests/live_loop/test_bad_meters.py`.

**How it showed.** A test of a frozen meter with one step of 8% of the cap had been changed to four swings. As first written it failed: no alarm.
Found by an independent review of 2ad6c1b.

**Cause.** The sound meter sees the step for only two readings before the signal has taken it back, and the trimmed mean of five hid that.

**Fix.** A meter is also left behind when another's last two readings are both 4% of the cap beyond all of the three before them, and span this meter's own
period. Over 60 seeds and moments, 55 frozen meters are now found by that one step, where 25 were. In four runs of 48 hours with sound meters, steady or spiky,
there was no alarm, and no more time on firm than before.

**Cost.** None was measured.

**Test.** `test_a_frozen_meter_is_found_after_one_step_of_8_percent`, in `tests/live_loop/test_bad_meters.py`.
