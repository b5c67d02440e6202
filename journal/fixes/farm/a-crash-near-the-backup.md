# After a crash, a battery near its backup was idle for five minutes

Date: 2027-01-06. Area: farm. Test: `tests/farm/test_doubts.py`.

**How it showed.** An independent check restarted a farm in fallback, which then drew 115 kW on a share of 90 (FRM-1). [That was fixed for a clean stop](a-restart-that-paused-the-discharge.md), but not for a crash or a power cut.

**Cause.** A crash lost the count of what had been discharged since the gauge's last report, so five minutes of full discharge were taken to be gone. An idle battery's figure doesn't change, so nothing ended that early.

**Fix.** Before a command, the controller saves a floor in `gauge.json`: a charge that the battery will still hold if that command runs out with nobody watching. After a crash it goes by the floor, and never by more than the gauge's figure.
The floor moves in steps of 10 s of full discharge, and only within five minutes of the backup. If a write fails the file is emptied, and a file that can't be written gives no floor; the pause is then as before.

Remembering how often the gauge reports was not built: it would have left the pause for every gauge that is slow or coarse.

**Cost.** About 30 small writes each time a battery passes through those five minutes, either way, and a discharge command waits up to 1 s for one. After a crash, the last command's discharge and 10 to 20 s of full discharge more are
kept back until the figure changes. The file gains a field, which 0.3.0 skips. A file of that release has no floor.

**Test.** `test_a_battery_near_its_backup_keeps_the_share…` in `tests/farm/test_doubts.py`, and the three after it. In 120 random runs on the same rig, with crashes, stops and gauges that reported every 3 to 290 s,
the lowest charge was 10.07 kWh over a backup of 10. In a rerun of the first case on real processes, with a kill, the farm drew 90.6 kW over five minutes, against 90.2 with no restart.
One that was killed behind a gauge of 290 s ended at 40.26 kWh over a backup of 40.
