# `status --feeder` exited with 1 and did not say why

Date: 2027-01-06. Area: live-loop. Test: `tests/deployment/test_status_in_an_upgrade.py`.

**How it showed.** Found by an independent check, from reading the code. An alarm anywhere in the cluster set the exit code, but none was printed (MON-1).

**Cause.** The view of one feeder printed only that feeder's details.

**Fix.** It begins with the cluster's alarms and any feeder that is over its cap, and says if rounds are not running.

**Cost.** None. With `--json` the answer is still the feeder's alone, and `status --json` has the alarms.

**Test.** `test_a_feeders_status_names_the_alarm_that_sets_its_exit_code` in `tests/deployment/test_status_in_an_upgrade.py`.
