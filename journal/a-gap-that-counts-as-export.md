# A study counted a gap in a sunny farm's trace as export

**How it showed.** Two of 220 random studies by the developers breached a small export cap, on feeders with no meter, while one farm's trace had a gap.

**Cause.** Scores fill a gap with the load on either side, and record no curtailment, since the trace has no sun to curtail. A real farm whose meter is silent limits its solar to its share, so the breach was the study's own.

**Fix.** A guess is no measurement. Under an export cap, no export is guessed for a gap at a farm that curtails. A guessed import still counts, and so does all of a farm that is listed as not curtailing. `study`, `report`, `verify` and `lowmere.research` share that count.

**Not chosen.** Recording curtailment in the gap would make a run's dispatch throw away more sun than its fleet has. Showing the guess to the simulated live sum would have other farms shed solar for an export that no real feeder has.

**Cost.** The count leaves out the share that such a farm may really export. A count from a run's files that fills gaps, as the `draw_kw` of `lowmere.research` does, can still be over the cap in those quarter-hours.

**Test.** The last two in `tests/sim/test_small_export_caps.py`.
