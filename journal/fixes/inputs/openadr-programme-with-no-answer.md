# A programme that got no answer held up every OpenADR event

Date: 2027-01-10. Area: inputs. Test: `tests/openadr/test_defaults_3.py`.

**Found by** an independent check of [the fix that reads a programme's units](openadr-programme-units.md). One event had no unit, and the server hung or dropped the request for the programme. A new limit in another event, which stated KW, then gave no cap. A server that answered 405 or 501 lost the events with no unit. 0.7.0 kept all of these.

**Cause.** Only a bad answer counted as a failure of the programme. No answer failed the whole poll, and only 404 meant that the server has no such route.

**Fix.** No answer makes only the events with no unit unread, with an alarm. 405 and 501 count as 404.

**Cost.** While that request hangs, each poll takes 10 s longer.
