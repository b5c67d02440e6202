# Viewers were shown any password in the OpenADR address

Date: 2027-01-10. Area: keys. Test: `tests/privacy/test_sent_fields.py`.

**Found by** an independent check of privacy, by reading. `openadr.url` was stored whole, and was in the status and in an alarm's text.

**Fix.** It is stored without its user, password and query. It costs nothing.

**The same review** went through every field that a farm or a viewer is sent. `tests/privacy/sent_fields.toml` lists them by what they show, and the test fails for one that is not there. The overload alarms' texts were suspected of holding the live draw, and don't.
