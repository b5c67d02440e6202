# Targeted OpenADR 3.1 events were never seen

Date: 2027-01-09. Area: inputs. Test: `tests/openadr/test_version_3.py`.

**How it showed.** An independent check of the specification ran a server that lists a targeted event only to a request that names its target. There was no cap and no alarm.

**Cause.** The request named no target.

**Fix.** The client asks with and without its targets, and joins the lists. A server that refuses the parameter is asked without it.

**Test.** `test_events_are_found_on_a_server_that_lists_them_only_by_their_targets` in `tests/openadr/test_version_3.py`.

**Cost.** Two requests for each poll, in place of one.

**What an independent check of the fix found.** A refusal of the second request passed for an empty list, and cancelled live caps. A 403 failed the whole poll. Such a list now cancels nothing and raises an alarm, unless the server has been seen to list targeted events unasked.
