# An OpenADR 3 event that was changed to start now set no cap

Date: 2027-01-09. Area: inputs. Test: `tests/openadr/test_version_3.py`.

**How it showed.** An independent check of the connectors changed yesterday's event in this way.

**Cause.** "Now" was the event's creation.

**Fix.** The limits hold from both its creation and its last change, since the standard's meaning could not be confirmed.

**Test.** `test_a_start_of_now_holds_from_the_events_last_change_too` in `tests/openadr/test_version_3.py`.
