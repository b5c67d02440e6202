# Discharge was taken for headroom when power turned cheap

Date: 2027-01-06. Area: live-loop. Test: `tests/live_loop/test_farms_that_return.py`.

**How it showed.** Found by its author while fixing [the same fault at the end of fallback](discharge-taken-for-headroom.md). In a model whose batteries carried 300 kW of
load that no round had checked, the draw went to 122% of the cap as power turned cheap, until the next signal was obeyed (SIG-4).

**Cause.** The level started within the firm allowance and the headroom. But the reading lacked the load that batteries were about to stop carrying.

**Fix.** The level is at most 0 from 10 s before a steep fall in price, until a reading shows the change. It rises from there.

**Cost.** Charging starts later by the batteries' response time, and takes about half a minute to rise. No format changed.

**Test.** `test_so_do_batteries_that_carried_the_load_until_power_turned_cheap` in `tests/live_loop/test_farms_that_return.py`.

**A scenario was replaced.** "replays" in `tests/verify/test_planted_live_bugs.py` silenced the meters just as power turned cheap. The last signal is now at level 0 then, so
replaying it would release nothing. The meters now fall silent an hour later, while batteries charge on the bold allowance. The planted bug and what must catch it are the same.
It broke the firm limit in 8,733 steps, and the run without it broke nothing.
