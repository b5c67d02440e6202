# Meters' own status, and numbers that Home Assistant did not set

Date: 2027-01-10. Area: drivers. Test: `tests/drivers/test_sunspec.py`, `tests/drivers/test_modbus.py`, `tests/drivers/test_read_back.py`.

**Found by** reading the other drivers, after an independent check had shown a Victron charging past its connection with a lost meter.

**Cause.** The SunSpec driver and the SolarEdge profile read a meter's power and not its status. The Home Assistant driver took an answered call for a value that was set.

**Fix.**

| device | now a fault |
|---|---|
| SunSpec meters | bit 2 or 7 of `Evt`, which SunSpec's model definitions name as a power failure and a missing sensor; or 0 W at 0 Hz |
| SolarEdge | the same two bits, in its first meter's model |
| Home Assistant | a setpoint or solar limit that shows one value for a minute, beyond the last that was set. A lower one is only a device's own limit |

Users of the solaredge-modbus-multi integration report a lost meter as "not implemented" (its issue 1007), which was already a fault, and as zeros (issue 733). None of this was tried on hardware.

**Cost.** One more request in each reading. A meter that latches either bit idles its battery until that is cleared.

**Left.** A SolarEdge profile's meter of zeros is left to the checks for a stuck figure. MQTT has no topic that reports the setpoint, and naming one would be a new setting.
