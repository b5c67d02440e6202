# After a takeover, the proof had only one owner's binding time

Date: 2027-01-10. Area: live-loop. Test: `tests/coordinator/test_standing_records.py`.

**How it showed.** A review of the known bugs found it in the manual.

**Cause.** The count was in the owner's memory.

**Fix.** It is in the owner's stored record, and the next owner goes on from it.

**Cost.** About 30 bytes for each cap and recent quarter-hour, in each tick's record.
