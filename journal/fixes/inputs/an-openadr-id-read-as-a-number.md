# An OpenADR cap went to the wrong feeder

Date: 2027-01-09. Area: inputs. Test: `tests/openadr/test_events.py`.

**How it showed.** Two independent checks, of the connectors and of others' specifications, sent an event for resource `4.10`. It capped the feeder of `4.1`, and Lowmere opted in.

**Cause.** OpenLEADR's parser turns any text that looks like a number into one.

**Fix.** Events are read from the XML, once it has passed the schema. OpenLEADR's client is gone, with the log handler that guessed its failures and the patch to its durations. A hook on that client would not do: it still parses every answer, and fails on the whole list for an ID such as `1.2.3`. Reading real answers in the tests showed that the standard's schema refuses `P1W`, so weeks become days first.

**Test.** `test_resource_ids_that_look_like_numbers_stay_apart` in `tests/openadr/test_events.py`.
