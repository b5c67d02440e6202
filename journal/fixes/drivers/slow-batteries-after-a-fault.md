# Slow batteries were counted as back before they could have started

Date: 2027-01-06. Area: drivers. Test: `tests/live_loop/test_farms_that_return.py`.

**How it showed.** An independent check of [an earlier fix](../live-loop/batteries-that-report-a-fault.md) ran real programs with batteries that answer after 55 s, and took the farms' broker down for 80 s.
When the farms reported that the fault was over, the level rose from 0.48 to 0.79, and the draw was then over the cap for a minute, at up to 112% (SIG-4).

**Cause.** A fault's end is reported 40 s late, which was taken to cover any battery's response and any reading's age.

**Fix.** Such a farm counts as steered from 40 s before its report (`feedback/absences.py`). Its room is kept until a reading can show commands of that time.
The same case now peaks at 93% of the cap.

**Cost.** None with batteries that answer within about 35 s. With slower ones, charging comes back up to 20 s later. No format changed.

**Test.** `test_but_not_before_slow_batteries_have_answered` in `tests/live_loop/test_farms_that_return.py`.
