# A jump of every clock lost a measured breach

Date: 2027-01-06. Area: clocks.

**How it showed.** Found by an independent check, from reading the code. In a test, the owner's and the meters' clocks jumped three hours ahead, and the alarm for a breach was gone (MON-3).

**Cause.** Quarter-hour means were dropped by age, at the first reading after the jump. And once the clocks were back, each meter's readings
seemed older than its last, so none would be used until that time had come.

**Fix.** The latest eight means are kept, whatever their age. A meter whose last reading arrived over 12 s in the future is judged afresh, and the level starts afresh too.

**Cost.** None. Clocks that stay ahead for two hours still push the earlier means out, as two hours of real time do.

**Test.** `test_a_breach_and_the_meters_outlast_a_jump_of_every_clock` in `tests/live_loop/test_what_an_owner_inherits.py`.
