# The report showed the same room as draw and as reserve

Date: 2027-01-09. Area: pages. Test: `tests/report/test_every_cap.py`.

**How it showed.** An independent check of the pages saw a draw of 193 kW beside a measured draw of 270.

**Cause.** Floors and assumed losses are in the measured figure, and were listed again among the reserves.

**Fix.** They have their own table beside the measured draw, which explains the gap.

**Test.** `test_what_the_live_sum_overstates_is_shown_in_the_measured_draw_and_not_again_as_a_reserve` in `tests/report/test_every_cap.py`.
