# A programme's units were never read

Date: 2027-01-10. Area: inputs. Test: `tests/openadr/test_defaults_3.py`.

**Found by** an independent check of the code against the OpenADR texts. With KW on the programme a deep cut was refused, and with KVA there a figure was kept as kW.

**Cause.** Only the event's own descriptors were read.

**Fix.** The programme is fetched in any poll in which an event states a power with no unit, so other servers see no new request. A programme that is refused or not found has no defaults. One that fails makes only those events unread: their earlier caps stay, with an alarm.
