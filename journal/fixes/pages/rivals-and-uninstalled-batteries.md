# Rivals used batteries that Lowmere can't steer

Date: 2027-01-05. Area: pages. Test: `tests/report/test_commands.py`.

**How it showed.** With 10 of 20 sites not installed, the same run was given 33% or 74% of the optimum, by whether those sites were listed with
batteries.
Found by an independent review of 2ad6c1b.

**Cause.** `Accounting` ignored `installed`, so the rivals and the optimum ran those batteries.

**Fix.** It gives such a site no battery.

**Test.** `test_rivals_leave_the_battery_of_a_site_that_is_not_installed_idle` in `tests/report/test_commands.py`.

**Cost.** None.
