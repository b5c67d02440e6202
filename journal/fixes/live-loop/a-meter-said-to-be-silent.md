# A meter that sent every second was said to be silent

Date: 2027-01-05. Area: live-loop. Test: `tests/live_loop/test_bad_meters.py`.

**How it showed.** A round stored the alarm that a meter "has sent no reading", when it read low and sent every second.
Found by an independent review of 2ad6c1b.

**Cause.** The round judged the meters as of the last tick, and a reading that had arrived since looked like one from the future.

**Fix.** It judges them as of the last tick or reading. It costs nothing.

**Test.** `test_a_reading_that_came_after_the_last_tick_is_not_taken_for_silence`, in `tests/live_loop/test_bad_meters.py`.
