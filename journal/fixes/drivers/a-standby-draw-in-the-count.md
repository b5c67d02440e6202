# An inverter's standby draw was counted as charge

Date: 2027-01-06. Area: drivers. Test: `tests/farm/test_doubts.py`.

**How it showed.** An independent check let an idle inverter draw 4 kW for its heater for ten minutes, behind a gauge that reported every five. The next discharge ended at 39.86 kWh, under a backup of 40 (P8).

**Cause.** All of a positive power was counted as gained for as long as the gauge's figure stayed, and later discharge first used that credit up.
If the draw was one steady figure, it also passed for discharge that the figures didn't show, so a battery near its backup stayed idle (FRM-1). Its author found that while tracing the first.

**Fix.** Charging only makes up for what was counted out, and gives no credit. A draw of up to 5% of the battery's kW hides no discharge.

**Cost.** Real charging since the gauge's last report is not spent until the next.

**Test.** `test_a_standby_draw_counts_neither…` in `tests/farm/test_doubts.py`. In a rerun of the case on real processes, 40.29 kWh were left, as with no standby draw.
