# An outage lost rows of the proof

Date: 2027-01-10. Area: store. Test: `tests/coordinator/test_proof_rows.py`.

**Found by** a reading of the proof's code.

**Cause.** Only an owner files which caps hold, so a timed cap on a branch's export that began and ended in an outage had no row. And the quarter-hour in progress was only in the owner's record, which no outside copy holds. So losing every disk turned a proved breach into `unknown`.

**Fix.** An owner that follows a gap files the stored timed caps that held in it. An owner also files the quarter-hour in progress as soon as its readings prove a breach. The whole quarter-hour's record later stands over that.

**Cost.** One read in such a takeover, and one write for each breach.

**Left.** Short of a breach, the quarter-hour in progress is still `unknown` after every disk is lost. Copying every owner's record would add each feeder's to every copy on every tick. A cap that began in the gap, and was removed in it, is no longer stored when the next owner looks.
