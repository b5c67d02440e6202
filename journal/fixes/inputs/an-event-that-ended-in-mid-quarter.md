# An OpenADR event that ended in mid-quarter lost its cap

Date: 2027-01-09. Area: inputs. Test: `tests/openadr/test_events.py`.

**How it showed.** An independent check of the operator's tools found it. A cap of 500 kW ended at 25 past, and the draw was 600. The proof's row had a cap of 636 kW and no excess.

**Cause.** A server drops an event at its end, or calls it completed. That was taken for a cancellation, so the cap was no longer widened to its quarter-hour.

**Fix.** A stored cap says by how much its end was widened, in an optional field. One whose own time has run out stays until its quarter-hour ends, whichever replica polls.

**Test.** `test_an_event_that_is_dropped_at_its_end_caps_the_rest_of_that_quarter_hour` in `tests/openadr/test_events.py`.

**Cost.** The server's clock may be ahead, so a cancellation in an interval's last minute counts as its end.
