# Fixes: export

Newest first. `scripts/journal.py index` writes this list.

- 2027-01-10: [A cap that no farm could reach took all of an inverter's solar](a-cap-out-of-reach-took-all-solar.md)
- 2027-01-10: [A cap on export that could not be held was shown as held](a-cap-that-was-shown-as-held.md)
- 2027-01-10: [A study counted a filled gap as an export breach](a-filled-gap-is-no-export-breach.md)
- 2027-01-10: [Listing one site took a branch's sum away](a-listed-site-took-a-branchs-sum.md)
- 2027-01-10: [A hung farm was counted as holding its part of a branch's export cap](a-part-for-a-farm-that-never-heard-it.md)
- 2027-01-10: [An export share grew with its farm's connection](a-share-grew-with-its-connection.md)
- 2027-01-10: [A site's limit on import was held only as a mean](a-sites-limit-held-only-as-a-mean.md)
- 2027-01-10: [A sleeping inverter declares no sun](a-sleeping-inverter-declares-no-sun.md)
- 2027-01-10: [Caps that were counted as held, though a farm did not hold them](caps-that-farms-did-not-hold.md)
- 2027-01-10: [A farm charged from sun that the same turn curtailed](charging-under-sun-that-was-curtailed.md)
- 2027-01-10: [Curtailment overloaded a small branch, and passed a site's limit](curtailment-that-overloaded-a-small-branch.md)
- 2027-01-10: [Solar that was listed with no limit raised no alarm beforehand](listed-solar-that-nothing-limits.md)
- 2027-01-09: [A fall in load just after a lower limit was exported](a-fall-in-load-behind-a-moving-limit.md)
- 2027-01-09: [A study counts a gap in a sunny farm's trace as export](a-gap-that-counts-as-export.md)
- 2027-01-09: [A late figure swung the limit on solar](a-late-figure-that-swung-the-solar-limit.md)
- 2027-01-09: [A lower export cap was not met while a farm was down](a-lower-export-cap-and-an-absent-farm.md)
- 2027-01-09: [A sleeping inverter that can curtail raised an alarm each night](a-nightly-alarm-for-sleeping-solar.md)
- 2027-01-09: [A cap that was removed took its last records with it](a-removed-cap-took-its-records.md)
- 2027-01-09: [A neighbour's rising sun had the sound export meter set aside](a-rising-sun-failed-a-sound-meter.md)
- 2027-01-09: [One silent meter made curtailment overload the feeder](a-silent-meter-that-curtailed-the-feeder.md)
- 2027-01-09: [Farms with no panels reported a solar fault](a-solar-fault-with-no-panels.md)
- 2027-01-09: [Export passed its cap while farms with a signal could have held it](absent-farms-held-an-older-need.md)
- 2027-01-09: [Absent farms left no room to shed solar](absent-farms-that-left-no-room-to-shed.md)
- 2027-01-09: [Absent farms lifted export over its cap for no need](absent-farms-that-lifted-export.md)
- 2027-01-09: [Curtailment overloaded a branch whose pumps were cut off](absent-pumps-on-a-sunny-branch.md)
- 2027-01-09: [A new export cap waited for the next round](an-export-cap-that-waited-for-a-round.md)
- 2027-01-09: [One meter with no sign lifted all curtailment](an-export-that-read-as-import.md)
- 2027-01-09: [Batteries with no sun stood by while export was over its cap](batteries-with-no-sun-stood-by.md)
- 2027-01-09: [A demand beside export was read as the import](demand-taken-for-import.md)
- 2027-01-09: [Export jumped when Lowmere ended the charging that it counted on](export-that-counted-on-charging.md)
- 2027-01-09: [Meters that check the sum saw export at 178%, and nothing was curtailed](export-that-only-meters-saw.md)
- 2027-01-09: [Farms were assumed to curtail](farms-that-were-assumed-to-curtail.md)
- 2027-01-09: [Three readers still took a missing part of the flow for zero](gaps-in-suppliers-files.md)
- 2027-01-09: [With no signal, curtailment overloaded a branch that needed its sun](import-caps-that-need-the-sun.md)
- 2027-01-09: [Narrower ranges showed a large farm's import](narrow-ranges-showed-a-large-farm.md)
- 2027-01-09: [Solar that the shares already gave was allowed again](needed-solar-added-to-shares.md)
- 2027-01-09: [One faulty meter convicted both, on a feeder that exports](one-low-meter-under-export.md)
- 2027-01-09: [One meter's word on export was believed too much, and too little](one-meters-word-on-export.md)
- 2027-01-09: [A branch or the export could be overloaded in silence](one-record-for-every-cap.md)
- 2027-01-09: [Both pages left the export cap out of their reasons](reasons-that-left-out-the-export-cap.md)
- 2027-01-09: [`lowmere.research` left curtailment out](research-left-curtailment-out.md)
- 2027-01-09: [Export shares went to farms with no sun](shares-for-farms-with-no-sun.md)
- 2027-01-09: [Export shares yield to the export cap](shares-that-yield-to-the-export-cap.md)
- 2027-01-09: [Small export caps were breached](small-export-caps.md)
- 2027-01-09: [The saving sold sun that could not be exported](sun-that-could-not-be-sold.md)
- 2027-01-06: [Farms beyond their listings cancelled others' spikes](a-swing-that-was-cancelled.md)
- 2027-01-05: [A farm beyond its listing, and the range that a farm can prove](listings-and-ranges.md)
- 2027-01-05: [One farm that lies within its ranges](one-liar-within-range.md)
- 2027-01-05: [In fallback, every short spike of load was answered with an export](spikes-answered-with-exports.md)
