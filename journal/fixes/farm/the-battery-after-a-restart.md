# A restarted farm left its battery out of the last hour's draw

Date: 2027-01-05. Area: farm. Test: `tests/farm/test_records.py`.

**How it showed.** Ten farms were restarted in turn while they discharged 436 kW. The next round raised `sum_above_meter` against two sound meters,
and scaled their readings up by 8%.
Found by an independent review of 2ad6c1b.

**Cause.** A start loaded demand and solar from the logbook, but not the battery's power, which then counted as 0.

**Fix.** It loads that too, for the last twelve intervals, leaving out those of shadow mode.

**Test.** `test_the_last_hours_draw_still_has_the_battery_in_it_after_a_restart` in `tests/farm/test_records.py`.

**Cost.** One more small query each quarter-hour.
