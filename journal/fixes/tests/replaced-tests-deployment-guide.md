# The deployment guide's tests

Date: 2027-01-08. Area: tests. Test: `tests/deployment/test_guide.py`.

## As strict again

`deployment/test_guide.py` demanded 40 kW of each battery, and failed at milking time, when the feeder has room for 39. Its milking was then moved six hours from the start, so it met only the lightest load.

| | before | now |
|---|---|---|
| the load | quiet only | the height of milking; and then quiet, after every clock is put forward four hours |
| charging at the quiet hour | over 40 kW | over 44 kW, which is 90% of a ninth of the room |
| charging at milking | not tried | over 35 kW, by the same rule. They took 39.3 to 39.5, and 49 when quiet |
| under a cap of 500 kW | under 36 kW | the same; and under 10 kW at milking, from an OpenADR event |
| real drivers | SunSpec and MQTT | and Home Assistant |
| prices | a loaded file | fetched from a stand-in for ENTSO-E. The test under systemd loads the file |
| the wheel | built from a folder | from a git URL. The test under systemd uses the folder |

With fetched prices, the restore first failed to undo a wrong loaded price: by design, it keeps prices that were loaded for times at which the backup has none.
The test now loads that time's price before the backup, as the file used to, and `restore` says what stays.

It ends a quarter-hour by that jump of the clocks, in place of waiting for one, and finds the charging and the event's cap in the month's proof. Home Assistant needs root, so the test is now skipped without it.

`farm check --go-live` passed once against the real Home Assistant, within this test. The test keeps only `--read-only`, since the whole check times a watchdog to 3 s, and a busy machine would fail that by chance.

## The update playbook did not run on a real farm

Its test used local folders and no sudo. Run over SSH to a Debian container, as the manual says, it failed at its first look at the farm's status:
Ansible's `become_user` needs the package `acl` to go from one ordinary user to another. It now uses `sudo -u`, as the guide does.
`test_guide_under_systemd.py` updates a running farm from the real wheel over SSH, and rolls it back.
