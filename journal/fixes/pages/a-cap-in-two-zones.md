# The cap's dialog gave one end in two time zones

Date: 2027-01-09. Area: pages. Test: `tests/page/test_cap_dialog.py`.

**How it showed.** An independent check of the pages set a cap in Auckland.

**Cause.** The server's sentence is in UTC, and the list was in the co-op's zone, unnamed.

**Fix.** The page converts the sentence, names the zone, and says that times are widened.

**Test.** `test_the_answer_is_in_the_coops_zone_and_names_a_lower_cap_that_still_holds` in `tests/page/test_cap_dialog.py`.
