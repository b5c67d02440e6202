# A newcomer's peak of exactly a week ago

Date: 2027-01-06. Area: cap-check.

**How it showed.** Found by the author of [the fix for farms that were away](a-late-peak-at-farms-that-were-away.md). Sites were first summed just after their weekly peak was due, and it came an hour late, with the design event's rise.
With no meter, and batteries that are never full, the feeder drew 127% of its cap.

**Cause.** The last such peak was a week and an hour old, so no value of any sum held it.

**Fix.** A farm's highest demand reaches back by the design event's shift beyond the week, and `lowmere verify` replays the same. The peak is then in the swing that the farm adds by joining. That night now draws 99%.
This also covers farms that come back, so what the sum lost as they left is no longer counted here.

**Tests.** The cases of day 0 in `tests/limits/test_late_peaks.py`.

**Cost.** A farm cleans one more week of readings in each check. The sum has the same size, but [a new format](../pages/a-late-routine-in-an-upgrade.md). A high reading stays in it for an hour longer.
In a feeder's first round, that night has no charging: 67% of the cap, where it drew 129%.
