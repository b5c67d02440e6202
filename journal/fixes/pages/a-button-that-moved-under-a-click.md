# A click on "Set the cap" was lost

Date: 2027-01-09. Area: pages. Test: `tests/page/test_cap_dialog.py`.

**How it showed.** Once in CI, a second emergency cap got no answer, and the first one's confirmation stayed.

**Cause.** The dialog was centred, so the first cap's new row lifted the button by 17.8 pixels, which is half its height. If that came between the press and the release,
the browser made no click. The failed run left no trace of its events, so this is inferred from that measurement. A banner or a new round could move any other button or link so.

**Fix.** The dialog hangs from the top. And the page draws nothing while a pointer is down, for up to 2 s.

**Tests.** `test_the_dialogs_button_stays_in_place_when_the_list_grows` and `test_the_page_keeps_still_under_a_click_but_not_under_a_press_that_lasts` in `tests/page/test_cap_dialog.py`.

**Cost.** Under a long press, what is shown can be 3 s older.
