# A hold was lost with the farm's disk

Date: 2027-01-06. Area: live-loop. Test: `tests/farm/test_signal.py`.

**How it showed.** An independent check pointed it out. A signal left a farm 2 kW, and lapsed. The farm's disk was wiped, it heard the same outcome again, and charged its firm 10 kW (SIG-4).
That needs a round that sold nothing, as with one meter, since a farm that has lost its bids is awarded nothing in a sale.

**Cause.** A farm with no `withheld.json` was taken to have no hold.

**Fix.** If the first outcome that a farm hears after starting is a metered feeder's, and it has no bids on record for that round, it withholds everything.
That also covers a disk from before the round, and a farm that was off when the round began. A signal or a later round's outcome ends it, like any hold.

**Cost.** Such a farm, or a new one, charges nothing for up to an hour if no signal is being sent. No format changed.

**What it leaves.** A disk that is put back to a copy from earlier in the same round looks like any restart.

**Test.** `test_a_farm_that_has_lost_its_disk…` in `tests/farm/test_signal.py`.
