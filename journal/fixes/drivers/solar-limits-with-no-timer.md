# Solar limits with no timer

Date: 2027-01-10. Area: drivers. Test: `tests/drivers/test_endings.py`, `tests/timed_caps/test_farm.py`.

**Problem.** A computer that failed left such an inverter above a later export cap, which was a known issue. An independent check of public bug reports found the reverse: a limit that was set for a price held panels at 10 of 50 kW after the controller had stopped.

**Cause.** Both limits were right only while the controller ran.

**Fix.** The fallback is always under the lowest cap ahead. A price sets only a limit that lapses, and closing any driver leaves the inverter at its fallback. See [the decision](../../decisions/states-that-outlast-the-controller.md).

**Cost.** Such an inverter gives up solar from when a cap is announced. Home Assistant's watchdog still goes to its resting value, which may be under the fallback.
