# A short routine that moved was not reserved for

Date: 2027-01-05. Area: cap-check.

**How it showed.** In an independent check of [short weekly peaks](a-short-weekly-peak.md). Sites with no battery ran 60 kW more for a quarter of an hour, and one night that moved by 45 minutes,
which is within the design event. With batteries that are never full, the feeder drew 113% of its cap if the routine was on five days of the week, and 120% if it was daily and late.

**Cause.** Farms took the routine for a spike: a daily one too, as soon as the last 24 hours lacked it. The design event moved the mean day without spikes, and with it what the worst day adds to
the mean of the single days, which has them. So the spikes' own mean was in neither.

**Fix.** Farms replay the design event with the spikes that their connections could have carried. A closed slot has no event, so a false spike still refuses no round. `lowmere verify` does the same.

**Test.** `test_one_that_farms_take_for_a_spike`, in `tests/limits/test_short_routines.py`.

**Cost.** In a spike's own slot, its mean over the week counts both as seen and in the event. The saving was not measured. The sum's layout is the same.
