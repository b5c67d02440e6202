# The slow start waited although its room was there

Date: 2027-01-06. Area: drivers.

**How it showed.** In an outside trial with real programs, the farms' broker was down for 20 s. A minute later the draw was still under 90% of the cap, which failed the trial.
It had passed once before, narrowly. [The slow start](../live-loop/a-slow-start.md) caused it.

**Cause.** The farms reported the fault, so the owner brought the level back down to keep their room. The ramp takes every fall for a full feeder, and waited for 35 s with the draw at 70%.

**Fix.** The rule for its first step now holds throughout: a battery may take 2% divided by how far the level is above where it was before the stop. Once the level is back there, it takes all.

In 12 runs of the model, with and without switching loads, no peak was higher than before.

**Cost.** If the level came back down because other load took the room, the batteries start at once, as they do when the level never rose.

**Test.** `test_so_does_one_whose_level_comes_back_down…` in `tests/live_loop/test_slow_start.py`.
