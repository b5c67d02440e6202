# A farm that was switched off on the day of a new peak got a version published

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

**Cost.** While farms are absent, a seventh of the largest one's connection is not awarded, and can refuse a round on a nearly full feeder. Together with [a fix for filled readings](a-filled-gap-asks-for-discharge.md) that was later undone, single studies with no meter went from 0.702 of the optimum to 0.702 on 30 homes, and from 0.744 to 0.742 on 29 businesses.
A discharge can outlast its overload while absent farms could account for the difference.

Several farms that all have new peaks, and all leave before a sum shows an overload, are outside the fault model.

## Still open: a quiet farm that is off can refuse rounds

An independent check switched off a farm of 30 kW that was listed at 900. Rounds were refused at 994 of 900 kW, where the truth was 790, and nobody was named. This fix caused that.
Such a farm sends the same as one whose last hour was at its connection, for which P3 requires a refusal. Counting only the times of day that no sum has held would narrow it, and is left to try.
`test_a_quiet_farm_with_a_large_connection_stops_no_round_by_being_off` is expected to fail.
