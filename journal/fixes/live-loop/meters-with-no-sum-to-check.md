# With no sum, four sound meters raised no alarm

Date: 2027-01-09. Area: live-loop. Test: `tests/live_loop/test_checking_meters.py`.

**How it showed.** Found by an independent check of branches, on the real programs. One controller stopped on a branch of eight, which then ran at 120% with no alarm.

**Cause.** Meters were asked only after a sum.

**Fix.** After two ticks with no sum, they are asked at each tick only whether they read over a cap. That feeds the same alarms and records.

**Test.** `test_with_no_sum_meters_still_raise_and_end_the_alarm` in `tests/live_loop/test_checking_meters.py`.

**Cost.** None. Farms with no sum still get no signal, so they don't discharge.
