# A cap above one in force was said to hold

Date: 2027-01-09. Area: pages. Test: `tests/page/test_cap_dialog.py`.

**How it showed.** An independent check of the pages set 700 kW over 500.

**Cause.** The answer described only the new cap.

**Fix.** It names each lower cap that overlaps it.

**Test.** `test_the_answer_is_in_the_coops_zone_and_names_a_lower_cap_that_still_holds` in `tests/page/test_cap_dialog.py`.
