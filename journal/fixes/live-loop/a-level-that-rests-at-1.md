# A signal that lapsed at level 1 released a firm allowance that had no room

Date: 2027-01-06. Area: live-loop.

**How it showed.** Found by its author while fixing [the hold for idle batteries](idle-when-the-signal-lapsed.md#at-level-1). Other load took a feeder to 90% of its cap
while batteries waited for the cheap hours. The signal was lost, they went to their firm limits, and the draw was 146% of the cap (SIG-4).

**Cause.** Idle batteries give the regulator nothing to cut, so under its aim the level rests at 1. That sets no hold.

**Fix.** The level is at most 1023/1024 while, for one of the next four quarter-hours,

    its usual load + the unchecked load in the reading + its firm room > its cap

Four always reach the next round, which sees the load. The unchecked load is the reading, less the usual load now, less all that batteries may be charging.
Batteries wait for a steep fall in price, so for the quarter-hours from such a fall on, none of the reading is put down to charging.

**Cost.** If the signal is lost then, an idle battery doesn't charge until another signal or a later round's outcome, even if part of its allowance would have fitted.
In studies of 24 metered farms over three days (seed 1), the rule never lowered a level under the window tariff, with plain or spiky loads. Under market prices
it lowered 1.4% of them, and the saving went from 2,172.85 to 2,172.43. The saving lost by a farm that is cut off under such a level was not measured.

**Test.** `tests/live_loop/test_lost_at_rest.py`. The case that showed it now stays at 90%.

That left batteries that start with no steep fall in price. [A later rule](the-part-of-firm-that-fits.md) covers them, and has replaced this one.
