# The farmer's page replaced a chosen time when it refreshed

Date: 2027-01-09. Area: pages. Test: `tests/page/test_farm_page.py`.

**How it showed.** An independent check of the pages chose a time, and waited two minutes.

**Cause.** The page reloaded whatever the farmer was doing.

**Fix.** A three-line script reloads it, and stops once a field is changed.

**Test.** `test_keep_full_names_its_zone_and_a_refresh_leaves_a_chosen_time_alone` in `tests/page/test_farm_page.py`.
