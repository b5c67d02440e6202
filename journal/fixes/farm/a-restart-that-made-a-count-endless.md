# A clean restart made a count of unshown discharge endless

Date: 2027-01-06. Area: farm. Test: `tests/farm/test_doubts.py`.

**How it showed.** An independent check stopped and started a controller a minute after [an impossible figure](an-impossible-figure-that-lasted.md). The sound battery stayed idle for the rest of the run, and was reported as stalled (FRM-1).

**Cause.** A count that [only awaits the gauge's report](a-power-figure-that-thawed-first.md) was saved in one sum with the count that lasts until a figure moves, and all of it was taken up as the second. An idle battery's figures don't move.

**Fix.** `gauge.json` says which part is which.

**Cost.** The 315 s begin again at each restart. The file gains the field `unshown_ends`, which 0.3.0 skips; without it, a count is taken up as before.

**Test.** `test_a_count_that_awaits_the_gauge_still_ends_after_a_restart` in `tests/farm/test_doubts.py`.
