# One NaN silenced a whole MQTT topic

Date: 2027-01-09. Area: drivers. Test: `tests/drivers/test_odd_devices.py`.

**How it showed.** A gateway wrote a missing temperature as `NaN`, and every figure on its topic was unusable. Found by an independent check of the drivers.

**Cause.** That is not JSON, so the whole payload was refused.

**Fix.** A bare NaN or infinity is read as `null`, so only its own figure is missing.

**Test.** `test_an_mqtt_field_that_is_no_number_silences_only_itself` in `tests/drivers/test_odd_devices.py`.

**Cost.** One more pass over each payload.
