# The page sent a farmer to check the line of a revoked farm

Date: 2027-01-09. Area: keys. Test: `tests/page/test_page.py`.

**How it showed.** An independent check of the pages revoked a farm.

**Cause.** A feeder's detail did not say why a farm was silent.

**Fix.** It lists the revoked ones, and the page and `status` name them so.

**Test.** `test_nobody_is_sent_to_check_the_line_of_a_revoked_farm` in `tests/page/test_page.py`.
