# A day that had moved to a file was written again, with less

Date: 2027-01-10. Area: store. Test: `tests/coordinator/test_standing_records.py`.

**How it showed.** In an independent check of the history and the proof, a restart emptied the signed `binding_s` of a day that had left the store.

**Cause.** A new owner files its inherited quarter-hours again, and readers preferred the store's value to the file's.

**Fix.** The same readings keep their first record, wherever it is: see [the decision](../../decisions/which-record-stands.md). An owner files only what has changed since it last did.

**Cost.** A feeder with under eight recorded quarter-hours since a day moved may still write that day again at a takeover, which changes no answer.
