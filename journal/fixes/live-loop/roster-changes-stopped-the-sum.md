# A few changes of roster stopped the live sum for minutes

Date: 2027-01-09. Area: live-loop. Test: `tests/secagg/test_live_sum.py`.

**How it showed.** Found by an independent check of the promises, on the real programs. After four `farms add` in a row, a sound feeder had no sum and no signal for 279 s.

**Cause.** A new roster ends the epoch at once, but its deal came out of the ration that keeps farms from forcing deals.

**Fix.** Each new plan earns its own deal. No farm can force one.

**Test.** `test_many_changes_of_roster_in_a_row_each_cost_no_more_than_a_tick` in `tests/secagg/test_live_sum.py`.

**Cost.** 15 KB to each farm for each change.
