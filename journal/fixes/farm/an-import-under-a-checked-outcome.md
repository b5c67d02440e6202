# An import raised a farm's limit under an outcome that had not seen it

Date: 2027-01-06. Area: farm. Test: `tests/farm/test_late_import.py`.

**How it showed.** An independent check of the store and the rounds started 24 farms with no history, let a round check them, and then ran `lowmere farm import` at each.
Within 12 s each farm's limit went from 120 kW to 219, and the feeder drew 109% of its cap until the next round (P3, RND-10). There was no fault, and no alarm.

**Cause.** A limit is the baseline plus an allowance, and the baseline comes from the history. An outcome was tied to the battery and connection that its check had seen, but not to the history.

**Fix.** A farm saves a mark of its imported readings with each draw. Once they differ, it treats every outcome up to that draw's round as it does after a refit: it charges nothing under them,
and still gives any discharge that they require. That also covers an import while the controller is stopped, and a logbook that could not be read at the check.

In a rerun on real processes the draw fell from 69% of the cap to 53% at the imports.

**Cost.** After an import that changes anything, a farm doesn't charge until the next round's outcome, however long it is cut off. So it is once at the upgrade. The saved state gains a field at the end, which older programs skip.

**Test.** `tests/farm/test_late_import.py`.
