# Meters that check the sum saw an overload, and said nothing

Date: 2027-01-09. Area: live-loop. Test: `tests/live_loop/test_what_is_said.py`.

**How it showed.** Found by an independent check of the caps, on the real programs. They read 119% of the cap, while `status` called 323 kW unused.

**Cause.** They told only of load beyond the sum and its reserves, and this load was within a reserve.

**Fix.** Each also says whether it reads over a cap. One such meter raises the alarm, and two make it certain. Reserved room is no longer called unused. The bit asks for no discharge, since it does not say how much is needed.

A second check found three gaps. A quarter-hour that was over for only 12 minutes raised no alarm, so that time now counts at its most for the alarm. Answers were read against a cap that had since risen, so they now keep theirs. And a meter that read double was not named, so a lasting excess raises `meters_differ`.

**Test.** `test_meters_that_only_check_the_sum_raise_the_alarm_for_load_that_is_in_its_reserves` in `tests/live_loop/test_what_is_said.py`.

**Cost.** Replicas learn that bit.
