# With no meter, twelve hours at 117% raised no lasting alarm

Date: 2027-01-10. Area: live-loop. Test: `tests/live_loop/test_floors.py`.

**How it showed.** An independent check of the pages ran a feeder of 1,200 kW at 1,400 all night. From 05:15 it had no alarm, and `status` exited with 0. Another stepped twelve farms to 115%, and got neither an alarm nor discharge.

**Cause.** All that large farms' floors could have added to the live sum, and by day all the export that they could hide, was taken off it first.

**Fix.** Only what last week explains is taken off. With one checking meter that reads over the cap, the floors now get discharge too. [The decision](../../decisions/a-floor-in-the-live-sum-is-unsure.md#last-week-decides) has the rule and its cost.
