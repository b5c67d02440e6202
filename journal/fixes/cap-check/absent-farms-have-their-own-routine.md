# Absent farms have their own routine

Date: 2027-01-05. Area: cap-check. Test: `tests/verify/test_planted_bugs.py`.

**How it showed.** With a quarter of 900 farms cut off, all of them milking by robot, the feeder reached 103% on an ordinary day, and `verify` said that P3
was broken. With 40% cut off, the design event itself took it to 108% after a sunny week.
Found by an independent review of 2ad6c1b.

**Cause.** Absent farms were taken to draw as little as 0.4 of their peaks, in the shape of the checked farms' load net of solar. Their design event was built on that too.

**Fix.** In an open slot, and in a sale, they count at their whole peaks, which are of demand with no sun. The shape is left only in closed slots, where it decides
a refusal and nothing charges. On 200 farms the two cases now peak at 86% and 94%.
Farms that never reported have only a guessed peak, which keeps the shape of the others' demand: without it, 24 farms whose largest were never heard did not charge at all.

`verify` had stopped adding any margin to absent farms' true draw, so it could not see the second case. It now replays the design event on their traces too.

**Tried later, to win the saving back.** With a quarter of 48 farms away for six days, the rest keep 94% of their saving. If absent farms count, slot by slot, at no more than
[what the sum of highest days lost with them](what-left-with-absent-farms.md), the rest keep 100%. But that figure is the difference of two noisy sums, and can be far too low.
With room for the noise, at five times its mean, they keep 96%, which is still under the 97% asked. Any one farm could also lower it by its connection. So the peaks stay.

**Tests.** `tests/limits/test_known_loads.py`, the cases with absent farms; `test_the_design_event_is_replayed_for_absent_farms` in `tests/verify/test_planted_bugs.py`. [The cost](what-is-known-adds-in-full.md).
