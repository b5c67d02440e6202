# One farm's overstated highest demand hides the spikes of farms that leave (open)

**How it showed.** Found by an independent check of [the swing](a-swing-that-was-cancelled.md). Twelve farms of 60, with a weekly spike, were cut off. In that round alone another, listed at a quarter of the cap, sent the top of its ranges.
With no meter the feeder then drew 103% of its cap, and 113% with a rise of 25% on top. With no lie, that night draws 88%.

**Cause.** What farms take with them is the fall in the sum of highest demands. The liar makes that smaller by up to its connection, and the figure is kept until they are back.

**What was tried.** The sums are those of an honest night on which the farms that left had smaller spikes. So every departure was charged with the largest connection among the farms that stayed, within the swing and their peaks.
The test passed, and the check's night drew 65%. But the honest night pays the same, and two tests' nights with no liar lost their charging:
`test_a_weekly_peak_at_farms_that_were_cut_off_just_as_some_others_came_back` and `test_the_load_of_farms_that_are_still_away_is_no_late_peak…`. It was not kept.

**Not tried.** Adding a later fall in the same farms' sum to what is kept. That could end a lie of one round, but not one that lasts.

**Test.** `test_a_farm_that_overstates_its_highest_demand` in `tests/limits/test_swing.py`, with both lies, expected to fail: 106% of the cap.
