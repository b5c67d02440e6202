# A farm that was listed between two owners did not hide its past

Date: 2027-01-09. Area: live-loop. Test: `tests/meter/test_never_both.py`.

**How it showed.** Found by an independent reading of the journal. Its first hourly sums, less the live sums that had lacked it, show its load.

**Cause.** Only an owner that saw the roster change knew that the farm was new.

**Fix.** The stored record of absences holds a checksum of each farm's id, so any owner can tell.

An absence that spans a restore has [its own entry](../store/an-absence-across-a-restore.md).

**Test.** `test_a_farm_that_was_listed_between_two_owners_is_told_that_every_sum_has_lacked_it` in `tests/meter/test_never_both.py`. `tests/coordinator/test_absences_restored.py` shows the rest.

**Cost.** Four bytes for each farm in that record.
