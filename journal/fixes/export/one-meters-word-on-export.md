# One meter's word on export was believed too much, and too little

Date: 2027-01-09. Area: export. Test: `tests/live_loop/test_export_meters.py`.

**How it showed.** Independent checks of [an earlier fix](export-that-only-meters-saw.md) found two cases. Where meters steer, a reversed one shed solar on a feeder that imported, up to 698 kW of its 700. Where they only check the sum, unlisted solar held export over its cap while one of the two read low.

**Cause.** There were two rules. One steering meter could shed all solar, for good. One of two checking meters could shed none.

**Fix.** One rule serves both. As for import, the loop goes by the witness that shows the most. Shedding raises the draw, so a true export falls, and a reversed meter's grows. An export over the cap that only one meter shows is therefore on trial while solar is shed. It fails if it grows. If it stays for 40 s, it fails only where the farms' sum shows such an import, or the import cap is nearly full. The solar is then released, which [must undo the growth](a-rising-sun-failed-a-sound-meter.md), and shed again. A second failure in a row sets that meter aside for export for five minutes, and a third for an hour, and only up to about what it then showed. A new owner repeats the trial.

**What failed.**

- A vote of the three witnesses. Steering meters have no sum of draws beside them (P5). And with unlisted solar the sum is wrong too, so the one sound witness loses.
- Letting one meter shed only until another witness shows no export. Unlisted solar of 150 kW then held export at 128 kW of 100 beside a meter with no sign, and a reversed one took every share.
- Judging a meter again just after it had passed. With all solar shed its export can fall no further, and the releases gave a quarter-hour of 380 kW. A meter that does not fail is now believed for five minutes.
- Taking any reading that stayed for a failure. An independent check of the fix had a neighbour's panels give more than all shedding could take up. The sound meter was set aside for an hour, and export stayed at 147% once shedding would have been enough.

**Cost.** In studies of 24 farms, the trials lose up to 5% of the solar beside a reversed meter, which is under an alarm. Where shedding moves the reading by under 3% of the cap, such a meter may not be found, and farms then get no leases. Where all shedding is too little, it pauses for up to 40 s in about six minutes. A checking meter that reads high now sheds solar, as a steering one does: at twice the truth, export is 307 kW of 700, where it was 686. Its answers are those of a sound meter beside unlisted solar and a low one. `meters_differ` now names a meter that reads more export than the sum and its reserves, or that alone has held export down for 15 minutes.

**Test.** `tests/live_loop/test_export_meters.py`.
