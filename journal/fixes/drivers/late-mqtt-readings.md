# Late MQTT readings passed for fresh

Date: 2027-01-09. Area: drivers. Test: `tests/drivers/test_mqtt.py`.

**How it showed.** With the link from the broker 30 s behind, a farm drew 340 kW on a connection of 250. Found by an independent check of the farm and
its drivers.

**Cause.** A figure was dated by its arrival.

**Fix.** Each setpoint's receipt comes by the same link. While the last one was late, the readings count as silent.

**Test.** `tests/drivers/test_mqtt.py`.

**Cost.** A delay before the broker still can't be seen.
