# A green verdict beside a quarter-hour's mean far over the cap

Date: 2027-01-10. Area: live-loop. Test: `tests/live_loop/test_running_mean.py`.

**How it showed.** Found by an independent check of the page. Under a cap of 900 kW, both meters read 5,000 kW for 60 s and then 800. The verdict was `under` and the alarm ended, beside a mean of 2,272 kW in a quarter-hour that would end near 1,100.

**Cause.** The verdict and the alarm went by the latest reading alone. The cap is on the mean.

**Fix.** `RunningMean` projects the quarter-hour to its end at the present flow, for the feeder, each branch and the export. The verdict is the worse of the flow's and the mean's. The alarm uses the same rule as for a flow: the measured figure, with no reserve, for 30 s, or 60 s by the live sum. The loop makes up for a step within one response time, so that raises none.

**Options.**

- An alarm on the mean so far would page after every step in a quarter-hour's first seconds. So that only withholds `under`.
- Counting unmeasured time at its worst would leave every new feeder, and most after a takeover, amber for up to 15 minutes with nothing to act on. The verdict on the finished quarter-hour and the proof already count it so.

**Cost.** The tests of a day with no fault still raise no alarm, and a full feeder with no meter is still `under` in 95% of looks or more.
