# A level just under 1 was shown as 1.00

Date: 2027-01-06. Area: pages.

**How it showed.** An independent check pointed it out. At a level of 0.999, which can leave idle batteries nothing after a lapse, `lowmere status` and the page showed 1.00.

**Cause.** Both rounded to two places.

**Fix.** Between 0.99 and 1 they show three places, and at most 0.999. It costs nothing.

**Test.** `test_a_level_that_sets_a_hold_is_not_shown_as_1` in `tests/deployment/test_held_status.py`. The page's line has none.
