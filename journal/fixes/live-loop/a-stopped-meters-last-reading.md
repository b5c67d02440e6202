# A new owner took a stopped meter's last reading for live

Date: 2027-01-06. Area: live-loop. Test: `tests/meter/test_link.py`.

**How it showed.** Both meters stopped, and `status` dropped the draw. The owner was then killed. For 10 s the new one showed the last reading, 20 to 30 s old,
called both meters sound, and signalled by 884 kW while the draw was 660 (MON-2). Found by an independent check of the promises.

**Cause.** A meter's session gave its latest reading to every new owner, however long ago it had got it. An owner counts a meter's silence from a reading's arrival.

**Fix.** A reading is offered for 5 s, which is the longest that a meter may leave between two. 3 s was tried first. A meter that read every 5 s then had
nothing for an owner that came back as a round opened, so that round sold nothing: `test_with_every_replica_gone…[pause]` showed it.
Counting the silence from when a reading was measured would have shut out sound gateways that are 12 to 20 s late.

**Cost.** If a meter stops within 5 s before a takeover, its last reading still counts for up to 5 s longer than the usual 12.

**Test.** `test_a_new_owner_is_not_sent_the_last_reading_of_a_meter_that_has_stopped` in `tests/meter/test_link.py`.
