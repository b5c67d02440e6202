# A restart with an emptied disk spent the backup

Date: 2027-01-06. Area: farm. Test: `tests/farm/test_doubts.py`.

**How it showed.** An independent check killed a controller in mid-discharge, behind a gauge that reported every five minutes, and started it with `data` emptied. The battery ended at 38.74 kWh, under a backup of 40 (P8).

**Cause.** A missing `gauge.json` was taken for a first start, at which nothing has been given since the gauge's report.

**Fix.** If the logbook is missing too, the count is lost, as with a damaged file: five minutes of full discharge are kept back, for five minutes or until the gauge's figure changes.

**Cost.** A farm that has imported no history does that at its first start too. A folder that is put back from an older copy, or given an import, within those five minutes is still believed.

**Test.** `test_a_restart_with_an_emptied_disk…` in `tests/farm/test_doubts.py`. In a rerun of the case on real processes, the battery paused at 42.15 kWh, and went on once its gauge had reported.
