# One late MQTT receipt could idle a battery for good

Date: 2027-01-09. Area: drivers. Test: `tests/drivers/test_mqtt.py`.

**How it showed.** After a slow inverter and a short pause of the broker, the readings never counted again. Found by an independent check of the fixes
at the farm, before any release.

**Cause.** Only a command's receipt cleared the doubt, and the cross-check was sending only stops.

**Fix.** A read in doubt makes its own round trip.

**Test.** `tests/drivers/test_mqtt.py`.

**Cost.** None known.
