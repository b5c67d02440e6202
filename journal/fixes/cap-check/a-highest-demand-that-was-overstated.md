# One farm's overstated highest demand hides the spikes of farms that leave (open)

Date: 2027-01-06. Area: cap-check.

**How it showed.** Found by an independent check of [the swing](../export/a-swing-that-was-cancelled.md). Twelve farms of 60, with a weekly spike, were cut off. In that round alone another, listed at a quarter of the cap, sent the top of its ranges.
With no meter the feeder then drew 103% of its cap, and 113% with a rise of 25% on top. With no lie, that night draws 88%.

**Cause.** What farms take with them is the fall in the sum of highest demands. The liar makes that smaller by up to its connection, and the figure is kept until they are back.

**What was tried.** The sums are those of an honest night on which the farms that left had smaller spikes. So every departure was charged with the largest connection among the farms that stayed, within the swing and their peaks.
The test passed, and the check's night drew 65%. But the honest night pays the same, and two tests' nights with no liar lost their charging:
`test_a_weekly_peak_at_farms_that_were_cut_off_just_as_some_others_came_back` and `test_the_load_of_farms_that_are_still_away_is_no_late_peak…`. It was not kept.

**Two more attempts.** One added any later fall in the same farms' sum to the newest departure. The other counted the largest connection, within the swing, as the one-off for as long as any farm is away.
This is the highest draw on the test's night, and the mean charging, as parts of the cap:

| | as it is | with a later fall | as the one-off |
|---|---|---|---|
| No lie | 99%, 37% | 99%, 37% | 99%, 37% |
| A lie as they leave | 106%, 45% | 62%, none | 109%, 49% |
| A lie from then on | 106%, 45% | 106%, 45% | 102%, 42% |
| A lie of one round, after they have left | 98%, 37% | 62%, none | 97%, 36% |

A liar that goes on lying leaves no fall, so the first does nothing against it. It also lets a lie that was harmless stop all charging, since that fall looks the same.
The second adds in quadrature to the design event, where the hidden spikes add in full. Neither was kept.

**Test.** `test_a_farm_that_overstates_its_highest_demand` in `tests/limits/test_swing.py`, with both lies, expected to fail: 106% of the cap.
