# A low meter hid part of each rise from the proof

Date: 2027-01-09. Area: live-loop. Test: `tests/live_loop/test_handover.py`.

**How it showed.** Found by running the seeded tests on new draws. With one meter at 40%, a row's most was 495.1 kW for a true 497.9.

**Cause.** The time between two readings counts at the worse of them. But when the low meter reported first, the sound one's old reading stood at both ends. I first took it for a missing margin for noise.

**Fix.** A change counts back to the last reading of the meter that shows it.

**Test.** `test_a_low_meter_that_reports_first_hides_no_part_of_a_rise` in `tests/live_loop/test_handover.py`.
