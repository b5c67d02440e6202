# A reversed battery figure was never noticed

Date: 2027-01-09. Area: farm. Test: `tests/farm/test_cross_check.py`.

**How it showed.** Under a steady 80 kW the battery started three times in 90 s, and the logbook had 63 kW. Found by an independent check that tried
other projects' public bug reports.

**Cause.** The only live test needed 30 s of one wrong figure, and each burst was shorter.

**Fix.** [The cross-check](a-battery-that-ran-the-wrong-way.md) stops a battery that reads against every recent setpoint. If the meter disproves the
figure, the sample is not filed.

**Test.** `tests/farm/test_cross_check.py`. On the real programs the logbook now has 80 kW, and the status names the fault.

**Cost.** None known.
