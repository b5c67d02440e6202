# A surge that no owner saw is not made up for

**How it showed.** Found while rerunning a check of the proof, on the real programs. The only replica was down for 100 s, in which load rose to over 170% of the cap. Batteries charged again afterwards, and the mean was 904 kW of 900. The proof rightly said `possibly`.

**Cause.** The regulator counts time with no reading as at its aim.

**It stays open.** The likely fix is to count such time at the most that the feeder can draw, as the proof does. It was not tried. It would stop charging for the rest of a quarter-hour after any long gap, so its cost after ordinary failovers must be measured first. Meters that sent their own quarter-hour's mean would avoid that cost.

**Test.** `test_a_surge_that_no_owner_saw_causes_no_breach` in `tests/live_loop/test_handover.py`.
