# A battery that had stalled stayed idle

Date: 2027-01-06. Area: farm. Test: `tests/farm/test_doubts.py`.

**How it showed.** An independent check tripped an inverter for four minutes while it was told to discharge. Once it could run again it stayed idle, with a clean status, and its farm passed its share (FRM-1).

**Cause.** [The fix for frozen figures](a-gateway-that-froze-every-figure.md) counts discharge that is commanded and not shown. A stall gives the same figures, so the count reached the backup.
That took away the commands, and only a command could have changed the figures.

**Fix.** Once a battery has shown no discharge for its response time and 15 s, the last five minutes of full discharge above the backup go on probes.
A probe is a tenth of the battery's kW, for long enough to show, and is counted too, so the backup holds if the figures are frozen after all. The pause before the next is a tenth of the time since the first.
A count that holds back more than that reserve and a tenth of the battery is reported as `setpoint`, even while no discharge is wanted.

Seconds from the end of a stall until the battery ran, on the tests' rig: 50 kW, a deadband of 2 kW, and a response time that was not yet measured, so probes of 75 s.
A dash is an idle battery for half an hour and an eighth of the stall. Before the fix, every cell was a dash but the first column and the last row's second.

| kWh above the backup | stalled for 4 min | 15 min | 45 min | 3 h | 8 h | 24 h |
|---|---|---|---|---|---|---|
| 1 | 0 | – | – | – | – | – |
| 2 | 0 | 48 | 861 | – | – | – |
| 5 | 0 | 0 | 159 | 672 | 5,142 | – |
| 30 | 0 | 0 | 90 | 210 | 780 | – |

With its response time measured, the last battery ran again after stalls of 24 h and 72 h too, within 1 h and 5.5 h. In a rerun of the first case on real processes, it resumed at the right 6.3 kW.

**Cost.** Behind frozen figures, the last five minutes of the charge are given slowly. A battery that ignores a tenth of its kW doesn't answer a probe.
A crash no longer ends the count, and each restart in a stall uses up some of the reserve. In 50 random stalls with restarts, the mean charge that was left unused fell from 1.19 to 0.84 kWh,
but two with ten restarts or more left 4 and 6 kWh that had been used before.

**Tests.** `test_a_battery_that_stalled_under_a_command…` and `test_a_long_stall_is_reported…` in `tests/farm/test_doubts.py`.

## Still open

A stall can outlast the reserve: the dashes above. The battery is then idle until it is told to charge or its figures move.

No rule ends that and keeps P8. Take a stalled battery, and a frozen one that obeys at a farm whose load rises by what it gives. Their samples are the same, so they get the same commands.
The second allows only so many kWh, so the commands to the first must end too. That is why the meter's answer to a step is not used:
a load that starts with the command, or a diverter that holds the meter still, would pass for a stall and spend the backup.

`test_a_battery_that_stalled_close_to_its_backup_discharges_once_it_can` is expected to fail.
