# A write that waited in a paused leader set the status back

Date: 2027-01-09. Area: store. Test: `tests/store/test_ordered_writes.py`.

**How it showed.** Found by an independent check of the core. A decided round was shown as collecting, and a draw of 39 s before as fresh.

**Cause.** Records for show had only the owner's fence as their condition, and heartbeats had none.

**Fix.** `OrderedWriter` makes each write void once its keys have been written after its writer's last answer. Heartbeats, progress, farms' reports, the live draw, absences and notes use it. Reading each key first would have doubled the requests.

**Test.** `tests/store/test_ordered_writes.py`, with a seeded property.

**Cost.** One more request at a writer's start, and after a write that was committed unseen.
