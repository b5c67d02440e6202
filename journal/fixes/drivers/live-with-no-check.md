# A farm could go live with no check

Date: 2027-01-09. Area: drivers. Test: `tests/farm/test_check.py`.

**How it showed.** `shadow = false` was enough, and the check passed a watchdog of 7 s. Known from the project's own documents, and listed by an
independent review.

**Cause.** Only a failed check was stored. The test of the timeout had 3 s of slack.

**Fix.** `farm run` needs a stored pass, with a digest of the `[driver]` table and its profile. It is beside the config, so that a lost data folder
needs no visit, and an old one brings no pass back. The slack is gone, and the timeout gets three tries instead. The `trace` driver needs no pass.

**Test.** `tests/farm/test_check.py`.

**Cost.** Every live farm must be checked again at this upgrade.
