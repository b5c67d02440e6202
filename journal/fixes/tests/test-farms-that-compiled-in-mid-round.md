# The tests' farms compiled their planner in mid-round

Date: 2027-01-05. Area: tests.

**How it showed.** `test_a_viewer_scrapes_every_metric_that_an_alert_names` failed once, in a fresh checkout under load: `status` exited with 1. Its log has a version, and then five rounds in
which no farm said anything.
Who found it was not recorded.

**Cause.** A farm's program compiles its planner before it connects. The farms that `tests/deployment/farms.py` runs in one thread did not, so with an empty cache the first round with prices
silenced them all, and `status` rightly said that no farm was in touch. With `NUMBA_CACHE_DIR` empty, three runs of three had that silence, for about 30 s.

**Fix.** Those farms compile first too. No limit, time or assertion of any test has changed.
