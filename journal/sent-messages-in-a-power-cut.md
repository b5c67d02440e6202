# A power cut lost the record of sent messages

**How it showed.** Greetings, health reports, pings and three minutes of readings were only in memory. Known from the project's own documents, and
listed by an independent review.

**Cause.** The logbook is written every three minutes, to spare an SD card.

**Fix, in part.** Greetings and health reports are now written before they leave. Pings, the live sum's tallies and the running quarter-hour still
wait. To lose none would take a synced write every 3 s, 60 times as many.
A first version waited for the disk however long it took. An independent check found that a farm with syncs of 4 s then never connected. Now these two
wait half a second at most, so on a slower disk a power cut can still lose their record.

**Test.** `tests/farm/test_records.py`. The rest is marked as open there.

**Cost.** One more write for each connection and change of health.
