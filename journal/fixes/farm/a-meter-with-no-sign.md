# A meter with no sign passed the check

Date: 2027-01-09. Area: farm. Test: `tests/farm/test_check.py`.

**How it showed.** It passed `farm check`, and the battery then exported 90 kW for 90 s of 90. Found by an independent check that tried other
projects' public bug reports.

**Cause.** The check never took the meter below zero. Export then read as more load.

**Fix.** The check exports a little, and must see it. It is excused only where the battery can't export: the last week's load never fell under its
power, or the inverter holds the meter at 0. For a sign that changes later, [the cross-check](a-battery-that-ran-the-wrong-way.md) eases a steady
discharge after a rise in the draw.

**Test.** `tests/farm/test_check.py`. `tests/farm/test_cross_check.py`.

**Cost.** The check uses more than a quarter of the battery's power for some seconds, and needs a load under that power.
