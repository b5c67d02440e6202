# The limit on a hang was too near the longest tests

Date: 2027-01-10. Area: tests. Test: `tests/cluster/test_live_loop.py`.

**How it showed.** Beside three times as much work as there were cores, `test_random_faults_with_some_in_mid_hour_break_no_promise[0]` failed. Its simulation had ended after 570 s, with all 12 rounds published, and pytest ended any test at 600 s. The same assertions passed on the run folder that it left. In the same run the limit struck `test_farms_cut_off_for_over_a_day_still_charge_and_keep_a_cap_that_they_never_heard_of` in round 27 of 29, which then never ended.

**Cause.** That limit is there to end a hang. But on an idle machine this test takes 375 s, and another 509 s, so it had become an assertion about the speed of real processes.

**Fix.** It is 1,500 s for every test, which three tests had already asked for by themselves. No fault, seed, workload or assertion changed.

**Also.** Two more tests read a cluster's evidence with no way to fetch what had just moved to history, which had failed a third once. One now fetches it, and the other reads the newest round's, which never moves.
