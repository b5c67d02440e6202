# Fixes: cap check

Newest first. `scripts/journal.py index` writes this list.

- 2027-01-10: [A busy farm in shadow mode counts past its connection (open)](a-farm-that-counts-past-its-connection.md)
- 2027-01-10: [A farm that joined had the others discharge under the cap](a-joining-farm-brought-discharge.md)
- 2027-01-10: [One false quarter-hour on every meter refused a week of rounds](a-peak-that-no-feeder-carries.md)
- 2027-01-10: [In a roll-out, the fleet's saving was the first live farm's (open in part)](a-total-of-one-live-farm.md)
- 2027-01-10: [The week that versions carry repeated hours over different farms](the-week-repeated-hours-over-other-farms.md)
- 2027-01-10: [Two outcomes showed a neighbour's usual day](two-outcomes-showed-a-neighbours-day.md)
- 2027-01-10: [`lowmere verify` accused a farm that had lost its disk](verify-after-a-lost-disk.md)
- 2027-01-09: [A cut-off farm ignored a cap that had been over a day away](a-cap-over-a-day-away.md)
- 2027-01-09: [A cheating owner could read a farm's draw at once](a-cheating-owner-reads-more-slowly.md)
- 2027-01-09: [The cover for an absence counted as measured load](a-cover-that-counted-as-load.md)
- 2027-01-09: [A stranger could keep the API busy by asking for its description](a-description-made-for-each-request.md)
- 2027-01-09: [A liar counted at twice its connection](a-farm-that-counted-twice.md)
- 2027-01-09: [A filled gap can ask for discharge (open in part)](a-filled-gap-asks-for-discharge.md)
- 2027-01-09: [A farm with an empty disk put a guess in the hourly sum](a-guess-in-the-hourly-sum.md)
- 2027-01-09: [A keeper with an old disk could answer a second challenge](a-keeper-with-an-old-disk.md)
- 2027-01-09: [A farm that lost its disk stopped hiding its absences](a-lost-disk-forgot-its-absences.md)
- 2027-01-09: [`set-cap` took a cap in W, and `set-branch` a firm cap above its cap](a-new-cap-in-watts.md)
- 2027-01-09: [A farm that was switched off on the day of a new peak got a version published](a-peak-that-was-never-declared.md)
- 2027-01-09: [A round with no sum released farms from their shares](a-round-with-no-sum-ended-the-shares.md)
- 2027-01-09: [One silent farm on a small branch held the check](a-silent-farm-held-a-small-branchs-check.md)
- 2027-01-09: [Farms with no readings counted towards the eight of a sum](a-sum-of-one-farm.md)
- 2027-01-09: ["Why this allowance?" had a table that disagreed with its sentence](a-table-that-disagreed-with-its-sentence.md)
- 2027-01-09: [A simulation counted a takeover's time twice](a-takeover-that-was-counted-twice.md)
- 2027-01-09: [The proof cleared load that absent farms drew](absent-farms-in-the-proof.md)
- 2027-01-09: [A version was published over the cap, since the load was one absent farm's](an-absent-farms-load-refuses-the-round.md)
- 2027-01-09: [A firm cap that nobody had stated](an-assumed-firm-cap.md)
- 2027-01-09: [Refused rounds hid an order to hold to shares](an-order-that-refusals-hid.md)
- 2027-01-09: [Discharge under the usual cap ended once farms were absent](discharge-that-left-with-absent-farms.md)
- 2027-01-09: [Load beyond a listing did not count until midnight](load-beyond-a-listing-since-midnight.md)
- 2027-01-09: [Load just over a listing was in no sum and no reserve](load-just-over-a-listing.md)
- 2027-01-09: [One silent farm on a branch of eight stopped its feeder's rounds](one-silent-farm-on-a-branch-of-eight.md)
- 2027-01-09: [Short peaks were left out of the week's mean](short-peaks-in-the-mean.md)
- 2027-01-09: [Solar that nobody had stated hid demand](solar-that-nobody-stated.md)
- 2027-01-09: [Totals show a farm that stands out (open)](totals-show-a-farm-that-stands-out.md)
- 2027-01-09: [Two keepers of one group can move a sum (open)](two-keepers-that-lie-together.md)
- 2027-01-09: [Where the fixes since 0.5.0 lost saving](where-the-saving-went.md)
- 2027-01-08: [An independent check of passed-on awards, and the project's own promise check](an-independent-check-of-passed-awards.md)
- 2027-01-08: [Replicas pick the keepers](who-picks-the-keepers.md)
- 2027-01-06: [A connection that was lowered in mid-round hid load from the check](a-connection-lowered-in-mid-round.md)
- 2027-01-06: [The discharge under a cut left out uninstalled sites](a-cut-during-a-roll-out.md)
- 2027-01-06: [A takeover mixed two design events](a-design-event-changed-in-mid-round.md)
- 2027-01-06: [All charging stopped when a few farms came back](a-few-farms-come-back.md)
- 2027-01-06: [A gap just before a routine cancelled today's rise](a-gap-before-a-routine.md)
- 2027-01-06: [One farm's overstated highest demand hides the spikes of farms that leave (open)](a-highest-demand-that-was-overstated.md)
- 2027-01-06: [A late peak at farms that missed the last round](a-late-peak-at-farms-that-were-away.md)
- 2027-01-06: [A late peak in a feeder's first round](a-late-peak-in-a-first-round.md)
- 2027-01-06: [A newcomer's peak of exactly a week ago](a-newcomers-peak-of-a-week-ago.md)
- 2027-01-06: [A farm that could not charge under an outcome did not discharge either](a-refitted-farm-that-did-not-discharge.md)
- 2027-01-06: [The reserve built up while a feeder was rolled out](a-reserve-that-built-up.md)
- 2027-01-06: [A rise that farms took for spikes](a-rise-that-was-taken-for-spikes.md)
- 2027-01-06: [A scheduled cap that was never checked did not send farms to their shares](a-scheduled-cap-that-was-never-checked.md)
- 2027-01-06: [A spike on an earlier day cancelled today's rise](a-spike-that-cancelled-a-rise.md)
- 2027-01-06: [Farms that had lost their readings hid others' late peak](a-swing-from-lost-readings.md)
- 2027-01-06: [The room at a farm's usual load shrank with today's load](a-usual-room-that-shrank.md)
- 2027-01-06: [A deep cap's first round asked for too little discharge](discharge-in-a-caps-first-round.md)
- 2027-01-06: [Old and new fallback allowances did not fit together](fallbacks-of-two-ages.md)
- 2027-01-06: [Gaps in the readings cancelled today's rise](gaps-that-cancelled-a-rise.md)
- 2027-01-06: [A round with no sum sized the fallback as if silent farms heard it](older-fallbacks-with-no-sum.md)
- 2027-01-06: [A weekly peak that chance makes higher than it was a week ago (open)](one-sample-of-a-weekly-peak.md)
- 2027-01-06: [Random nights that breached the cap](random-nights.md)
- 2027-01-06: [A round with no sum left out what cut-off farms charge](silent-farms-in-a-round-with-no-sum.md)
- 2027-01-06: [Cancelling one of two caps that were alike cancelled both](two-caps-with-one-id.md)
- 2027-01-06: [A farm that restarted in a check gave a second, different draw](two-draws-for-one-attempt.md)
- 2027-01-05: [One farm that hid its draw breached the cap](a-farm-that-hides-its-draw.md)
- 2027-01-05: [A farm that had lost its readings was counted at its share](a-farm-that-lost-its-readings.md)
- 2027-01-05: [Farms charged through a cut that they had heard of](a-heard-cut.md)
- 2027-01-05: [A lasting jump was reported twice](a-jump-reported-twice.md)
- 2027-01-05: [The keepers of a very large feeder were dropped](a-keepers-questions.md)
- 2027-01-05: [A late routine lowered the mean that it was reserved by](a-late-routine-lowers-its-own-mean.md)
- 2027-01-05: [A rise that every round had seen](a-rise-that-was-seen.md)
- 2027-01-05: [A sale of bids did not fit the week's worst day](a-sale-on-the-worst-day.md)
- 2027-01-05: [A short routine that moved was not reserved for](a-short-routine-that-moves.md)
- 2027-01-05: [A short weekly peak was taken for a fault of every meter](a-short-weekly-peak.md)
- 2027-01-05: [A sum of variances that wraps round](a-sum-that-wraps.md)
- 2027-01-05: [A weekly peak passed the check](a-weekly-peak.md)
- 2027-01-05: [Absent farms have their own routine](absent-farms-have-their-own-routine.md)
- 2027-01-05: [An allowance that rises](an-allowance-that-rises.md)
- 2027-01-05: [A weekly peak that came early on a feeder's first day](an-early-peak-on-the-first-day.md)
- 2027-01-05: [The bold allowance between its candidates](bold-between-candidates.md)
- 2027-01-05: [Events smaller than the design event](events-smaller-than-the-design-event.md)
- 2027-01-05: [A few farms that came and went stopped all charging](farms-that-come-and-go.md)
- 2027-01-05: [Farms that were first summed hid what left with others](farms-that-leave-as-others-are-first-summed.md)
- 2027-01-05: [Farms that came back hid what left with others](farms-that-leave-as-others-return.md)
- 2027-01-05: [Four merge rules and the congestion price, removed](fewer-rules.md)
- 2027-01-05: [One inequality for the cap check](one-inequality.md)
- 2027-01-05: [The hourly comparison was slow to find a real error, and quick to find a false one](pooling-the-hourly-comparison.md)
- 2027-01-05: [Bids made no room for load newly reported beyond a listing](room-for-a-new-excess.md)
- 2027-01-05: [The sum skipped some shifts of a wide design event](shifts-that-the-sum-skipped.md)
- 2027-01-05: [Showing the check's terms](showing-the-terms.md)
- 2027-01-05: [A smaller shift under a lower allowance](smaller-shifts-under-a-lower-allowance.md)
- 2027-01-05: [Farms that were first summed hid spikes that left with others](spikes-that-newcomers-hid.md)
- 2027-01-05: [The design event was not laid on a weekly peak](the-design-event-on-a-weekly-peak.md)
- 2027-01-05: [The design event breached on homes](the-design-event-on-homes.md)
- 2027-01-05: [The design event on a weekly peak at farms with batteries](the-design-event-on-the-worst-day.md)
- 2027-01-05: [Honest farms were named during an upgrade](two-releases-in-one-sum.md)
- 2027-01-05: [The updates showed a named farm's hourly draw](updates-in-the-clear.md)
- 2027-01-05: [What is known adds in full](what-is-known-adds-in-full.md)
- 2027-01-05: [What the sum had shown was forgotten when its farms left](what-left-with-absent-farms.md)
- 2027-01-04: [The allowance and the check](allowance-and-check.md)
- 2027-01-04: [Hard fleets](hard-fleets.md)
- 2027-01-04: [Hostile clients](hostile-clients.md)
- 2027-01-04: [A load that jumps, and a cap that falls](load-jumps.md)
