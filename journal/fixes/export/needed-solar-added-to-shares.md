# Solar that the shares already gave was allowed again

Date: 2027-01-09. Area: export. Test: `tests/limits/test_export_shares.py`.

**How it showed.** An independent check of the fixes to export stopped the replica of a feeder that needed sun, as did its branch. Export reached 148% of its cap, with no alarm beforehand.

**Cause.** The feeder's need was spread evenly over all farms, though the branch's larger shares already covered it.

**Fix.** Farms may pass their shares only where those fall short, which is when the alarm is raised. Otherwise the need is a part of each share, which a farm keeps through a restart.

**Test.** `test_shares_that_cover_a_branchs_need_and_the_feeders_have_nothing_added_to_them` in `tests/limits/test_export_shares.py`.
