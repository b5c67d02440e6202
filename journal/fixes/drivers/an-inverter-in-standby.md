# An inverter in standby was never woken

Date: 2027-01-09. Area: drivers. Test: `tests/drivers/test_modbus.py`.

**How it showed.** It gave "no value" for its power, so it was told 0 kW, and stayed in standby. Found by an independent check that tried other
projects' public bug reports.

**Cause.** That mark always counted as silence.

**Fix.** A profile's reading can have `no_value_is_zero`, as SMA's now does. A SunSpec inverter with no power reads 0 W while its state is standby or
sleeping.

**Test.** `tests/drivers/test_modbus.py`. `tests/drivers/test_odd_devices.py`.

**Cost.** None known.
