# Tests changed when discharge became a lease

Date: 2027-01-08. Area: tests. Test: `tests/farm/test_backup.py`.

All are in `tests/farm/test_backup.py`. No case with a reserve changed, and no bound on the backup was loosened. See [the decision](discharge-as-a-lease.md).

| test | change | why |
|---|---|---|
| the `farm` fixture | With no reserve, the gauge moves once after the first boot | Otherwise nothing would discharge, and the tests would pass emptily. The fault now meets the longest lease |
| `test_a_stall_is_reported_and_the_battery_runs_as_soon_as_it_ends`, with no reserve | Replaced by `test_a_stall_that_outlasts_the_lease_is_reported_and_ends_at_the_next_charge` | It asked for endless commands on the very samples of the frozen inverter, so no controller could pass both. **This is weaker in time**: P8 wins |
| `test_a_battery_that_stalled_close_to_its_backup_discharges_once_it_can`, with no reserve | It gets a cheap quarter-hour first | The same |
| `test_a_late_or_coarse_gauge_does_not_spend_the_backup`, with no reserve | After the restarts it gets room to charge, and time to discharge. Both bounds are the same | The lease is zero at boot |
| `test_with_no_reserve_a_stuck_gauge_stops_the_discharge_until_it_moves` | At 48 and 55 kWh the fault is looked for after a cheap hour. Idle is within 1e-6 kW | So short a lease ends before a sound gauge must move, and it tapers |

The lease was later taken out, and all of these tests are as they were.
