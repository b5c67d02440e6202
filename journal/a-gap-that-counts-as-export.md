# A study counts a gap in a sunny farm's trace as export

**How it showed.** Two of 220 random studies by the developers breached a small export cap, on feeders with no meter, while one farm's trace had a gap.

**Cause.** Scores fill a gap with the load on either side, and record no curtailment, since the trace has no sun to curtail. A real farm whose meter is silent limits its solar to its share, so the breach is the study's own.

**Open.** Recording curtailment there would make a run's dispatch throw away more sun than its fleet has, which any check of the two files refuses. Leaving the gap out of the export would make Lowmere's count of breaches kinder than a count from those files. The count errs towards a breach, so it stays.

**Test.** The last in `tests/sim/test_small_export_caps.py` is expected to fail.
