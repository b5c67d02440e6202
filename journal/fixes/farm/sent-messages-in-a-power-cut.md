# A power cut lost readings and the record of sent messages

Date: 2027-01-09. Area: farm. Test: `tests/farm/test_records.py`.

**How it showed.** Greetings, health reports, pings and three minutes of readings were only in memory. Known from the project's own documents, and
listed by an independent review.

**Cause.** The logbook is written every three minutes, to spare an SD card.

**Fix.** Greetings and health reports are written before they leave. All else that waits for the logbook is synced to `data/pending` at every sample,
and before a ping or a live report leaves. That is one page, overwritten in place. A start writes what it finds there, and `farm status --sent` lists it
meanwhile. The logbook keeps the name of the last pending records that it took, so none is taken twice.

| what failed | why |
|---|---|
| Waiting for the disk however long it takes | An independent check found that a farm with syncs of 4 s then never connected. Now a greeting waits 0.5 s, and a report 0.1 s |
| Naming each write of the logbook, and not each pending file | After two writes in a row, a start took the old records again, and booked a saving twice |

**Test.** `tests/farm/test_records.py`, with seeded power cuts between any two writes.

**Cost.** About 40,000 synced pages a day, or 160 MB, by count. On a disk that takes longer than those waits, a power cut can still lose the write that is under way.
