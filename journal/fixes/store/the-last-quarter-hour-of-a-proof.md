# The last quarter-hour before an outage or a removal was missing from the proof

Date: 2027-01-10. Area: store. Test: `tests/coordinator/test_proof_rows.py`.

**How it showed.** An independent check of the history saw a proof say `nothing` for it, and later change. It also read that removing a feeder lost it for good.

**Cause.** A quarter-hour was only in the owner's record until an owner filed it, and a removal deleted that record.

**Fix.** The proof reads that record too. A removal files its last quarter-hour, in the same transaction.

**Cost.** One more read for each. No outside copy holds that record, so the loss of every disk still loses the readings of the quarter-hour in progress, and its row says `unknown`.
