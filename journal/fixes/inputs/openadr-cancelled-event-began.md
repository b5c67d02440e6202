# A cancelled OpenADR event began at once

Date: 2027-01-10. Area: inputs. Test: `tests/openadr/test_defaults_3.py`.

**Found by** an independent check of the code against the OpenADR texts. An event that was cancelled by the start 0001-01-01 and the length PT0S came into force if an interval had a length of its own.

**Cause.** That start was read as "now" for each interval, and cancelling worked only because intervals of no length were dropped.

**Fix.** Cancelling is recognised for the whole event, before any interval is read. If only some intervals have that form, or a start of now has only the event's `duration` at zero, it has two meanings, and raises an alarm.
