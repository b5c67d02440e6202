# Keep full gave its charge back in fallback

Date: 2027-01-09. Area: farm. Test: `tests/farm/test_staying_full.py`.

**How it showed.** After a restart, the battery discharged "to keep the farm within its fixed share", at 20 kW of 90. Found by an independent check of
the farmer's page.

**Cause.** The step held the whole quarter-hour's mean to the share, with what a grant had allowed before the fallback.

**Fix.** With keep full on, and a load that has kept to the share, only the present draw is held to it.

**Test.** `tests/farm/test_staying_full.py`.

**Cost.** None known.
