# A farm that was switched off on the day of a new peak got a version published

Date: 2027-01-09. Area: cap-check. Test: `tests/limits/test_least_and_most.py`.

**How it showed.** Found by an independent check of the rounds. A farm had a new peak within its listing, and rounds were refused. It was switched off, and a version was published at a true 938 of 900 kW (P3).

**Cause.** An absent farm counted at its declared peaks, which end at midnight so that they show no reading's hour (P5).

**Fix.** No declaration covers a farm's last day, so that day is bounded by its connection (`core/limits/unsummed.py`). As in the fault model, this counts for any one absent farm.
Where a sum has shown an overload, it counts for all that are absent or have lost readings: the overload stands while they could account for it. Neither rule needs new state.

| option | why not |
|---|---|
| Declare a new peak at once | It shows the peak's hour |
| Every absent farm at its connection for a day, always | Connections add up to several caps. At three, a quarter of the farms would take 11% of the cap. Argued, and not built |
| Any one farm with a new gap too, always | An hour's gap then refused rounds where connections were large beside the cap |
| Any one absent farm in a round with no sum too | Nothing is published then. A metered feeder of six farms got awards up to 89% of its cap, where it had over 95% |

**Tests.** `tests/limits/test_least_and_most.py`, with a seeded one that the true mean is within the sum with its reserve.

**Cost.** While farms are absent, a seventh of the largest one's connection is reserved, and can refuse a round on a nearly full feeder. Together with [a fix for filled readings](a-filled-gap-asks-for-discharge.md) that was later undone, single studies with no meter went from 0.702 of the optimum to 0.702 on 30 homes, and from 0.744 to 0.742 on 29 businesses.
A discharge can outlast its overload while absent farms could account for the difference.

Several farms that all have new peaks, and all leave before a sum shows an overload, are outside the fault model.

## It refused rounds for times of day that the peaks did cover

An independent check switched off a farm of 30 kW that was listed at 900. Rounds were refused at 994 of 900 kW, where the truth was 790. The fix above caused that, and counted the farm's last day at every time of day.

A farm that declared its peaks today now counts at its connection only from the quarter-hour before midnight UTC until now. Its other readings are in those peaks. The state keeps the day, and the farms that have not declared on it. An older state has neither, and counts as before. An overload that a sum has shown still stands against the whole day, since a lost disk may have kept a peak from ever being declared.

A farm listed at half the cap misses one round, on a feeder that is at 97% for one hour a day. Of the 24 rounds that it might miss:

| the full hour, UTC | refused before | refused now |
|---|---|---|
| 07:00 | 24 | 17 |
| 18:00 | 24 | 6 |

The saving on 29 businesses did not move: 0.714 of the optimum on one seed and 0.745 on another, both before and after. [Their loss has other causes](where-the-saving-went.md).

**Tests.** `test_a_farm_that_is_off_stops_no_round_before_the_feeders_full_hour_has_passed_unseen` and the next two.

## Still open: a quiet farm that is off can refuse rounds

Once the feeder's full hour has passed with the farm away, no fix is possible. Take that farm, and another that lost its link and then drew its whole connection for that hour. Neither sends anything. The second one's week puts the sum over the cap, so P3 requires a refusal, and the owner can't tell them apart. `test_a_quiet_farm_with_a_large_connection_stops_no_round_by_being_off` is expected to fail, and `test_a_peak_that_no_sum_held_counts_when_its_farm_is_switched_off` is its twin.

Refusals from the full hour until midnight are needless if a sum since that hour held the farm. That sum could bound the total, but only while no farm has joined, imported readings or regained lost ones. That is more to remember, and each slip would break P3. It was argued, and not built. A refusal costs that hour's learning, and the quarter-hours with room are still sold.
