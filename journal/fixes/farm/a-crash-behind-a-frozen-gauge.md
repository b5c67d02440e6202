# After a crash while only its gauge was frozen, a battery spent its backup

Date: 2027-01-06. Area: farm. Test: `tests/farm/test_doubts.py`.

**How it showed.** An independent check held a gauge at 46 kWh, with the power figure live, and killed the controller after 5.4 kWh of discharge. The battery was at 39.3 kWh and falling when the run ended, under a backup of 40 (P8).

**Cause.** [What a crash may have lost](a-crash-behind-frozen-figures.md) counted as unshown discharge, and so ended 315 s after the power moved. With no crash, the gauge's count keeps it until the gauge's figure changes.

**Fix.** It now lasts until that figure changes too, also through a clean restart.

**Cost.** A coarse gauge may not move before the count reaches the backup. The rest then stays unused until charging moves the gauge. Once the power has moved, charging behind a frozen gauge doesn't reduce the count.
These are kWh left after random runs on the tests' rig, with one to five restarts, most of them crashes, and a backup of 40 kWh:

| gauge, 20 runs each | before: mean (range) | after |
|---|---|---|
| frozen | 33.80 (19.17 to 39.23) | 42.26 (40.33 to 45.44) |
| fine | 40.00 (40.00 to 40.03) | 40.01 (40.00 to 40.11) |
| in steps of 2 kWh | 41.72 (40.56 to 42.02) | 41.91 (40.56 to 43.13) |

**Test.** `test_a_crash_while_only_the_gauge_is_frozen…` in `tests/farm/test_doubts.py`. In a rerun of the case on real processes, 40.78 kWh were left seven and a half minutes after the crash, and 40.28 with a live gauge.
