# Solar that nobody had stated hid demand

Date: 2027-01-09. Area: cap-check. Test: `tests/farm/test_solar_limit.py`.

**How it showed.** Behind such panels a farm's demand looked low, so the fallback allowance was too high once the sun went in. Known from the
project's own documents, and listed by an independent review.

**Cause.** The status only asked for the setting.

**Fix.** Until its `[driver]` table states its solar, a farm charges nothing, declares its connection as its peak, and counts at its connection on each day of the check.

**Test.** `tests/farm/test_solar_limit.py`.

**Cost.** Such a farm saves nothing, and takes room from the others.
