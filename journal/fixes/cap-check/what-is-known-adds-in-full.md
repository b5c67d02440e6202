# What is known adds in full

Date: 2027-01-05. Area: cap-check. Test: `tests/sim/test_sudden_caps.py`.

Seven bugs of the cap check were mended together, in its one inequality. This entry has the whole, and its cost. Each bug has its own:
[absent farms' routines](absent-farms-have-their-own-routine.md), [a rise that was seen](a-rise-that-was-seen.md),
[a weekly peak](a-weekly-peak.md), [lost readings](a-farm-that-lost-its-readings.md),
[the design event on homes](the-design-event-on-homes.md), [smaller events](events-smaller-than-the-design-event.md), and [a farm that hides its draw](a-farm-that-hides-its-draw.md).

    before   sum + reserve        + safety * sqrt(event^2 + spread^2 + miss^2 + one_off^2)
    now      sum + reserve + seen + safety * (sqrt(event^2 + one_off^2) + spread)

## Formats

- The sum grew from 770 values to 1,016, and with a meter from 834 to 1,080. A farm's share grew from about 18 KB to 23 KB. Turnaround was not measured again.
- Farms and replicas must be upgraded together. A farm of the other release draws a sum of another length, so it is left out and reserved for.
- The check's stored state gained fields with defaults, so an older one is read. `why` shows an older round with the total and margin that it had, but without its `miss` term.

## What it costs

Shares of the optimum in whole studies, one run each, on seed 0. None has a breach now. The sum's noise moves a share by 0.01 or more.
All were run while the expected noise was still taken off the worst of the nine shifts. That was no bound, and is gone, so feeders with no meter now get a little less: the 30 homes 0.292.

| | before | now |
|---|---|---|
| `window`, 900 farms; before the fix for smaller events, and with a spread a fifth narrower | 0.876 | 0.851 |
| `window`, 200 farms | 0.844 | 0.754 |
| `autumn`, 269 homes | 0.711 | 0.562 |
| `january`, 29 factories | 0.711 | 0.554 |
| 30 homes | 0.577 | 0.316 |
| `window`, 200 farms, meters | 0.929 | 0.917 |
| `autumn`, meters | 0.925 | 0.904 |
| 30 homes, meters | 0.907 | 0.862 |
| 30 other homes, with a shock | 0.602, 7 breaches | 0.438 |

**Small feeders with no meter pay most.** Their old shares came from charging on nights when the design event would have passed the cap. An operator who knows that
no such event comes lowers `design_rise` or `design_shift_h`, and feeder meters remove most of the trade. With a quarter of 48 farms cut off for six days, the rest keep 94% of their saving, where a test had asked for 97%.

## What else was tried

In a model with batteries that are never full, a shock (a quarter more, and on time, late or early) was replayed in every cheap hour. *Room* is the mean charging then, as a part of the cap.

| rule, on 269 homes | room | hours in which a shock breaches, by its shift |
|---|---|---|
| before | 0.321 | 18 to 44% |
| the event on top of today only, and the worst day by itself | 0.283 | 8 to 33% |
| a spread of one deviation, and the larger of event and one-off | 0.226 | 5 to 18% |
| the event on top of the worst day | 0.201 | 3 to 13% |
| **that, with the spread raised by the event, and every shift** | 0.165 | 3 to 5% |

What is left is in [known issues](../../../docs/known-issues.md). Another way of bidding, which backs off sooner after a shock, was not taken over: it changes the ladder, and helps only while both meters read low.

## Privacy

`benchmarks/privacy` on 30 farms, one seed, with new clues from each day's sum and from farms' own highest demands. The nine shifts came later, and are more looks at the week's mean.
With all clues, the variance recovered went from 51% to 54% for a typical farm, from 74% to 77% for the largest, and stayed at 87% for a middling one.
**Of the changes from day to day, it went from 16% to 25% for the largest farm**, from 7% to 10% for the middling one, and from 2.2% to 2.6% for a typical one.
Replicas that cheat can now ask for single days' readings directly; `benchmarks/cheating` was not run again.

## Tests that changed

No test of safety was loosened. These asked for a saving that the fix costs, or needed charging as a premise:

| test | change |
|---|---|
| `test_farms_that_still_hear_lose_little` | 97% of their saving, now 92%; it is 94% |
| `test_the_last_hours_rise_costs_little_where_the_limits_absorb_it` | it was of a late milking, which now counts in full |
| `test_the_lowest_price_that_passes_fills_the_cap` | the true mean *and what was seen* fill 97% of the cap |
| two tests of a farm with no signal, in `test_bids.py` | at 11:00, since that feeder has no firm allowance at midnight |
| `test_an_earlier_policy_comes_back_once_under_a_new_number_even_in_a_pause` | the earlier allowance is 0.1 lower, not 0.05, so that it still passes |
| `tests/sim/test_sudden_caps.py` | half the load, so that batteries charge before the cut |
| `tests/verify/test_operated.py` | the rule is `default-mean`: the default one's parameters hardly move, so a wrong merge could be the same as the right one |
| the "off" halves in `test_mechanisms.py` | they switch off the new terms too |
