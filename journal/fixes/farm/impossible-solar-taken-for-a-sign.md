# An impossible solar figure was taken for a reversed sign

Date: 2027-01-09. Area: farm. Test: `tests/farm/test_cross_check.py`.

**How it showed.** With solar at -2 GW the battery ran on, and the status was clean. An independent check's probe, which an earlier release passed, found it when it was run again.

**Cause.** [A negative figure](what-the-check-did-not-try.md) had come to count as a silent inverter, whatever its size.

**Fix.** Only one within ten times the connection does. Any other idles the battery, as before.

**Test.** `tests/farm/test_cross_check.py`.

**Cost.** None.
