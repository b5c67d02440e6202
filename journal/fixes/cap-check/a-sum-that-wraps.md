# A sum of variances that wraps round

Date: 2027-01-05. Area: cap-check. Test: `tests/secagg/test_sum_room.py`.

**How it showed.** By calculation: 17 connections of 5.9 MW at the top of their ranges took the sum of variances past the prime, so that a very
large spread would be read as a small one.
It was already on record when an independent review of 2ad6c1b listed it as a bug.

**Cause.** Nothing held a roster against what the sum can hold.

**Fix.** `part_of_sum_room` adds up the tops of every kind of range. Reading `sites.csv`, adding or changing a farm, and changing a cap all
refuse a roster that could wrap. With [the narrower range](../export/one-liar-within-range.md), 56 such connections fit.

**Cost.** Such a roster is refused. One that is already stored still runs, and can be changed only for the better. A study's unstated connections
are not counted, since they are guessed far too wide; a real farm must state its own.

**Test.** `tests/secagg/test_sum_room.py`.
