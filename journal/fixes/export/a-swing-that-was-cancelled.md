# Farms beyond their listings cancelled others' spikes

Date: 2027-01-06. Area: export.

**How it showed.** Found by an independent check of [the swing](../cap-check/a-reserve-that-built-up.md). Twelve sites drew 200 kW, and were listed at 60. Sites with weekly spikes left just as others came back, and the design event took the feeder to 109% of its cap.
One farm that gave no highest demand and a false mean did the same.

**Cause.** The swing was taken to be positive at every farm. But the sum cuts a farm's highest demand to its import, and its mean only to its import and export together.

**Fix.** The mean counts less what farms report beyond their listings, and for no more than their reported peaks. In the tests' model the two nights go from 112% to 93%, and from 115% to 96%. The check's own case, as a study, draws 92%.

**Tests.** `tests/limits/test_swing.py`.

**Cost.** None unless farms join the sum while some draw beyond their listings, or the summed mean is above the peaks. The swing is then larger by that much.

## A false mean still fitted

A peak is of four hours. Where the others are below theirs, a false mean fits in the gap: 112% of the cap, with this fix and without it.
Adding the widest connection to the swing's two bounds held the cap. But one farm that left beside newcomers then took 1,058 kW, and three tests' nights had no charging, with no liar. It was not kept.

**Fix.** Each farm now sends its swing itself, in a range that starts at zero, so its proof shows that it can't lower the others' swing. [A highest demand that is overstated](../cap-check/a-highest-demand-that-was-overstated.md) still hides spikes. The bounds by listings and peaks are gone, with their case for farms without readings.

**Cost.** 48 more values, in [the same new format](../cap-check/the-design-event-on-the-worst-day.md#cost) as each day's event. They are the difference of two that the sum held already. The swing now has the sum's mean noise in it, where two noises cancelled.

**Test.** `test_a_farm_that_overstates_its_mean_while…`, whose liar now gives the lowest swing that it can as well.
