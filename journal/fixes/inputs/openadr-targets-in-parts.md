# An OpenADR 3.1 event lost most of its targets

Date: 2027-01-10. Area: inputs. Test: `tests/openadr/test_defaults_3.py`.

**Found by** an independent check of the code against the OpenADR texts. One event for 900 farms limited 75, with no alarm.

**Cause.** Targets are asked for in several requests, and a 3.1 server shows only those that each named. The last part replaced the others.

**Fix.** All parts with one id are joined. If the event changes between two requests, one poll has the new figures on the old and new targets together, and the next poll corrects that. A target that Lowmere never asks for can't be seen at all, which the manual now says.
