# Last month's proof followed today's roster

Date: 2027-01-10. Area: store. Test: `tests/coordinator/test_proof_rows.py`.

**How it showed.** In an independent check of the history and the proof, a branch was removed and an export cap set. Last month's proof lost the branch, and gained 2,880 rows for a cap that never held. A branch with no sum and only a timed cap on export never had a row.

**Cause.** A cap with no readings left no record, so the table added those of the present roster.

**Fix.** The owner records each cap that is in force. Only a day's first and last unmeasured quarter-hours are kept, since a feeder may have thousands of small branches. The table comes from records alone.

**Cost.** At most one more write for each quarter-hour. Months that 0.7.0 recorded lose their rows for caps that nothing measured, which all said `unknown`. So does a cap that held only while no owner ran. 0.7.0 can't read the new entries, so until every replica is upgraded none is written, and all go by the roster.
