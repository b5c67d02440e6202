# A restart between a gauge's reports let the backup be spent

Date: 2027-01-06. Area: farm. Test: `tests/farm/test_doubts.py`.

**How it showed.** A gauge reported every 290 s, and the controller was restarted while it discharged towards its backup. It went down to 9.47 kWh of a backup of 10 (P8).
Suspected by an independent check of the clients and connectors, and reproduced by the test.

**Cause.** [The count of what has been discharged](a-gauge-that-seldom-reports.md) since the gauge's last report was only in memory, so the old figure was taken as new.

**Fix.** If [the count was lost](a-restart-that-paused-the-discharge.md), five minutes of full discharge come off the figure, down to the backup and no further. That ends when the figure changes, or after five minutes. Saving the count would have meant a write at every sample.

**Cost.** After a crash, a battery that is that near its backup may not discharge for five minutes. A gauge that reports more seldom than that is not fully covered.

**Test.** `test_nor_does_a_restart_between_its_reports` in `tests/farm/test_doubts.py`.
