# A farm took room with five reports, and was not named

Date: 2027-01-09. Area: live-loop. Test: `tests/live_loop/test_farms_sum.py`.

**How it showed.** Found by an independent check of the promises, on the real programs. A farm of 15 kW told five sums of load past ten connections. The others charged 80 kW less for minutes afterwards, with no alarm (P7).

**Cause.** Such load counts as over the cap by itself, and the quarter-hour makes up for it. A farm was named only after six sums, so that a motor's start pages nobody.

**Fix.** Load past ten connections is named at the first sum, so the operator can overrule the farm.

**Test.** `test_a_farm_that_tells_once_of_load_past_any_fuse_is_named_while_that_takes_room` in `tests/live_loop/test_farms_sum.py`.

**Cost.** One such reading from a faulty meter raises the alarm for 15 minutes.

**The named farm still takes room, and that is open.** In the model, five such reports cost the others 100 kW for the rest of the quarter-hour, where the farm's connection is 15 kW. A farm that really drew that much sends the same reports, and no other witness exists on a feeder with no meter. Making up for less would then breach the cap, which comes before P7. `lowmere farms overrule` ends it for later quarter-hours. `test_five_false_reports_of_load_past_any_fuse_take_no_more_room_than_that_farms_connection` is expected to fail.
