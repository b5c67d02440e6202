# A study counts a gap in a sunny farm's trace as export

Date: 2027-01-09. Area: export. Test: `tests/sim/test_small_export_caps.py`.

**How it showed.** Two of 220 random studies by the developers breached a small export cap, on feeders with no meter, while one farm's trace had a gap.

**Cause.** Scores fill a gap with the load on either side, and record no curtailment, since the trace has no sun to curtail. A real farm whose meter is silent limits its solar to its share, so the breach is the study's own.

**Fix, in the simulators only.** Simulated meters already saw that export, and other farms shed it. The simulated live sum is now shown it too, for farms that curtail. The feeder then exports what a real one would, though the wrong farms lose that solar.

**What failed.** Leaving the gap out of the count of breaches was tried and undone: it made Lowmere's count kinder than one from the run's own files. Recording curtailment in the gap would throw away more sun than the fleet has, which any check of those files refuses.

**Why no fix is left.** A run's files count the filled export, and allow that farm neither curtailment nor charging in its gap. So only other farms can offset it, and each way was worked through on study 20, where the gap is about 12 kW:

- Shedding on weaker evidence. The sum's mean for that quarter-hour was 7.9 kW, under the cap. A rule that sheds there would also take sound farms' shares on a sound day.
- Showing the gap's export on neighbours' own meters. That falsifies their demand, which the hourly check and `verify` read.
- Booking it on neighbours' sun afterwards. The dispatch would no longer be what their controllers did.

None was built, since each makes a right answer wrong elsewhere.

**Open.** Nothing is shed for a gap that is within the sum's noise, and others may have too little to shed. One of the 220 studies still has a quarter-hour of 10.6 kW under a cap of 10.

**Test.** The last two in `tests/sim/test_small_export_caps.py`. The first of them is expected to fail.
