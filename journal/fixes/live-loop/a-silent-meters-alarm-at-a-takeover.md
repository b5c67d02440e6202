# A takeover dropped a silent meter's alarm

Date: 2027-01-09. Area: live-loop. Test: `tests/live_loop/test_checking_meters.py`.

**How it showed.** Found by an independent check of failovers, on the real programs. `meter_fault` vanished for 35 s.

**Cause.** The last owner's alarms are kept for 84 s, but a new one waited 120 s to name a meter that only checks the sum.

**Fix.** It waits a minute from its first question to the meters. At first it went by its first sum, and a second check found that the alarm never came back while there was none.

**Test.** `test_a_new_owner_names_a_silent_meter_before_the_last_owners_alarm_ends` in `tests/live_loop/test_checking_meters.py`.
