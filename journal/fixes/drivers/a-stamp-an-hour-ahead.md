# Stamps an hour ahead hid a delay

Date: 2027-01-09. Area: drivers. Test: `tests/meter/test_sources.py`.

**How it showed.** Found by an independent check of the meters, on the real programs. An MQTT meter stamped local time, and readings 60 s late counted as fresh.

**Cause.** Any lead was taken for the clock's error.

**Fix.** MQTT readings are refused beyond two minutes ahead, as posted ones are.

**Test.** `test_an_mqtt_payload_whose_time_is_an_hour_ahead_is_refused` in `tests/meter/test_sources.py`.

**Cost.** Such a meter is unused until its clock is set.
