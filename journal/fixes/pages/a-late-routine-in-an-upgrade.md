# Nobody reserved for a late routine during an upgrade

Date: 2027-01-06. Area: pages. Test: `tests/protocol/test_honest_farms.py`.

**How it showed.** An independent check ran new replicas with the farms of 0.2.0. A routine came an hour late, with the design event's rise, and 2 of 12 runs breached, at 101% of the cap.

**Cause.** [A fix](../tests/a-short-routine-that-is-late.md) moved the correction for a late routine from the owner to the farms, and kept the sum's format. So a new owner summed older farms' values with no correction.

**Fix.** `SUM_FORMAT` is 2, so those farms are left out and reserved for. The release is 0.3.0, so `status` names them.

**Test.** `test_a_share_whose_design_event_lacks_a_late_routine_is_not_summed` in `tests/protocol/test_honest_farms.py`.

**Cost.** Rounds are refused during the upgrade while too few farms are of their owner's release, [as in the last one](../cap-check/two-releases-in-one-sum.md).
