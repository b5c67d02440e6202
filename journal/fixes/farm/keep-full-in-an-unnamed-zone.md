# Keep full ended hours early for a farmer in another zone

Date: 2027-01-09. Area: farm. Test: `tests/page/test_farm_page.py`.

**How it showed.** An independent check of the pages used a phone in Los Angeles, with a co-op in UTC.

**Cause.** The form's time is the co-op's, and did not say so.

**Fix.** The form names the zone and its present time, and the confirmation names the zone.

**Test.** `test_keep_full_names_its_zone_and_a_refresh_leaves_a_chosen_time_alone` in `tests/page/test_farm_page.py`.
