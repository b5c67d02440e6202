# Slow batteries held a step of only a fifth of the cap

Date: 2027-01-10. Area: live-loop. Test: `tests/live_loop/test_late_surges.py`.

**How it showed.** The project's own measurement. Behind batteries that are 30 s late, a larger step late in a quarter-hour breached its mean, where 60% must be held.

**Cause.** The margin grew too little with the response time. And discharge waited for a whole cut to show, except in the last minute.

**Fix.** For each second of response time beyond 9, a second of that step is kept free of the mean. That alone left means of up to 100.5%, for steps about two minutes before the end. So the time in which discharge does not wait grows too, by five times those seconds.

**Cost.** 1.7% of the cap at a response time of 34 s, and nothing up to 9 s.
