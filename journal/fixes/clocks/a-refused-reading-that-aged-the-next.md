# A refused reading aged the next ones

Date: 2027-01-06. Area: clocks. Test: `tests/hostile/test_a_replicas_wrong_clock.py`.

**How it showed.** One post was an hour ahead, and got 400. The next 30 were sound, and got 200 with an age of an hour. The draw was not known,
and `status` said that the meter had sent no reading (SIG-5). Found by an independent check of the clients and connectors.

**Causes.** The refused stamp's lead was remembered for 10 to 20 minutes. And the owner took no note of a reading that was dated before its last.

**Fix.** A refused stamp's lead counts only until a stamp goes back. Forgetting it at once would be simpler, but a clock that is 130 s fast
would then hide a delay that brings its stamps within range. A delay never makes a stamp go back.
A meter whose readings are too old is called late, even if they are dated before its last.

**Cost.** If a clock that is being refused sends an old reading again, that one may look fresher than it is, by up to the clock's lead.
The lead of a stamp that was accepted is remembered as before, since an old reading from a fast clock looks just like a new one from a clock that was set right.

**Tests.** `test_a_reading_that_was_refused_does_not_age_the_next` in `tests/hostile/test_a_replicas_wrong_clock.py`, `tests/meter/test_meter_faults.py`,
and `test_a_clock_that_is_refused_as_too_fast_hides_no_delay_either` in `tests/meter/test_sources.py`.
