# `verify` said that P8 was broken where a trace read 0

Date: 2027-01-10. Area: tests. Test: `tests/sim/test_one_controller.py`.

**How it showed.** An independent check of the operator's tools simulated a farm whose demand was 0 for a cheap quarter-hour. With no fault, `verify` reported "battery at 30.00 kW, over 0.00".

**Cause.** A reading of 0 may be a dead meter, so the checker allows no charging on it. The controller took the simulated meter's flicker of a microwatt for demand, and in place of an exact 0 it took the load of the last 15 s.

**Fix.** Demand under a watt, in both the sample and the mean so far, is a reading of 0.
