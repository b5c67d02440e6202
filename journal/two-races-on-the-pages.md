# Two races on the pages

**How they showed.** In CI, once each.

**An order was hidden.** After three refused rounds, the list of feeders no longer said "Held to shares". With 110 feeders, three had been refused before the page loaded. It now says both. `test_the_worst_of_110_feeders_comes_first_and_any_can_be_found_on_a_phone` showed it.

**Keep full was not shown.** The likely cause, from the code: two reads of the switch overlapped, and the earlier ended last. They now take turns. `test_back_in_shadow_mode_the_live_statements_stay_and_keep_full_can_be_ended` showed it.

Neither has a test that fails every time without its fix.
