# A battery that was untested since its fault

Date: 2027-01-10. Area: farm. Test: `tests/farm/test_resting_battery.py`.

**Problem.** An independent check of the journal found it there. A stalled battery showed as sound while it rested.

**Cause.** An idle battery can't show whether it works, and the status had only two answers.

**Fix.** `farm status` says that it has not been tested since its fault, until it runs.

**Cost.** None. One that overran, was mended and rests is still shown as faulty for 15 minutes, which has a test that is expected to fail.
