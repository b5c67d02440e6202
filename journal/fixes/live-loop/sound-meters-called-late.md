# Sound meters were called 50 s late

Date: 2027-01-09. Area: live-loop. Test: `tests/live_loop/test_sound_meters.py`.

**How it showed.** Found by an independent check of the pages, in 57 of 75 simulated rounds.

**Cause.** The meters were one tick ahead of the batteries' sum. Probes repeat every six ticks, so that also matched a delay of five, and only delays were scored.

**Fix.** Leads are scored too, and a delay must beat them. Replaying the run gave no tick called late, where there had been 2,190. At first a negative lead counted too, and a real delay was then missed on 5 seeds of 30: the loop answers the meters, which gives such a lead.

**Test.** `test_meters_that_are_ahead_of_the_sum_are_not_taken_for_late_when_probes_repeat` in `tests/live_loop/test_sound_meters.py`.

**Cost.** None found: a real delay is found on all 30 seeds, as before.
