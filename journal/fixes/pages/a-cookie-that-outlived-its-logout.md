# Logging out left the cookie good

Date: 2027-01-09. Area: pages. Test: `tests/farm/test_farmer.py`.

**How it showed.** An independent check of the pages put a farmer's cookie back. The operator's page did the same.

**Cause.** A cookie was only a signature, and logging out only asked the browser to forget it.

**Fix.** Both pages keep a list of open sessions, by digest. A list of ended ones would have no bound, and would fail open on a full disk.

**Test.** `test_logging_out_ends_that_session_for_every_copy_of_its_cookie_and_no_other` in `tests/farm/test_farmer.py`, and `tests/page/test_sessions.py`.

**Cost.** Everyone logs in once more after the upgrade.
