# A double click cancelled two emergency caps

Date: 2027-01-09. Area: pages. Test: `tests/page/test_cap_dialog.py`.

**How it showed.** An independent check of the pages clicked twice, 200 to 450 ms apart.

**Cause.** The second row moved under the pointer.

**Fix.** The list takes no click for a second after it or the answer above it changes, whoever changed it.

**Test.** `test_the_second_click_of_a_double_click_cancels_no_other_cap` in `tests/page/test_cap_dialog.py`.
