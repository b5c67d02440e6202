# A weekly peak that chance makes higher than it was a week ago (open)

Date: 2027-01-06. Area: cap-check.

**How it showed.** Found by [random nights](the-design-event-on-the-worst-day.md) with the design event and no meter. In the test, 19 farms have a weekly load of about 150 kW, which varies by 30% from week to week.
On the worst of 300 such nights it is 3,642 kW, after 2,665 kW a week before, and the feeder draws 105% of its cap.

**Cause.** The week's worst day is reserved for in full, and the spread on top of it is 622 kW. That is from the days' variance, which shows how large the peak was, but not how far it varies.

**What was tried.** Tonight and a week ago each vary, so their difference has √2 times the deviation of either. The spread was widened by that factor: everywhere, and then only by the part of the worst day that chance doesn't explain.
The breaches are counted on the 30 of those nights whose peak rose most. The saving is the share of the optimum on 30 measured homes with no meter, in one study each, which noise moves by 0.01 or more. No study had a breach.

| spread | nights over the cap | the worst | saving |
|---|---|---|---|
| As it is | 16 | 105% | 0.284 |
| √2 times that | 1 | 103% | 0.184 |
| Up to √2 times, where the worst day stands out | 1 | 103% | 0.241 |

Neither passes the test, and neither was kept: they move the size of the rise that breaches, which [`safety`](../../../docs/cap-check.md#the-safety-setting) lets the operator do.

A peak of under an hour is [taken for a spike](a-short-weekly-peak.md), and is not in the variance. Putting it there took such a night from 107% to 102%, with a saving of 0.280. It changes nothing for the test's peak of an hour,
and a spike has much the same room already, since its weekly mean counts both as seen and in the event. It was not kept.

**Why no rule on the week can end it.** Until the peak comes, the farms' readings are those of a feeder whose peak is the same every week. Any check gives both the same limits, and that feeder must get to use its room.
Only the farms' connections bound the other. Several weeks of history would show how far a peak varies, but a farm keeps nine days for the check, and the bound would still be statistical.

**Test.** `test_a_weekly_peak_that_chance_makes_higher_than_it_was_a_week_ago` in `tests/limits/test_unseen_loads.py`, expected to fail.
