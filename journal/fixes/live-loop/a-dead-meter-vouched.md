# A stuck or impossible meter still checked the sum

Date: 2027-01-09. Area: live-loop. Test: `tests/meter/test_link.py`.

**How it showed.** Found by an independent check of the meters, on the real programs. One stuck at 0 kW vouched for a branch's sum, and freed its guard. One that gave W for kW stopped all charging with no alarm.

**Cause.** The owner judges readings, and gets none from such a meter.

**Fix.** The meter's program applies the same tests, and does not answer while it fails one. The owner then raises `meter_fault`.

**Test.** `test_a_meter_that_is_stuck_or_reads_the_impossible_says_nothing_of_the_sum` in `tests/meter/test_link.py`.

**Cost.** None.
