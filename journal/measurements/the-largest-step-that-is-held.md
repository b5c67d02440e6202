# The largest step in load that is always held

Date: 2027-01-10. Area: live-loop. Test: `tests/live_loop/test_late_surges.py`.

**Method.** The tests' feeder model, with batteries of 110% of the cap that have filled the feeder. Load is 60, 90 or 97% of the cap, and steps up for the last 1 to 890 s of a quarter-hour: every second of the last 40, and nine earlier times. Cases that load alone would breach are left out. The live sum has 900 farms, so that its guard adds no slack. One seed. Each figure is the largest step tried, in parts of the cap, that left every mean under the cap.

| batteries answer in | two meters | live sum, before | live sum, now |
|---|---|---|---|
| 1 s | 100% | 60%, at a mean of 99.98% | 80%, at 99.7% |
| 5 s | 60% | not 60%: 100.9% | 70%, at 99.8% |
| 30 s | 25% | 20% | not measured |

The meters' column is from before the change. Larger steps were not tried in the last column.

**What was wrong.** By the sum, a step shows up to 13 s late, and discharge then waited one or two more ticks for the cut to show. With little charging to cut, the excess ran for 30 to 40 s.

**Change.** In an interval's last minute, discharge is asked for with the cut, if the sure excess would breach the cap in the time that waiting takes. That needs a step of about a quarter of the cap. A wider margin would have cost room in every quarter-hour, and was not tried.

**Cost.** After such a step, batteries may discharge for a tick or two where the cut alone would have done.

**Slow batteries.** With [room kept for them](../fixes/live-loop/a-late-step-behind-slow-batteries.md), a step of 60% is held behind batteries that answer in 15 and 30 s too, by meters and by the sum.
