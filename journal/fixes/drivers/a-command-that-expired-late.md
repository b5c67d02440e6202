# An MQTT command expired up to a second late

Date: 2027-01-06. Area: drivers. Test: `tests/drivers/test_mqtt.py`.

**How it showed.** An independent check of the promises killed a controller just after a command. A battery that goes by `expires_s` charged for 15.95 s more, where FRM-3 allows 15.

**Cause.** The present time was rounded up to a whole second before the hold was added.

**Fix.** It is rounded down.

**Test.** `test_a_command_expires_no_later_than_its_hold_ends` in `tests/drivers/test_mqtt.py`.

**Cost.** Such a battery can stop up to a second before the hold ends.
