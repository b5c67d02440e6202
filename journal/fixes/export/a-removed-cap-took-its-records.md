# A cap that was removed took its last records with it

Date: 2027-01-09. Area: export. Test: `tests/live_loop/test_handover.py`.

**How it showed.** Found by an independent reading of the alarms, and shown in a test. Removing a branch or the export cap ended its breach alarms, and its running quarter-hour never reached the proof.

**Cause.** The owner stored the means of present caps only.

**Fix.** It keeps a removed cap's means, and hands them on for two hours.

**Test.** `test_a_cap_that_is_removed_keeps_its_breach_and_its_last_quarter_hour` in `tests/live_loop/test_handover.py`.
