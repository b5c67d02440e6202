# A slow heartbeat hid the other replicas' clocks from the check of a late reading

Date: 2027-01-06. Area: store. Test: `tests/hostile/test_a_replicas_wrong_clock.py`.

**How it showed.** With a heartbeat of over 1 s, a replica with a fast clock took fresh readings for late, and did not send the control system on (MON-2). With right clocks, each reading
that was just late waited a second. A heartbeat is that slow with `--beat`, or on a feeder of over 10,000 farms. Found by an independent check.

**Cause.** The check allowed a fixed second, both for the age of a heartbeat and for a running replica to store its next.

**Fix.** It allows two heartbeats, as the workers time them, if that is longer. Nothing changes at the default of 0.5 s.

**Test.** `test_it_is_all_the_same_with_a_slow_heartbeat` in `tests/hostile/test_a_replicas_wrong_clock.py`.
`test_late_readings_are_answered_at_once_while_the_clocks_agree` made a wait fail by removing the constant, and now removes the means to sleep.

**Cost.** One more read for each late reading. With a slow heartbeat, the 503 takes two of them.
