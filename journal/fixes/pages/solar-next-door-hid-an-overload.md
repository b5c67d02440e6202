# The neighbours' solar hid a small branch's overload

Date: 2027-01-10. Area: pages. Test: `tests/coordinator/test_small_branch_alarms.py`.

**Found by** an independent check of [the rule for small branches](../../decisions/the-load-of-a-small-branch.md), before any release had it. Three farms with no panels drew a steady 165 kW on a branch of 100 kW, among six with solar. At noon there was no `over_cap`.

**Cause.** The branch was taken to draw the same part of its peaks as the whole sum, whose load is less solar. In sunshine that part is 0 or less.

**Fix.** While none of a branch's farms has sun and some neighbour has, the part goes by the sum's demand before solar.

**Cost.** That demand is known only as the highest in each 90 minutes, with any that readings may not show, as in shadow mode. So by day such a branch can have a false alarm more often, though only where its usual peaks add up to more than its cap. The decision's trials were not run again.

**Left.** If one of the branch's farms has any panels, the neighbours' solar still hides the overload.
