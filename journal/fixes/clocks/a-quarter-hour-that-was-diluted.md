# A new owner with a slow clock diluted a quarter-hour that had ended

Date: 2027-01-06. Area: clocks.

**How it showed.** Found by an independent check, from reading the code. In a test, a quarter-hour's mean was 102% of the cap. A new owner whose clock was 110 s slow
added its lower readings to it, and the alarm went (MON-3).

**Cause.** A reading was added to the quarter-hour of its time, however much that already held.

**Fix.** Nothing is added to one that holds 900 s, or whose mean is known and whose successor has begun.

**Cost.** Those readings, two minutes of them at most, are in no mean. Moving them to the next quarter-hour would have kept the last owner's clock for good, though that may have been the wrong one.

**Test.** `test_a_new_owner_with_a_slow_clock_does_not_dilute_an_interval_that_has_ended` in `tests/live_loop/test_what_an_owner_inherits.py`.
