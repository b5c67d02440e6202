# A farm that was moved to a new feeder was unknown for a moment

Date: 2027-01-10. Area: store. Test: `tests/hostile/test_reads_beside_changes.py`.

**Found by** an independent check of the core. Beside 20 such moves, up to 12 reads got "there is no farm".

**Cause.** `Homes.find` ignored a roster that was not in the list of feeders which it had read earlier.

**Fix.** If any roster has the farm, it says "none" only once that list is unchanged.
