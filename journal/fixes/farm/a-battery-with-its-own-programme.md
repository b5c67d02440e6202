# A battery that charged by itself in shadow mode was reserved for nowhere

Date: 2027-01-06. Area: farm. Test: `tests/farm/test_records.py`.

**How it showed.** Of 12 farms under a cap of 750 kW, four were in shadow mode, and their batteries charged 100 kW each by their inverters' own programmes.
Every round was published, the other batteries charged too, and the feeder drew 826 to 870 kW with no alarm (P3, RND-10). Found by an independent check of farms and meters.

**Cause.** Demand is the meter less the battery, since the check replays the battery from its allowance. In shadow mode the measured power was taken out all the same, though nothing holds it to any allowance.

**Fix.** In shadow mode, the battery's charging counts as demand, so the check sees it as it does any load. Its discharge is not taken off the demand, since that ends when the farm goes live.
It is taken off the last hour's draw, which is compared with the feeder's meters.

**Test.** `test_what_a_battery_charges_by_itself_in_shadow_mode_is_demand` in `tests/farm/test_records.py`.

**Cost.** That charging stays in the farm's history for a week after it goes live, and takes room from others' batteries meanwhile. It also shapes the make-believe plan and saving.
Until it has been measured, or imported with the meter's history, it is a new load like any other. The discharge is not stored, so for an hour after a restart the last hour's draw lacks it, which errs high.

## What that left

The case that showed it was run again. The logbook now has 121 kW of demand, where it had 22. But its farms' imported history lacks the programme, and the feeder still drew
803 to 875 kW in four rounds of one quarter-hour. In a second run it drew up to 866 kW in the five minutes after that quarter-hour's end, of which the farms had measured under half. Neither run went on for longer.
So the fix keeps a programme in the history, but does not foresee one. [A second fix](a-programme-that-no-history-shows.md) does.
