# Going back to shadow mode hid the live statements and the off switch

Date: 2027-01-09. Area: pages. Test: `tests/page/test_farm_page.py`.

**How it showed.** An independent check of the pages went back to shadow mode.

**Cause.** The page showed only the present mode's accounts, and no switch in shadow mode.

**Fix.** Live months are listed beside the estimates, and keep full can always be ended.

**Test.** `test_back_in_shadow_mode_the_live_statements_stay_and_keep_full_can_be_ended` in `tests/page/test_farm_page.py`.
