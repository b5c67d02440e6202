# A long overload with a gap raised no `cap_breached`

Date: 2027-01-09. Area: live-loop. Test: `tests/live_loop/test_handover.py`.

**How it showed.** Found by an independent check of the alarms, on the real programs. Two meters read 137% for 682 s, and the only replica was then down for 200 s. `status` exited with 0 afterwards.

**Cause.** A mean of under 720 s counted only if the breach was certain, with the gap at the feeder's highest export.

**Fix.** A mean over the cap for half the quarter-hour or more is an alarm that the cap "may have been" breached. Less than that is often a step in load, which the next owner makes up for.

**Test.** `test_a_long_overload_is_a_breach_though_no_owner_saw_the_rest_of_its_quarter_hour` in `tests/live_loop/test_handover.py`.
