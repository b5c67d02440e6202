# The slow start cancelled the regulator's cut

Date: 2027-01-06. Area: live-loop.

**How it showed.** An independent check of [the slow start](a-slow-start.md) stopped ten real farms, whose batteries answer in 6 s, for 4 to 15 s. The draw then peaked at 106% of the cap,
and stayed over it for 25 to 47 s, against 8 to 10 s with no slow start (SIG-4). Batteries were then asked to discharge for nothing.

**Cause.** After a fall in the level, the ramp waited only 5 s. It grew again before the cut could show, and so hid it. The ramp had also been shortened from two minutes to 75 s,
to pass an outside trial, and its test's limit raised from 101% to 103% to suit. That check pointed this out.

**Fix.** The ramp waits 15 s: the slowest answer of a battery that ramps, and one signal. It takes two minutes again, and its tests have their first limits back.
That trial's failure had [another cause](../drivers/a-slow-start-that-waited-for-nothing.md).

In a rerun on real programs, stops of 4, 8 and 15 s peaked at 98, 103 and 104%, and were over the cap for 0, 15 and 27 s. The outside trial passed twice of two, after two starts that timed out in setting up.

**Cost.** A battery takes longer to get back to its whole charging.

**Test.** `test_the_ramp_waits_until_a_cut_can_have_shown` in `tests/live_loop/test_slow_start.py`.
