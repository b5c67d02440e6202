# A slow inverter charged on

Date: 2027-01-09. Area: drivers. Test: `tests/drivers/test_guard.py`.

**How it showed.** A Modbus inverter that answered 2.5 s late still charged 81 s after its grant had lapsed, at 340 kW on a connection of 250. Found
by an independent check of the farm and its drivers.

**Cause.** Each command wrote the timeout first, and failed before it wrote the power. So each turn renewed the old setpoint.

**Fix.** `devices/batteries/guard.py` is one layer above every driver. After a failed command it only stops the battery, with no timer written, until
that is confirmed. A Modbus stop tries every zero, and reads them back. Each driver's own zeroing is gone. A driver with no `stop_battery` gets
`command(0, 1)`. A suite that faults each single request then found a second way: an SMA stand-in that acknowledged a power and ignored it ran for
over 30 s. So a lowered power is now read back at the next turn.

**Test.** `tests/drivers/test_guard.py`. `tests/drivers/test_faults.py`. On the real programs it now last charges after 16 s.

**Cost.** Up to two more reads in a turn that follows a lowered power.
