# An impossible figure that lasted idled a sound battery

Date: 2027-01-06. Area: farm. Test: `tests/farm/test_doubts.py`.

**How it showed.** An independent check made a battery's power read 6,553.5 kW for 30 s. Once the figure was sound again, the battery stayed idle for 315 s, while its farm was over its share (FRM-1).

**Cause.** [Such a figure](an-impossible-figure-for-the-battery.md) was kept out of the gauge's count, but not out of the count of unshown discharge, which took its distance from the setpoint.
Since [the fix for a power figure that thawed first](a-power-figure-that-thawed-first.md), the next sound figure no longer ended that count.

**Fix.** An impossible figure adds nothing to it. The gauge's count already takes the setpoint in its place. No cost is known.
A wrong figure of under ten times the battery's kW is still counted, until the gauge changes or [is due](a-restart-that-made-a-count-endless.md).

**Test.** `test_nor_does_one_that_lasts` in `tests/farm/test_doubts.py`. In a rerun of the case on real processes, the battery was at full power again within 30 s, and stayed there after a restart.
