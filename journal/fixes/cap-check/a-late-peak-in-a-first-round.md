# A late peak in a feeder's first round

Date: 2027-01-06. Area: cap-check. Superseded by [a later entry](the-design-event-on-the-worst-day.md).

**How it showed.** Found by the author of [the fix for farms that were away](a-late-peak-at-farms-that-were-away.md). A weekly peak of the hour before the first round came an hour late, with the design event's rise.
With no meter, and batteries that are never full, the feeder drew 124% of its cap.

**Cause.** No sum has held that hour's days. What joining farms add to them was counted in every round but the first, in which all join.

**Fix.** It counts there too. That night now draws 96%.

**Test.** `test_in_a_feeders_first_round` in `tests/limits/test_late_peaks.py`.

**Cost.** Firm charging in a feeder's first hour, the more so the more its farms vary. The later slots are not affected by this term.

| 200 farms at 28% of the cap, whose readings vary by | the first hour's draw, before | after |
|---|---|---|
| 5% | 97% | 94% |
| 30% | 95% | 74% |
| 60% | 90% | 28%: no charging |

The sales in `tests/live_loop/test_bids.py` run six rounds at one moment, so they never left that hour, and two tests lacked the firm allowance that they need.
Their checked farms now start as having been summed before. No assertion, seed or load changed.

**Since replaced.** The sum now holds [each day's event](the-design-event-on-the-worst-day.md), late ones included, so this term and its cost are gone. The tests stay.
