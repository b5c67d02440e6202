# A power figure that thawed before the gauge let the backup be spent

Date: 2027-01-06. Area: farm. Test: `tests/farm/test_doubts.py`.

**How it showed.** An independent check froze an inverter's figures for five minutes of discharge. Its power figure then came back, and its gauge reported 240 s later. The battery ended at 37.5 kWh, under a backup of 40 (P8).

**Cause.** A change of either figure ended [the count of unshown discharge](a-gateway-that-froze-every-figure.md). But a new figure for the power says nothing of the energy that has gone.

**Fix.** The count stays until the gauge's figure changes, or for five minutes and 15 s, by when a sound gauge has reported. Each count ends by its own time, so a flickering figure can't build one up.

**Cost.** A battery that had stalled, and whose gauge is slow or coarse, waits that long for its full power. In 50 random runs of sound batteries, the mean charge left unused was 0.11 kWh, against 0.12 before.

**Test.** `test_a_power_figure_that_thaws_before_the_gauge…` in `tests/farm/test_doubts.py`. In a rerun of the case on real processes, 41.2 kWh were left, and 40.3 with a restart.
[Probing](a-battery-that-stalled.md) had by then made the count smaller, too.

**A test that changed.** `test_a_restart_in_a_stall_does_not_outlast…` asked for full power within 30 s of a new power figure, with the gauge unchanged. Those are this bug's samples exactly.
It now asks for that within 30 s if the gauge reports, and within 330 s if it does not.
