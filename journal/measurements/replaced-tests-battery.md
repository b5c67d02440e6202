# Tests replaced when the inverter took over the backup

Date: 2027-01-08. Area: tests. Test: `tests/farm/test_doubts.py`.

For an independent check. The old tests were in `tests/farm/test_doubts.py`, and the new ones are in `tests/farm/test_backup.py`, unless said otherwise.
The rig's inverter now keeps a reserve, so with one the backup holds if the controller sets it. Cases marked "either" also run with none.

| old tests | now | weaker? |
|---|---|---|
| Frozen figures with restarts, crashes, a lost count, or a power that thaws first (six tests) | `test_an_inverters_reserve_keeps_the_backup_behind_a_frozen_gauge`, `test_a_gateway_that_freezes_every_figure…` (either), `test_with_no_reserve_a_stuck_gauge…` | **Yes, with no reserve**: both figures frozen is now an open bug, and a restart behind a stuck gauge is a stated limit |
| A gauge that seldom reports, with restarts, an emptied, full or read-only disk, or a stop while starting (five) | `test_a_late_or_coarse_gauge_does_not_spend_the_backup` (either) | With no reserve it may stop up to 7.5 kWh above the backup, not 0.2. Nothing is written, so a full disk is not played |
| Stalls and their probes (five) | `test_a_stall_is_reported…`, `test_a_battery_that_stalled_close…` (either) | Its end is found in 30 s, not 720. After a restart it is reported within 120 s, not 63 |
| Impossible and wrong power figures (three) | `test_a_wrong_figure_for_the_batterys_power_leaves_no_trace` (either) | It asks for over 10 kW near the backup, where two asked for 50 kW far from it |
| Keeping the share near the backup through restarts (two) | `test_a_battery_just_above_its_reserve_keeps_the_share_through_crashes` | With no reserve, a battery inside its margin leaves the share |
| Standby draw in the count, writes of the floor, the old `gauge.json` (three) | gone with their mechanism | |
| `test_sunspec.py`: `test_a_steady_command_is_one_write…` | `…writes_its_timer_and_never_dips` | Two writes, by design; it now checks that there is no dip |
| `test_sunspec.py`: `test_dying_after_any_write…` | the same, and allows the proof's 10 W for 2 s | no |
| `enrolment/test_greeting.py`: `test_a_disk_of_an_earlier_release_keeps_its_listing…` | `test_a_disk_that_names_no_join…` | A disk last saved by 0.3.0 has no share until the owner sends it |
