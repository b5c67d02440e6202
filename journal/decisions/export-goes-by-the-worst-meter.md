# Export goes by the worst meter

Date: 2027-01-10. Area: export. Test: `tests/live_loop/test_export_meters.py`.

**The problem.** When only one meter showed export over the cap, the loop shed solar and released it again, to learn whether that meter was reversed.
[Those trials](../fixes/export/a-rising-sun-failed-a-sound-meter.md) had three open bugs. Sun that rose and fell in step with them set the sound meter aside, and export stood at 255 kW under a cap of 200 for up to an hour.
Each trial of a sound meter released solar while export was over its cap. And behind slow inverters a reversed meter was not found anyway.

| option | a reversed meter costs | a sound meter beside a faulty one |
|---|---|---|
| trials, 135 lines | under a tenth of the solar | can be set aside, and the cap is then breached |
| go by the meter that shows the most export, raise `meters_differ`, and let the operator mend or revoke it | in four small studies, over half of the solar while the fault lasted, and all of it in two | is always believed |

**Chosen: the second.** No reading can tell the two cases apart, and only one of them breaks a cap. `meter check` finds a wrong sign at installation, so a reversed meter in service is rare.
Within an hour of the repair, the studies shed no more than with sound meters. The import cap held throughout, since it wins over the export cap.

**Found on the way.** A meter that seemed frozen was left out of the export altogether, though it may be the sound one on a steady flow. As for import, its reading now counts up to 98% of the cap.
