# Fixes: live loop

Newest first. `scripts/journal.py index` writes this list.

- 2027-01-10: [A takeover left the last quarter-hour of a branch's export cap unfinished](a-branchs-last-quarter-hour.md)
- 2027-01-10: [A branch's meter sent raw readings once its branch had no sum](a-branchs-meter-sent-its-readings.md)
- 2027-01-10: [A gap in a cut was set against the wrong cap](a-gap-in-a-cut.md)
- 2027-01-10: [Slow batteries held a step of only a fifth of the cap](a-late-step-behind-slow-batteries.md)
- 2027-01-10: [A lone replica's restart needed a new deal of pads](a-lone-replicas-restart-needed-a-deal.md)
- 2027-01-10: [A lost meter's offset was multiplied, and emptied the batteries](a-lost-meters-offset-was-multiplied.md)
- 2027-01-10: [A low meter was trusted once the other's link failed](a-low-meter-left-alone.md)
- 2027-01-10: [A lone meter that read a third low went on vouching](a-low-meter-that-vouched.md)
- 2027-01-10: [A meter that came back was compared by its readings from before the silence](a-meter-that-returns.md)
- 2027-01-10: [A relay dropped its link to an owner of 0.7.0](a-relay-dropped-the-last-releases-owner.md)
- 2027-01-10: [A relay that restarted in a takeover could reserve one tick for two owners](a-restarted-relay-reserved-a-tick-twice.md)
- 2027-01-10: [The live sum's timer could spin on a simulated clock](a-wait-that-rounding-lost.md)
- 2027-01-10: [An alarm named no farm, and farms that needed upgrading were called silent](alarms-that-named-no-farm.md)
- 2027-01-10: [The increment gave every farm the meters' reading](an-increment-that-gave-the-draw.md)
- 2027-01-10: [With no meter, twelve hours at 117% raised no lasting alarm](an-overload-within-the-floors.md)
- 2027-01-10: [An owner whose tick raised kept its feeder](an-owner-that-raised-stayed.md)
- 2027-01-10: [After a takeover, the proof had only one owner's binding time](binding-time-after-a-takeover.md)
- 2027-01-10: [Batteries charged ahead of a known cut, and breached the quarter-hour](charging-ahead-of-a-cut.md)
- 2027-01-10: [The live sum stopped once its owner had spent its deals](deals-that-ran-out.md)
- 2027-01-10: [A green verdict after a surge that no owner saw](green-after-a-surge-that-no-owner-saw.md)
- 2027-01-10: [A green verdict beside a quarter-hour's mean far over the cap](green-beside-a-mean-over-the-cap.md)
- 2027-01-10: [Late readings counted in the quarter-hour in which they arrived](late-readings-filed-by-arrival.md)
- 2027-01-10: [Lost datagrams lapsed grants, though the farm had a connection](loss-with-a-connection-to-spare.md)
- 2027-01-10: [Relays pinged every sound farm twice a tick](pings-that-doubled-a-farms-data.md)
- 2027-01-10: [No room was kept before a feeder's first owner, or for long timeouts with no owner](room-that-only-a-running-owner-kept.md)
- 2027-01-10: [Signals went on while orders did not](signals-outran-their-orders.md)
- 2027-01-10: [The slowest battery's grant was reserved for too briefly](the-slowest-batterys-grant.md)
- 2027-01-10: [0.6.0's wire is gone](the-wire-of-0-6-0.md)
- 2027-01-10: [Meters' readings were signed as the sum of farms](the-wrong-source-was-signed.md)
- 2027-01-10: [Two owners could still sum one tick](ticks-guessed-by-time.md)
- 2027-01-10: [Two copies of a farm both held grants](two-copies-both-charged.md)
- 2027-01-10: [What a change of owner forgot](what-a-change-of-owner-forgot.md)
- 2027-01-09: [A branch's breach fired no Prometheus alert](a-branch-breach-that-paged-nobody.md)
- 2027-01-09: [A long overload with a gap raised no `cap_breached`](a-breach-with-a-gap.md)
- 2027-01-09: [A change of ranges showed a large farm's draw](a-change-of-ranges-showed-a-large-farm.md)
- 2027-01-09: [A farm that was caught cheating still stopped all charging](a-cheat-that-stopped-all-charging.md)
- 2027-01-09: [One probe convicted two sound meters](a-conviction-by-one-probe.md)
- 2027-01-09: [A dead farm's last report raised a false alarm](a-dead-farms-last-report.md)
- 2027-01-09: [A stuck or impossible meter still checked the sum](a-dead-meter-vouched.md)
- 2027-01-09: [A failover forgot that the meters read low](a-failover-forgot-low-meters.md)
- 2027-01-09: [A farm that was listed between two owners did not hide its past](a-farm-listed-between-owners.md)
- 2027-01-09: [An idle site's guess was signed as a breach](a-guess-in-the-live-sum.md)
- 2027-01-09: [One liar, or two low meters](a-liar-or-two-low-meters.md)
- 2027-01-09: [Catching up spent the margin for a meter's error](a-lift-into-the-meters-margin.md)
- 2027-01-09: [A lifted sum asked for discharge, though two meters denied it](a-lift-that-two-meters-deny.md)
- 2027-01-09: [A farm a little beyond its listing stopped all charging](a-little-beyond-stopped-all-charging.md)
- 2027-01-09: [A load's short pauses hid it from checking meters](a-load-that-pauses.md)
- 2027-01-09: [A round called a low meter silent](a-low-meter-called-silent.md)
- 2027-01-09: [Two meters that both read 4% low](a-margin-for-unproved-meters.md)
- 2027-01-09: [Raising the feeder's cap froze a roster that had a branch](a-raised-cap-that-froze-the-roster.md)
- 2027-01-09: [A restart forgot a branch's cap](a-restart-forgot-a-branchs-cap.md)
- 2027-01-09: [A restart forgot the pause that a full feeder had set](a-restart-forgot-the-pause.md)
- 2027-01-09: [A low meter hid part of each rise from the proof](a-rise-between-two-meters-readings.md)
- 2027-01-09: [A takeover dropped a silent meter's alarm](a-silent-meters-alarm-at-a-takeover.md)
- 2027-01-09: [A late battery that was stopped resumed with no increment](a-stopped-battery-resumed-ungranted.md)
- 2027-01-09: [A study and a simulation of one fleet gave different policies](a-study-that-started-a-step-early.md)
- 2027-01-09: [In studies, sound meters on a branch seldom freed its guard](a-studys-meters-objected.md)
- 2027-01-09: [A surge that no owner saw was not made up for](a-surge-that-no-owner-saw.md)
- 2027-01-09: [A swap of farms in mid-round left a feeder with no signal](a-swap-of-farms-in-mid-round.md)
- 2027-01-09: [`--timezone`, given for one file, moved every ESB Networks file](a-zone-that-moved-irish-files.md)
- 2027-01-09: [A farm whose disk failed as it came back never hid its absence](an-absence-that-was-not-saved.md)
- 2027-01-09: [A meter's excess was granted again](an-excess-that-was-granted-again.md)
- 2027-01-09: [A power lost its unit after a signal that had none](an-openadr-unit-that-was-lost.md)
- 2027-01-09: [An outcome was adopted by a save that did not hold it](an-outcome-adopted-by-another-save.md)
- 2027-01-09: [An overload that the floors hid](an-overload-hidden-by-floors.md)
- 2027-01-09: [Two meters saw an overload, and batteries stayed idle](an-overload-inside-the-reserves.md)
- 2027-01-09: [Meters that check the sum saw an overload, and said nothing](checking-meters-saw-an-overload.md)
- 2027-01-09: [A late command outlasts its grant](commands-that-arrive-late.md)
- 2027-01-09: [A farm took room with five reports, and was not named](five-reports-that-took-room.md)
- 2027-01-09: [Load beyond ten connections was not counted](load-beyond-ten-connections.md)
- 2027-01-09: [A farm on an old disk filled its lost days with its old load](lost-days-filled-with-old-load.md)
- 2027-01-09: [`meter check` passed a value that counts as stuck](meter-check-passed-a-stuck-value.md)
- 2027-01-09: [The report's figure for what meters would add was a third out](meters-valued-by-a-study.md)
- 2027-01-09: [With no sum, four sound meters raised no alarm](meters-with-no-sum-to-check.md)
- 2027-01-09: [With `--json`, a bad argument printed no JSON](no-json-from-the-parser.md)
- 2027-01-09: [Load beyond twice a connection went unseen](one-bit-beyond-a-connection.md)
- 2027-01-09: [A full feeder with no meter nearly always "may be over"](one-noisy-sum-proved-nothing.md)
- 2027-01-09: [With no meters, the payback under an export cap was still too long](payback-with-no-meters.md)
- 2027-01-09: [A few changes of roster stopped the live sum for minutes](roster-changes-stopped-the-sum.md)
- 2027-01-09: [Shares were scaled by the cap that a branch had in the last outcome](shares-scaled-by-an-old-branch-cap.md)
- 2027-01-09: [Sound meters were called 50 s late](sound-meters-called-late.md)
- 2027-01-09: [The gain check passed its tests by their seed](the-gain-check-passed-by-its-seed.md)
- 2027-01-09: [The proof cleared real breaches, and signed false ones](the-proof-bounds-the-whole-quarter-hour.md)
- 2027-01-09: [Yesterday's saving was summed afresh in every round](the-saving-was-summed-every-round.md)
- 2027-01-09: [Charging that rose with no owner, and slow batteries that swung](two-sightings-on-a-busy-machine.md)
- 2027-01-09: [`verify` called P8 broken after a sound failover](two-signals-at-one-simulated-time.md)
- 2027-01-09: [A farm took room that had since gone to others](unused-room-was-taken-later.md)
- 2027-01-09: [What meters would add is only an estimate](what-meters-would-add.md)
- 2027-01-08: [A farm's start](a-farms-start.md)
- 2027-01-08: [A grant that outlived its receiver](a-grant-that-outlived-its-receiver.md)
- 2027-01-08: [A Python interface for studies](a-python-interface.md)
- 2027-01-08: [A run with no ticks, which `verify` called broken](a-run-with-no-ticks.md)
- 2027-01-08: [A study's mail, and its plans](a-studys-mail.md)
- 2027-01-08: [Tests that can't fail by chance, and a quicker suite](quick-checks.md)
- 2027-01-08: [Timeouts that outlast a grant](timeouts-that-outlast-a-grant.md)
- 2027-01-08: [Tuning the closed loop](tuning-the-closed-loop.md)
- 2027-01-08: [Viewers see the draw as quarter-hours' means](viewers-see-means.md)
- 2027-01-06: [Raising the nominal cap under a temporary one freed shares that cut-off farms still used](a-higher-cap-under-a-temporary-one.md)
- 2027-01-06: [A hold was lost with the farm's disk](a-hold-lost-with-the-disk.md)
- 2027-01-06: [A restart on a full disk released a hold](a-hold-on-a-full-disk.md)
- 2027-01-06: [A level that came back to 1 as a quarter-hour began was not sent](a-hold-that-was-not-lifted.md)
- 2027-01-06: [A signal that ended as not needed left a hold](a-hold-with-no-fault.md)
- 2027-01-06: [A lapse at level 1 released more than the room that it had found](a-lapse-at-level-1.md)
- 2027-01-06: [A signal that lapsed at level 1 released a firm allowance that had no room](a-level-that-rests-at-1.md)
- 2027-01-06: [A listing that changed, and changed back, while its farm was away](a-listing-that-changed-and-changed-back.md)
- 2027-01-06: [A meter's failed join could not be run again](a-meters-join-run-again.md)
- 2027-01-06: [A power cut released what the signal had withheld](a-power-cut-under-a-signal.md)
- 2027-01-06: [A restart forgot that the farm had refused a check](a-refusal-that-a-restart-forgot.md)
- 2027-01-06: [A second meter that came and went took most of the charging](a-second-meter-that-comes-and-goes.md)
- 2027-01-06: [A state that names no join could still bring back an old share](a-share-from-an-unknown-join.md)
- 2027-01-06: [A signal that came while a farm's own meter was silent set no hold](a-signal-heard-while-the-meter-was-silent.md)
- 2027-01-06: [A new owner with no readings left the last owner's signal in force](a-signal-that-no-owner-withdrew.md)
- 2027-01-06: [The slow start cancelled the regulator's cut](a-slow-start-that-outlasted-a-cut.md)
- 2027-01-06: [Batteries that had stopped unheard of all started at once](a-slow-start.md)
- 2027-01-06: [A new owner took a stopped meter's last reading for live](a-stopped-meters-last-reading.md)
- 2027-01-06: [`status --feeder` exited with 1 and did not say why](an-exit-code-with-no-reason.md)
- 2027-01-06: [A change of owner ended the alarm `over_cap` for half a minute](an-overload-and-a-new-owner.md)
- 2027-01-06: [The level rose into the room of batteries that had reported a fault](batteries-that-report-a-fault.md)
- 2027-01-06: [Charging that began after the last signal was kept when that lapsed](charging-that-began-after-the-last-signal.md)
- 2027-01-06: [`meter check` misjudged meters that report every few seconds](checking-a-meter-that-reports-seldom.md)
- 2027-01-06: [Discharge was taken for headroom when power turned cheap](discharge-before-cheap-power.md)
- 2027-01-06: [Discharge was taken for headroom](discharge-taken-for-headroom.md)
- 2027-01-06: [Farms that restart under a signal](farms-that-restart-under-a-signal.md)
- 2027-01-06: [A lapsed signal held nothing back at a battery that was idle](idle-when-the-signal-lapsed.md)
- 2027-01-06: [A new owner gave away the room of farms that had stopped](stopped-through-a-change-of-owner.md)
- 2027-01-06: [A lapse released the firm allowance to idle batteries, with no fall in price to warn of it](the-part-of-firm-that-fits.md)
- 2027-01-06: [After a round with no sum, the live loop kept the last round's room](the-room-after-a-round-with-no-sum.md)
- 2027-01-05: [`backup` onto a link left the real backup stale](a-backup-onto-a-link.md)
- 2027-01-05: [`study` and `simulate` ignored a cap that was announced in mid-round](a-cap-announced-in-mid-round.md)
- 2027-01-05: [A faster study](a-faster-study.md)
- 2027-01-05: [A frozen meter was believed once it was left alone](a-frozen-meter-left-alone.md)
- 2027-01-05: [A frozen meter that one step in load did not show](a-frozen-meter.md)
- 2027-01-05: ["Fatal error on SSL protocol"](a-handshake-given-up.md)
- 2027-01-05: [A lapsed signal keeps what it withheld](a-lapsed-signal.md)
- 2027-01-05: [A meter that sent every second was said to be silent](a-meter-said-to-be-silent.md)
- 2027-01-05: [A meter that jumps about made a sound one seem frozen](a-meter-that-jumps-about.md)
- 2027-01-05: [A meter's session could outlive its cancellation](a-meter-that-would-not-stop.md)
- 2027-01-05: [A meter that was trusted alone](a-meter-trusted-alone.md)
- 2027-01-05: [An earlier release's notice was read as an alarm](a-notice-read-as-an-alarm.md)
- 2027-01-05: [A restart forgot what a lapsed signal had withheld](a-restart-after-a-lapse.md)
- 2027-01-05: [`simulate` waited for a stranger](a-reused-process-id.md)
- 2027-01-05: [A signal that comes back](a-signal-that-comes-back.md)
- 2027-01-05: [Alarms and notices](alarms-and-notices.md)
- 2027-01-05: [What must act between rounds](changes-between-rounds.md)
- 2027-01-05: [Checking the live signal](checking-the-live-signal.md)
- 2027-01-05: [Farms that leave fallback unasked](farms-that-leave-fallback-unasked.md)
- 2027-01-05: [Getting the feeder's draw to its owner](feeder-meter.md)
- 2027-01-05: [Headroom was released twice](headroom-released-twice.md)
- 2027-01-05: [The hourly comparison of the meters with the farms' sum](hourly-comparison.md)
- 2027-01-05: [Closing the loop with a feeder meter](live-loop.md)
- 2027-01-05: [Sending the live signal](live-signal.md)
- 2027-01-05: [One runner, and how far farms and meters can share a client](one-runner-one-client.md)
- 2027-01-05: [The round's phases, and repeats in the coordinator](phases-and-repeats.md)
- 2027-01-05: [Simulating the live loop](simulating-the-live-loop.md)
- 2027-01-05: [Slow batteries, and loads that switch](slow-batteries.md)
- 2027-01-05: [The meter less the sum reads a farm that is missing alone (open)](the-meter-less-the-sum.md)
- 2027-01-05: [Two meters that read low together](two-meters-that-read-low.md)
- 2027-01-05: [Sites that are not installed yet](uninstalled-sites.md)
- 2027-01-04: [Dirty meters](dirty-meters.md)
- 2027-01-04: [A fleet with spiky, changeable loads](spiky-fleet.md)
