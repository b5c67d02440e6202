# A frozen battery figure made the battery export

Date: 2027-01-09. Area: farm. Test: `tests/farm/test_cross_check.py`.

**How it showed.** The battery's power stopped reporting during a discharge. The battery fed the grid at up to 70 kW, with a clean status. Found by an
independent check of the farm and its drivers.

**Cause.** A frozen figure was found only if the meter's was frozen too.

**Fix.** [The cross-check](a-battery-that-ran-the-wrong-way.md) takes a figure that stays put, while the meter follows a step, for silence. Letting
Home Assistant's figure go stale by its age was not chosen: many sensors report only changes.

**Test.** `tests/farm/test_cross_check.py`. On the real programs it exports for 0 s of 90.

**Cost.** A figure that freezes under a steady setpoint is found only at the next step.
