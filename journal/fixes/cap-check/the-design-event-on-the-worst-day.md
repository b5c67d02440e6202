# The design event on a weekly peak at farms with batteries

Date: 2027-01-05. Area: cap-check.

**How it shows.** An independent check gave 80 farms of 200, all with batteries, a weekly peak of 45 kW, and raised all demand by the design event's 28% on that night. With no meter, and batteries that are never full,
the feeder drew 109% of its cap. Of 1,287 random nights on 40 to 100 farms, each a past day moved and raised within the event, 15 breached. After [two](a-short-routine-that-moves.md) [fixes](shifts-that-the-sum-skipped.md), 10 of those do, by up to 6%, all with the whole rise.
A second check traced them. Seven are this bug: they hold the cap once the weekly peak is taken off the farms with batteries. Six of the seven are moved too, and the excess is then the one under the limits of the slot that it came from.
Two are [a short routine that is late](../tests/a-short-routine-that-is-late.md), and one is [a smaller shift under a lower allowance](smaller-shifts-under-a-lower-allowance.md).

**Cause.** The sum held the event as a mean over the week, and the check raised the worst day's excess by the same 28%. But that excess is only what is over the farms' limits. On the other days
those limits absorb the rise, and on that day they absorb none of it.

**What was tried.** Counting the rise on every farm's own highest demand, with none absorbed, holds the cap (94%). But it took a third of the charging from a feeder whose load is half of its cap, and half of it at 60%.

**Fix.** For the coming 90 minutes the sum holds the event's draw itself: on each of the seven days and on today, with every shift, under the search's two lower points.
Any candidate draws no more than one of those, plus what batteries can charge by the rest of its allowance. The worst must fit. The spread is on top of a day that is on time, and goes towards one that is moved, as before.

That replaces three estimates: the nine shifts under the first candidate, the worst day's excess that was moved with them, and what joining farms added to it. Later slots, which only guide plans and the search, keep an estimate.

The test's night now draws 97%. Of 300 new random nights on 60 farms, with routines mostly at farms with batteries, 38 breached before, by up to 18%. After the fix seven did. Three of those were [another bug](a-rise-that-was-taken-for-spikes.md), which is fixed.
In the other four, tonight's own chance took the load above the past day's in the event: three by up to 1.1% of the cap, and one by 12%, where 19 farms' large loads varied by 30%. The first of the three had been closed before.
A week holds one sample of a weekly peak, and the spread is that of the slot's own days, so [that stays statistical](../../../docs/cap-check.md#what-it-does-not-promise). Mean charging on the 300 nights went from 21.7% of the cap to 21.2%.
It is an [open bug](../../../docs/known-issues.md#the-cap): `test_a_weekly_peak_that_chance_makes_higher…` in `tests/limits/test_unseen_loads.py` is expected to fail, at 105% of the cap. [Wider spreads were tried](one-sample-of-a-weekly-peak.md).

**Tests.** `test_the_design_event_on_a_weekly_peak_at_farms_whose_batteries_give_way` and the two after it, in `tests/limits/test_unseen_loads.py`.

## Cost

Shares of the optimum by an outside scorer, in one study each on seed 0, which the sum's noise moves by 0.01 or more. None had a breach.

| | before | with this fix and the swing's | with all of this change |
|---|---|---|---|
| `small`, 30 homes | 0.282 | 0.286 | 0.281 |
| `window`, 200 dairy farms | 0.727, at 9a25291 | 0.735 | not run |

- **The search can start too high.** It goes by the later slots' estimate. Where that is far too low, even the far point fails: in the test's night, two of the hour's four slots close, with 18% of the cap to spare.
  Carrying the last interval's event on for an hour opened them, but `small` then saved 0.265, so it was not kept.
- **A feeder's first hour gains.** With readings that vary by 60%, it draws 90% of the cap, where it could not charge.
- **The sum** has 1,930 values, not 1,072, and 2,522 with a meter, not 1,664. A share is 44 KB, or 57 KB, which is 14 MB more a month. A proof's work grows as the square of its length; turnaround was not measured.
- **Formats.** `sum_format` is 3, so farms and owners of format 2 pass each other's questions and answers over, and [must be upgraded together](../../../docs/replicas.md#from-2ad6c1b). The longest sum has 4,182 values, so a farm's message may be 96 KiB, not 64.
  The check's state loses a field, which is skipped in an older one. `lowmere verify` can't recompute the sums of a run that was recorded in format 2.

## Privacy

Each reading is in more sums, so it shows more. The attacks of `benchmarks/privacy` ran on 30 farms with no meter, for 30 days and one seed, with new clues from the event's days.
This is the variance recovered from one record, without those clues and with them:

| farm | in all | of its changes from day to day |
|---|---|---|
| typical | 52%, 53% | 3.1%, 3.9% |
| middling, and made to miss checks | 88%, 89% | 11%, 17% |
| largest, likewise | 79%, 84% | **31%, 49%** |

That makes [an open bug](../../decisions/privacy-attacks.md) worse, and is kept because the cap comes first. A metered feeder was not run again, and may show more.

Replicas that cheat could [already read single days](../store/single-days-and-cheating-replicas.md). The longer limit gives them more candidates and looks; `benchmarks/cheating` was not run again.

## Tests that changed

| test | why | now |
|---|---|---|
| `test_the_last_hours_miss_covers_a_rise…[off]` | It must breach once today is taken out, and today is now in the event too | It takes today out of both |
| `test_oversized_and_malformed_messages…` | The limit of a message | The same two sides of 96 KiB |
| `test_readings_can_be_rebuilt_only_without…` | The sum holds more | The attacker also reads the event's days, under the same limits |

`test_it_does_not_charge_from_the_start_of_a_deep_cut` failed at first, and is unchanged. The new layout drew the noise afresh, and a long tail in one half hour's highest demand closed ten slots of the next day's fallback.
The sum now holds that demand twice, as itself and as the mean plus the swing, so the check takes the lower. The mean has no allowance for rounding, so the second can be a little low by chance, where the first can't.
