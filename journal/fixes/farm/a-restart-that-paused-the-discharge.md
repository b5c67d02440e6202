# Any restart paused a battery that was near its backup

Date: 2027-01-06. Area: farm. Test: `tests/farm/test_doubts.py`.

**How it showed.** An independent check of [the fix for a slow gauge](a-gauge-across-a-restart.md) restarted a farm in fallback, with a gauge that reports twice a second. The battery was idle for five minutes,
and the farm drew 115 kW where its share was 90 (FRM-1). It also killed a controller before the logbook's first write, and that battery went to 39.06 kWh of a backup of 40 (P8).

**Cause.** The pause ends when the gauge's figure changes, which an idle battery's doesn't. And the logbook, which is written every three minutes, was the only sign of a restart.

**Fix.** A farm with a backup writes the count to `gauge.json` at a clean stop, and takes it up again. At each start it marks the count as lost, so that only a crash leads to the pause, and every crash does.

**Test.** `test_nor_does_a_restart_between_its_reports` and `test_a_battery_near_its_backup_keeps_the_share…` in `tests/farm/test_doubts.py`.

**Cost.** A new file, written at each start and stop. Older programs ignore it.

The pause after a crash was [fixed later](a-crash-near-the-backup.md).
