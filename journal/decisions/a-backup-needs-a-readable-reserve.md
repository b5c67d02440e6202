# A backup needs a reserve that is read back

Date: 2027-01-10. Area: farm. Test: `tests/farm/test_backup.py`, `tests/farm/test_check_sound.py`.

**Problem.** Where the driver could not read the inverter's reserve, `farm check` had the installer set it by hand, and the controller counted the energy in case it was
lowered later. A gauge that was too high, yet moved with the energy, still took a backup of 40 kWh down to 7. The count was 196 lines, and a file on the farm's disk.

**Options.**

| option | result |
|---|---|
| Keep the count | The known issue stays: a battery that charged by itself shows the same figures |
| Delete the count, and keep a margin while the reserve is silent | Tried. With the reserve gone and the gauge stuck or wandering, restarts took the backup from 40 kWh to as little as 10. Dropped |
| **No discharge without a recent report of the reserve** | Chosen. No gauge can matter. The count, its file, the margin and the steps by hand are deleted |

A report holds for 100 s, and a lost one is asked for again every 15 s, so a few lost answers stop nothing.

**Cost.** A farm with a backup and no readable reserve stops discharging until its driver gets one, or it lists no backup. In fallback it then can't hold its share by
discharge. The included SMA profile is such a driver. Where the reserve is read back, nothing changes.

`record_pass` with no findings, which only tests call, marks its pass as for stand-in devices. Those have exact gauges and often no reserve, so they stop by the gauge alone.

## The check takes no step that could pass a limit

- It raised the reserve above the charge, and an inverter that refills at once drew 80 kW on a connection of 69. It now does so only if the connection has room for the
  battery's full power. Otherwise the reserve goes to the charge, and the battery is discharged to it: up to 1% of the battery, or about 10 minutes at 200 kWh and 50 kW.
  A driver that rounds the reserve up past the charge, in steps of over 1%, still has it there for up to 15 s before the next level is tried.
- An inverter that ignores its reserve is seen to do so only about 1% below it. With the highest reserve at the backup, that cost 2 kWh of 80. The check now refuses such a
  reserve, and says what to change.
