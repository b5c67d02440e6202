# An independent check of the fixes to export and devices

Date: 2027-01-10. Area: export.

The checker wrote none of the fixes. It began at cca02e42, on a busy machine. Replicas and farms were the real programs, as separate processes, with one replica and stand-in devices over MQTT and Modbus. Each case ran once unless the table says otherwise.

## Finds

| case | now | 0.7.0 | result |
|---|---|---|---|
| `farm check` at dusk, in shadow mode under an export cap | panels give 2 of 50 kW next day | 50 kW | [fixed](../fixes/drivers/a-check-left-solar-limited-in-shadow-mode.md): 50 kW |
| A Huawei on a feeder of 2,500 kW, checked at 745 kW, with no `firm_cap_kw` | never charges, in two runs. With a firm cap, 50 kW | 50 kW | open. With no firm cap the fallback allowance is always 0, and the switch needs one above 0. The status and the manual now name the setting |
| Model 123, and a cap of 800 kW on export in three days. All connections add up to 621 kW | panels go from 40 kW to 0 at once | 40 kW | open. A farm's share is 0 under any cap that no round has dealt out |
| Four of a branch's nine farms run 0.7.0, and its export cap is set, then lowered | both times, all nine export 0 until the next round, with `export_cap_unheld`. With no old farm they go straight to their parts | not run | a cost of the upgrade, left as it is |

Both open finds follow from [leaving no unsafe state](../decisions/states-that-outlast-the-controller.md), and reach further than that entry says. Their tests are in `tests/drivers/test_endings.py`.

## What held

- A branch's export stayed at 489 of 500 kW through a restart of the replica, with and without old farms, and came back to that after a farm's restart.
- Farms whose disks took 0.7 and 1.3 s to sync went on charging. One at 3 s missed a check, as on 0.7.0, and came back. The others dipped as those rounds ended: to about 9 of 50 kW once, and to 28 on 0.7.0.
- Clocks 4 s fast and 25 s slow cost no charging. A site with a limit of 50 kW drew 49 to 50.
- A revoked farm stopped charging, and charged again after a new join.
- A Victron whose meter is unit 200 passed its check, and charged.

## The tests that the fixes changed

| change | as strict? |
|---|---|
| `whole/caps.py` and `site_limits.py` excused all export on the feeder while any `*_needs_solar` alarm was up | No. Now only the solar that each farm was told is needed is excused, while that alarm is up |
| They excused any farm whose program was stopped | No: its fallback must hold the caps that it has heard. Now only one that stopped before it could hear a timed step is excused |
| `status` may show the true draw at the instant that a meter was read | Yes. That draw is true, and lies in the same window |
| A site's import is judged against its load with all its sun; the proof's rows by name | Stricter |
| `tests/farm/rig.py` saves in place | No assertion is weaker, but its tests no longer run the way that real farms save. `farm/test_slow_disk.py` and whole nodes do |
| `whole/taps.py` boots a copy only once the disk has caught up | Yes, for what a farm has acknowledged |
| `limits/test_section_moves.py` lets a head with no installed site have under 8 | Yes. It has no sum |

With the narrower excuses, `--trees` seeds 0 to 17 pass. So do the harsh seeds 1, 2, 4 and 5, and nine tests of caps on export and sites. A wider run was cut short with one unnamed failure in 38 tests. That was probably the planted `floors_hide_an_overload`, which fails alone, and failed before this change. The changes to the drivers' stand-ins, and to the tests of timed caps and enrolment, were not read.

## Leads

- Large saved states, a rollback with one, and systemd's watchdog were read but not run.
- An MQTT farm's copy of its charge has no age, and a stop drops its last 30 s of changes.
- The dip in charging beside slow disks was deeper than on 0.7.0, in one run of each.
