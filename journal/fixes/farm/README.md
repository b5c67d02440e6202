# Fixes: farm

Newest first. `scripts/journal.py index` writes this list.

- 2027-01-10: [A battery that was untested since its fault](a-battery-that-was-untested-since-its-fault.md)
- 2027-01-10: [A control loop that waited for its disk](a-control-loop-that-waited-for-its-disk.md)
- 2027-01-10: [`farm status --sent` left out a field that goes in the clear](a-field-that-the-record-left-out.md)
- 2027-01-10: [A heavy day that returned was not shaved](a-heavy-day-that-returned-was-not-shaved.md)
- 2027-01-10: [A guess that the meter is late excuses no export](a-late-meter-excuses-no-export.md)
- 2027-01-10: [A listing that locked a farm out](a-listing-that-locked-a-farm-out.md)
- 2027-01-10: [A month's peak was forgotten, or miscounted](a-months-peak-was-miscounted.md)
- 2027-01-10: [A moved farm charged by its old feeder's allowance](a-moved-farm-charged-on.md)
- 2027-01-10: [After a queued handshake, a farm was slow to leave a failed relay](a-queued-handshake-hid-a-failed-relay.md)
- 2027-01-10: [A reserve that was rounded past the charge](a-reserve-that-was-rounded-past-the-charge.md)
- 2027-01-10: [A relay that had been paused called a new feeder removed](a-stale-relay-called-a-feeder-removed.md)
- 2027-01-10: [A battery stored sun that would have sold for more](export-that-pays-more-than-import.md)
- 2027-01-10: [Keep full made no bid](keep-full-made-no-bid.md)
- 2027-01-10: [A farm dropped its own limits with a revoked replica's words](limits-that-were-dropped-with-a-thiefs-words.md)
- 2027-01-10: [`farm status --sent` left out joining and the weather](messages-that-sent-left-out.md)
- 2027-01-10: [A farm gave no status while its battery discharged or refilled its backup](no-status-while-discharging.md)
- 2027-01-10: [Peaks that were not paid for steered a demand charge's limit](peaks-that-were-not-paid-for.md)
- 2027-01-10: [A battery that may store only solar planned and bid to buy](plans-to-buy-that-could-not-run.md)
- 2027-01-10: [Receipts named no update that a farm of 0.7.0 had sent](receipts-named-no-update-of-the-last-release.md)
- 2027-01-10: [A dead line hid an inverter that was known by name](remote-names-filled-the-pool.md)
- 2027-01-10: [Schedules of caps overflowed a farm's saved state](schedules-overflowed-the-saved-state.md)
- 2027-01-10: [Sound meters near 0 were accused, and a unit that changed in a silence was missed](sound-meters-near-zero-and-units-after-a-silence.md)
- 2027-01-09: [A used backup was not refilled to the end](a-backup-refilled-in-part.md)
- 2027-01-09: [A battery that became slow still counted as prompt](a-battery-that-became-slow.md)
- 2027-01-09: [A battery locked out its own farm's sun](a-battery-that-locked-out-the-sun.md)
- 2027-01-09: [A battery that only the listing had ran with no check](a-battery-that-only-the-listing-had.md)
- 2027-01-09: [A battery that ran the wrong way was driven on](a-battery-that-ran-the-wrong-way.md)
- 2027-01-09: [A climbing battery hid part of a fall in load, which was exported](a-climbing-battery-hid-a-fall-in-load.md)
- 2027-01-09: [A derated battery was stopped as frozen](a-derated-battery-taken-for-frozen.md)
- 2027-01-09: [A meter that had been disproved was still filed](a-disproved-meter-was-filed.md)
- 2027-01-09: [A full disk forgot a failed check](a-failed-check-on-a-full-disk.md)
- 2027-01-09: [A frozen battery figure made the battery export](a-frozen-battery-figure.md)
- 2027-01-09: [A gauge at 100.4% idled a full battery](a-gauge-over-full.md)
- 2027-01-09: [A listing took from the backup](a-listing-that-lowered-the-backup.md)
- 2027-01-09: [A meter with no sign passed the check](a-meter-with-no-sign.md)
- 2027-01-09: [A battery's power figure stuck at 0, unnoticed](a-power-figure-stuck-at-zero.md)
- 2027-01-09: [A false gauge spent the backup once a hand-set reserve was lowered](a-reserve-that-was-lowered-unseen.md)
- 2027-01-09: [A reversed battery figure was never noticed](a-reversed-battery-figure.md)
- 2027-01-09: [The cross-check missed a reversed meter under a wandering load](a-reversed-meter-under-a-wandering-load.md)
- 2027-01-09: [A battery began to charge on load that it had explained away](a-rise-on-hidden-load.md)
- 2027-01-09: [A stalled disk stopped a farm's controller](a-stalled-disk-stopped-the-controller.md)
- 2027-01-09: [A setpoint that was shown in kW was rounded to 0](a-step-in-another-unit.md)
- 2027-01-09: [Five faults of the stricter `farm check`](faults-of-the-stricter-check.md)
- 2027-01-09: [An impossible solar figure was taken for a reversed sign](impossible-solar-taken-for-a-sign.md)
- 2027-01-09: [Keep full gave its charge back in fallback](keep-full-gave-its-charge-back.md)
- 2027-01-09: [Keep full ended hours early for a farmer in another zone](keep-full-in-an-unnamed-zone.md)
- 2027-01-09: [Keep full could not be ended on a full disk](keep-full-on-a-full-disk.md)
- 2027-01-09: [The status gave a way to go live that was refused](old-advice-on-going-live.md)
- 2027-01-09: [A new replica list on a stalled disk stopped the battery](other-writes-on-a-stalled-disk.md)
- 2027-01-09: [Shadow mode filed a battery's own charging as demand](own-charging-filed-as-demand.md)
- 2027-01-09: [A farm could not be rolled back across a change of format](rolling-a-farm-back.md)
- 2027-01-09: [A power cut lost readings and the record of sent messages](sent-messages-in-a-power-cut.md)
- 2027-01-09: [`farm check` refused sound installations](sound-installations-that-the-check-refused.md)
- 2027-01-09: [The logbook held sun that never shone](sun-that-never-shone.md)
- 2027-01-09: [`farm check` charged with no grant](the-check-charges-unasked.md)
- 2027-01-09: [`farm check` passed what it had not tried](what-the-check-did-not-try.md)
- 2027-01-08: [A trial for the gauge](a-trial-for-the-gauge.md)
- 2027-01-08: [An old disk with nobody to ask: no rule is right for both farms](an-old-disk-with-nobody-to-ask.md)
- 2027-01-08: [Counting the charge](counting-the-charge.md)
- 2027-01-06: [A battery that had stalled stayed idle](a-battery-that-stalled.md)
- 2027-01-06: [A battery that charged by itself in shadow mode was reserved for nowhere](a-battery-with-its-own-programme.md)
- 2027-01-06: [After a crash while only its gauge was frozen, a battery spent its backup](a-crash-behind-a-frozen-gauge.md)
- 2027-01-06: [After a crash behind frozen figures, the battery spent its backup](a-crash-behind-frozen-figures.md)
- 2027-01-06: [After a crash, a battery near its backup was idle for five minutes](a-crash-near-the-backup.md)
- 2027-01-06: [Behind a frozen gateway, the battery ran blind](a-gateway-that-froze-every-figure.md)
- 2027-01-06: [A restart between a gauge's reports let the backup be spent](a-gauge-across-a-restart.md)
- 2027-01-06: [`farm status` said nothing of a hold](a-hold-that-the-status-did-not-show.md)
- 2027-01-06: [A lowered battery was freed while its farm still charged by it](a-lowered-battery.md)
- 2027-01-06: [`farm status` ran a message's name into its meaning](a-name-that-ran-on.md)
- 2027-01-06: [A power figure that thawed before the gauge let the backup be spent](a-power-figure-that-thawed-first.md)
- 2027-01-06: [A battery in shadow mode began a programme that no history showed](a-programme-that-no-history-shows.md)
- 2027-01-06: [A clean restart made a count of unshown discharge endless](a-restart-that-made-a-count-endless.md)
- 2027-01-06: [Any restart paused a battery that was near its backup](a-restart-that-paused-the-discharge.md)
- 2027-01-06: [A stop while the controller was starting let the backup be spent](a-stop-while-starting.md)
- 2027-01-06: [A trickle goes on behind a stuck meter](a-trickle-behind-a-stuck-meter.md)
- 2027-01-06: [A restart with an emptied disk spent the backup](an-emptied-disk-in-mid-discharge.md)
- 2027-01-06: [A simulated farm with an empty disk kept its readings](an-empty-disk-kept-its-readings.md)
- 2027-01-06: [A farm with an empty disk went by a share that it had given away](an-empty-disk-that-kept-its-share.md)
- 2027-01-06: [An import raised a farm's limit under an outcome that had not seen it](an-import-under-a-checked-outcome.md)
- 2027-01-06: [One impossible figure counted the battery empty](an-impossible-figure-for-the-battery.md)
- 2027-01-06: [An impossible figure that lasted idled a sound battery](an-impossible-figure-that-lasted.md)
- 2027-01-06: [A farm charged under an outcome that was checked without it](an-outcome-that-did-not-know-the-farm.md)
- 2027-01-06: [Farms that came back late with no readings were counted at their guess](lost-readings-and-no-update.md)
- 2027-01-06: [Messages left the farm with no note on its disk](messages-that-left-unnoted.md)
- 2027-01-06: [Going to the shares ended a required discharge](shares-that-ended-a-discharge.md)
- 2027-01-06: [`farm status` did not name a read-only disk](status-on-a-read-only-disk.md)
- 2027-01-06: [Watts with a thousands point were imported from a file with tabs](watts-between-tabs.md)
- 2027-01-05: [A damaged cache of compiled code crashed the controller at every start](a-damaged-cache-of-compiled-code.md)
- 2027-01-05: [One flipped bit in the logbook crashed the controller at every start](a-flipped-bit-in-the-logbook.md)
- 2027-01-05: [A gauge that seldom reports let the backup be spent](a-gauge-that-seldom-reports.md)
- 2027-01-05: [A read-only disk at the start stopped the controller for good](a-read-only-disk-at-the-start.md)
- 2027-01-05: [A large outcome did not fit a farm's state file](a-state-too-large-for-its-slot.md)
- 2027-01-05: [A farm missed its own rule for a stuck meter](a-stuck-meter-and-rounding.md)
- 2027-01-05: [Batteries that answer late, or never](battery-response.md)
- 2027-01-05: [A farm that should not charge until it answers a check did charge](charging-with-a-check-unanswered.md)
- 2027-01-05: [A restarted farm left its battery out of the last hour's draw](the-battery-after-a-restart.md)
- 2027-01-05: [`farm status` gave the whole share under a temporary cap](the-share-in-the-status.md)
- 2027-01-05: [Bugs that stay open because nothing can see them](what-nothing-can-see.md)
- 2027-01-04: [A farm's connection and backup](connection-and-backup.md)
- 2027-01-04: [Holding the allowance against a live meter](live-meter.md)
- 2027-01-04: [The policy: a local planner with a few learned parameters](policy.md)
- 2027-01-04: [The reserve for unchecked farms](reserve.md)
- 2027-01-04: [The scorer](scorer.md)
