# A gauge that seldom reports let the backup be spent

Date: 2027-01-05. Area: farm. Test: `tests/farm/test_doubts.py`.

**How it showed.** With an exact gauge that reported every 290 s, which the drivers' page allows, a 50 kW battery went down to 8.58 kWh of a backup of 10.
Found by an independent review of 2ad6c1b.

**Cause.** The control step took the gauge's last figure for the present charge, and tapers over only 45 s.

**Fix.** While the figure stands still, `control/gauge.py` takes off it the net discharge that has been measured since it last changed. It never adds to it.

**Test.** `test_a_gauge_that_seldom_reports_does_not_let_the_backup_be_spent` in `tests/farm/test_doubts.py`.

**Cost.** None with a prompt gauge. A gauge that is stuck now lets out no more than it shows.
