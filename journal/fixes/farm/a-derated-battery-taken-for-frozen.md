# A derated battery was stopped as frozen

Date: 2027-01-09. Area: farm. Test: `tests/farm/test_cross_check.py`.

**How it showed.** It gave a steady 60 of its 100 kW while the load switched, and was stopped for up to 26% of the time. Found by an independent check
of the fixes at the farm, before any release.

**Cause.** The cross-check judged steps between two setpoints that were both beyond what it could give.

**Fix.** It takes three such steps in a row, each followed by the meter: ignoring them all hid a figure that had frozen low.
 A first rule wanted both setpoints a tenth beyond the figure, and still stopped one farm of three.

**Test.** `tests/farm/test_cross_check.py`.

**Cost.** None known.
