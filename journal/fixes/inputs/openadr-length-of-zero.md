# An OpenADR limit of the default length vanished

Date: 2027-01-10. Area: inputs. Test: `tests/openadr/test_defaults_3.py`.

**Found by** an independent check of others' bug reports. A limit changed to a real start and PT0S gave no cap and no alarm, and ended the earlier cap.

**Cause.** PT0S is the schema's default, and an interval of no length was dropped. An event's own `duration` of PT0S did the same.

**Fix.** A length of zero counts as not given, at all three levels, and an interval with no other has no end. Reading the 3.0.1 and 3.1.0 schemas and the 3.1.0 User Guide beside the reader found three more: values after an endless one were dropped in silence, and now raise an alarm; a `createdDateTime` or a descriptor that nothing needed could refuse the event; and 0000-01-01, which the 3.1.0 change log gives for "now", was refused.
