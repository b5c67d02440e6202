# A stop that left grid charging on

Date: 2027-01-10. Area: drivers. Test: `tests/drivers/test_modbus.py`, `tests/farm/test_check.py`.

**Problem.** An independent check of the code stopped a Huawei battery, as the controller does after a fault. Register 47087 stayed at 1.

**Cause.** The stop was inferred from the command. A step whose idle value equalled its discharge value was taken for one that could restart the battery.

**Fix.** Each included profile states its `stop`. One that omits a power or the switch is refused. A profile with none gets a documented default, which now writes such a switch if it is on. Settings and the switch are read back, on SunSpec 124 too. `farm check` sends the stop, and a limit on solar.

**Cost.** A device that acknowledges a setting and never shows it is now at fault. 0.7.0 refuses a farm's own profile once `stop` is added to it.
