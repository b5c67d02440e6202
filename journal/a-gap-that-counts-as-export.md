# A study counts a gap in a sunny farm's trace as export

**How it showed.** Two of 220 random studies by the developers breached a small export cap, on feeders with no meter, while one farm's trace had a gap.

**Cause.** Scores fill a gap with the load on either side, and record no curtailment, since the trace has no sun to curtail. A real farm whose meter is silent limits its solar to its share, so the breach is the study's own.

**Fix, in the simulators only.** Simulated meters already saw that export, and other farms shed it. The simulated live sum is now shown it too, for farms that curtail. The feeder then exports what a real one would, though the wrong farms lose that solar.

**What failed.** Leaving the gap out of the count of breaches was tried and undone: it made Lowmere's count kinder than one from the run's own files. Recording curtailment in the gap would throw away more sun than the fleet has, which any check of those files refuses.

**Open.** Nothing is shed for a gap that is within the sum's noise, and others may have too little to shed. One of the 220 studies still has a quarter-hour of 10.6 kW under a cap of 10.

**Test.** The last two in `tests/sim/test_small_export_caps.py`. The first of them is expected to fail.
