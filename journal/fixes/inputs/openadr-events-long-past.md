# Past OpenADR events stopped every poll

Date: 2027-01-09. Area: inputs. Test: `tests/openadr/test_version_3.py`.

**How it showed.** An independent check of the specification kept 5,100 ended events on the server. No new cap was set.

**Cause.** The client listed and judged every event, and gave up at 5,000.

**Fix.** It asks for active events only, and an event that has ended is not judged. A server that ignores that parameter still meets the limit, with an alarm that says so.

**Test.** `test_a_years_past_events_hide_no_new_one` in `tests/openadr/test_version_3.py`.
