# One silent farm on a branch of eight stopped its feeder's rounds

Date: 2027-01-09. Area: cap-check. Test: `tests/limits/test_missing_readings.py`.

**How it showed.** Found by an independent check of the rounds. One of a branch's eight farms was switched off. Every round was refused, with a reason that began "passed the check".

**Cause.** Seven farms may not be summed (P5), so all eight counted at their usual peaks, which were over the branch's cap.

**Fix.** The reason says first that a branch does not fit. And the check keeps each branch's last sum. That alone would break P3, since the farms' traces have moved on. But a day replaces only one reading in seven, and the fault model bounds the new one.
So the last sum, plus a seventh of that bound for each day since, is still above the true mean (`core/limits/sections.py`). It decides only whether to refuse. Charging goes by the usual peaks, as before.
An import can replace a whole week, and an independent check got a version published that way. So a farm marks its imports, and the last sum ends with a new mark.
Taking every farm at its connection was tried first. On the test's branch that came to 945 of 800 kW after one hour, and so gained nothing.

**Tests.** Those on a branch in `tests/limits/test_missing_readings.py`, with a seeded one that the bound is never under the true mean.

**Cost.** About 800 bytes of state for each branch.

## Still open: a silence of days

The bound grows each day, and after a week nothing of the last sum is left. No fix remains: take a branch whose farms' peaks have since come to coincide, and one whose peaks have not. Without a sum of under eight farms, both send the same, and P3 requires a refusal for the first.
Give a branch a ninth farm. `test_a_farm_that_is_silent_for_a_week_on_a_branch_of_eight_stops_no_round` is expected to fail.
