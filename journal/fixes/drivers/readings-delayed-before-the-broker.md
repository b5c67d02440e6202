# A farm's readings that are delayed before the broker

Date: 2027-01-10. Area: drivers. Test: `tests/farm/test_check.py`, `tests/farm/test_late_commands.py`, `tests/drivers/test_mqtt.py`.

**Problem.** A gateway that delays all its readings passed `farm check` as a slow battery. A like delay after the broker had put 340 kW on a connection of 250.

**Why timing alone is not enough.** From the controller, late readings and late commands look the same, and batteries may be 30 s late. Only a time in the payload tells them apart.

**Fix.** The grid's figure takes a `time_path`, and is then silent once it is 10 s old. Without one, the check times each step until the meter shows it, and fails over 15 s.
If the response that the controller measures later passes 20 s, the battery charges at a tenth of its power, and `farm status` says why.

**Cost.** A slow battery on MQTT needs a gateway that stamps its readings.

**What is left.** With no stamps, a delay that begins after the check is seen only at the battery's next move. A rise in load before that is answered late by that delay.
