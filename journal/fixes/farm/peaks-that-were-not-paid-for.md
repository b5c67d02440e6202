# Peaks that were not paid for steered a demand charge's limit

Date: 2027-01-10. Area: planner. Test: `tests/tariffs/test_odd_peaks.py`.

**Found by** an independent check against other planners' bug reports. After one evening of 120 kW in May, the battery's own charging set June's peak at 80 kW, where an idle battery had 43. Under a weekday charge, 80 kW at weekends gave a billed peak of 56, against 42.

**Cause.** No level was tried under what the week's worst day needed, as if that day were sure to return. And a charge's hours were laid on all seven past days.

**Fix.** A past day counts for a charge only on its own days of the week, in the levels and in the reserve. The levels are chosen without days whose peak is over 1.5 times the median day's. The reserve still covers those, and [one that returns is shaved](a-heavy-day-that-returned-was-not-shaved.md).

**Cost.** [The decision](../../decisions/demand-charges.md#odd-days) has the trials.
