# A farm's clock moved its timed caps

Date: 2027-01-10. Area: clocks. Test: `tests/timed_caps/test_farm.py`.

**How it showed.** In an independent check of the caps, a farm that was 100 s fast lifted its part early, and its branch exported a mean of 110 of 100 kW. One that was 100 s slow drew 124 kW after its limit of 40 had begun.

**Cause.** A farm chose the step by its own clock. It knew its error, but allowed for none under two minutes. The same held for a cut on a branch with no sum, and for its share and fallback allowance under a cut on the feeder.

**Fix.** It keeps to the limits of both clocks, since either may be the wrong one. Until it has compared them it allows two minutes either way. Under 2 s is ignored: that may be the message's delay, and allowing for it stopped charging for one sample in each quarter-hour.

**Cost.** A cap lasts longer by the farm's error.
