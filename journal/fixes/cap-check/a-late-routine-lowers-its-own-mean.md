# A late routine lowered the mean that it was reserved by

Date: 2027-01-05. Area: cap-check.

**How it showed.** In a test written for [the cheaper check](../tests/a-cheaper-check.md). Sites with no battery run 70 kW for one hour, every night or once a week. Tonight it is an hour late,
with the design event's rise. With batteries that are never full, the feeder reached 104% of its cap either way.
Who found it was not recorded.

**Cause.** The event moves the week's mean, and what the worst day was seen to add to it. But once an hour has passed, tonight's readings take the place of those from a week ago.
A routine that is late is missing from tonight's, and a weekly peak was in the ones that went. So the mean had lost a seventh of the very load that was about to come.

**Fix.** The worst day is remembered above the mean without its oldest day, if that is lower. And a seventh of whatever the last hour fell short is added to that hour's. Both cases now peak at 99%.
The shortfall is known only as the mean of the last hour, so it makes up less for a shorter routine, and nothing beyond an hour where `design_shift_h` is longer. It has [since been replaced](../tests/a-short-routine-that-is-late.md).

**Test.** The late cases of `test_a_routine_and_a_weekly_peak_that_one_shift_brings_both_fit`, in `tests/limits/test_one_shift.py`.

**Cost.** In a model, the room to charge in cheap hours fell from 0.443 of the cap to 0.441 on 900 dairy farms, from 0.166 to 0.160 on 269 homes, and from 0.124 to 0.118 on 29 factories.
