# The journal

Each entry records a problem, the options that were tried with their numbers, and what failed. Entries stay as they were written, so
older ones describe designs and files that have since been replaced. [The manual](../docs/README.md) describes what is built now.

## Key decisions

| decision | entries |
|---|---|
| Every feeder is steered by one signal, whose grants fit measured room | [one signal](one-signal.md), [a takeover in mid-rise](a-takeover-in-mid-rise.md), [cuts that chased noise](cuts-that-chased-noise.md), [a battery that starts late](a-battery-that-starts-late.md), [gain check](gain-check.md), [pooled probes](pooling-the-meters-probes.md), [two meters](two-meters.md) |
| With no meters, farms add up their own draws under proved one-time pads | [the live sum](the-live-sum.md) |
| A small hourly check allows a fallback allowance and awards, and what can't be seen is reserved for | [a small check](a-small-check.md), [the guard](the-guard.md), [one farm's word](one-farms-word.md), [a weeks fallback](a-weeks-fallback.md) |
| Each farm has its own tariff, and a co-op can try it on its own files | [tariffs](tariffs.md), [their changed tests](replaced-tests-tariffs.md), [the trial](trial-on-meter-files.md) |
| A price shares out scarce power | [bids](bids.md), [unused awards](awards-that-go-unused.md), [light and heavy days](light-and-heavy-days.md), [passing them on, which was taken out](passing-awards-on.md), [fairness](a-fair-share-of-the-room.md) |
| A round is a fenced log in etcd: store first, then speak | [round log](round-log.md), [failover](failover.md), [ownership and connections](ownership-and-connections.md) |
| Relays hold farms' connections and add up their shares | [relays that add](relays-that-add.md), [100,000 farms](a-hundred-thousand-farms-live.md), [reconnection storms](reconnection-storms.md), [fewer wake-ups](fewer-wake-ups.md), [memory](a-relays-memory.md), [the tests that changed](replaced-tests-relays.md) |
| A replica votes only on a disk that is known to be current | [start gate](start-gate.md), [resuming on a proved disk](resuming-on-a-proved-disk.md), [damaged disks](damaged-disks.md), [an outside copy](an-outside-copy.md) |
| A farm obeys only what a majority signed | [majority signatures](majority-signatures.md), [signers repeat the inequality](signers-repeat-the-inequality.md), [what a cheat keeps](what-a-cheating-replica-keeps.md), [revoking replicas](revoking-replicas.md), [a token for each replica](a-token-for-each-replica.md) |
| A version bears the number of its hour | [wrong clocks](wrong-clocks.md), [restore](restore.md) |
| Farms hold the masks, and every value is proved in range | [private sum](private-sum.md), [range proofs](range-proofs.md), [privacy attacks](privacy-attacks.md), [cheating replicas](cheating-replicas.md) |
| Relays add up their farms' shares, and a check does not wait for the last | [partial sums](partial-sums.md), [the last farm](the-last-farm.md), [after the deadline](after-the-deadline.md), [the round's rooflines](the-rounds-rooflines.md), [pacing the deals](pacing-the-deals.md), [100,000 farms again](a-hundred-thousand-farms-again.md), [compiling at install](compiling-at-install.md), [their changed tests](replaced-tests-rounds-and-sums.md) |
| A farm hides just the time that the live sum lacked it | [three subtractions](three-subtractions.md) |
| Learning cannot widen a limit | [limits control learning](limits-control-learning.md), [merge rules](merge-rules.md), [liars](liars.md) |
| Plans carry leftover value, the price is learned, and a step weighs what it gains | [a better planner](a-better-planner.md), [learning the price](learning-the-price.md), [what it lacked](what-the-price-lacked.md), [the tests that this changed](replaced-tests-the-price.md), [its changed tests](replaced-tests-weights.md) |
| The inverter enforces the hard limits | [the inverter keeps the backup](the-inverter-keeps-the-backup.md), [drivers that prove what they rely on](drivers-that-prove-what-they-rely-on.md) |
| With no known reserve, a battery does not discharge | [a reserve that is seen to hold](a-reserve-that-was-only-read-back.md), and before it, [discharge as a lease](discharge-as-a-lease.md), [its changed tests](replaced-tests-backup-lease.md) |
| Devices are data, and the farmer has a page | [batteries that farms own](batteries-that-farms-own.md), [the farmer's page](the-farmers-page.md) |
| Branches and export are constraints like the feeder's cap | [branches and export](branches-and-export.md), [exports in the live sum](exports-in-the-live-sum.md), [export shares and branches](export-shares-and-branches.md), [branch meters](branch-meters.md), [curtailing less](curtailing-less.md) |
| The network operator sends caps, and gets a signed record | [OpenADR](openadr.md), [version 3](openadr-3.md), [the month's proof](the-months-proof.md) |
| Real and simulated farms run one controller | [one battery controller](one-battery-controller.md), [lockstep by counting messages](lockstep-by-counting-messages.md) |
| Histories are checked by code that shares nothing with the product's decisions | [history check](history-check.md), [schedules](schedules.md), [whole nodes](whole-nodes.md), [checking the closed loop](checking-the-closed-loop.md) |
| The manual is short, and leaves internal rules to the code | [a shorter manual](a-shorter-manual.md) |
| Stored data is converted as it is read, and input files have one reader | [stored format 2](stored-format-2.md), [one reader for tables](one-reader-for-tables.md) |

## Measurements and checks

- [The saving with the learned price](the-saving-with-the-learned-price.md)
- [100,000 farms, steered live](a-hundred-thousand-farms-live.md)
- [An independent check of relays and branches](an-independent-check-of-relays-and-branches.md)
- [An independent check of the closed loop](an-independent-check-of-the-closed-loop.md)
- [An independent check of the roll-out](an-independent-check-of-the-roll-out.md)
- [An independent check of the store and files](an-independent-check-of-the-store-and-files.md)
- [An independent reader](an-independent-reader.md)
- [A second independent reader](a-second-independent-reader.md)
- [The baseline](baseline.md)
- [Bugs found by testing the promises](bugs-fixed-up-to-0.4.1.md)
- [An independent check of hostile farms and stolen keys](check-of-hostile-farms-and-keys.md)
- [An independent check of the fixes since fa4d0f9](check-of-known-bugs.md)
- [An independent check of the live loop](check-of-the-live-loop.md)
- [Checking the Modbus profiles, and the charge's unit](checking-the-modbus-profiles.md)
- [Checks of the promises, up to 0.4.1](checks-of-the-promises.md)
- [What the range proofs cost, and what one farm can still do](cost-of-the-proofs.md)
- [What the demo shows, and against which rival](demo.md)
- [The final check on separate machines](final-check-on-separate-machines.md)
- [The final check, on one machine](final-check.md)
- [Flower beside Lowmere, and what a farm and a fleet cost](flower.md)
- [What grows in a year](long-life.md)
- [An independent check of operating, enrolment and restores](operations-check.md)
- [Performance before the closed loop](performance-before-the-closed-loop.md)
- [The round at 900 farms, with relays](performance-with-relays.md)
- [Random faults on the real cluster](random-faults.md)
- [Tests replaced when the inverter took over the backup](replaced-tests-battery.md)
- [Tests that the small cap check replaced](replaced-tests-cap-check.md)
- [Tests of the checkers that the closed loop replaced](replaced-tests-checkers.md)
- [Tests changed when the live sum came to count exports](replaced-tests-exports.md)
- [Tests replaced with the fixes to keys, clocks and shares](replaced-tests-keys-and-clocks.md)
- [Tests replaced with the level](replaced-tests-live-signal.md)
- [Tests changed with the meters' pooled probes](replaced-tests-meter-probes.md)
- [Tests that were replaced with the operator's views and the stored format](replaced-tests-operator-views.md)
- [Tests changed with the operator's page, and beside it](replaced-tests-page.md)
- [Weakened tests, made strict again](replaced-tests-restored.md)
- [Tests that became scenarios of the whole loop](replaced-tests-scenarios.md)
- [Tests replaced when the live sum came](replaced-tests-secure-sums.md)
- [Tests of `tests/cluster` that the closed loop changed](replaced-tests-simulation.md)
- [Cluster tests that moved to the simulator, and tests made strict again](replaced-tests-simulator.md)
- [Are the tests of the proved sum as strict as those that they replaced?](replaced-tests.md)
- [From 900 farms to 100,000](scale.md)
- [On separate machines](separate-machines.md)
- [Making the code smaller](size.md)
- [The demo with no meter](the-demo-with-no-meter.md)
- [The promise check after the closed loop](the-promise-check-after-the-closed-loop.md)
- [The promise check, repeated after the last fixes](the-promise-check-repeated.md)
- [A stricter promise check](a-stricter-promise-check.md)
- [The saving with the new planner](the-saving-with-the-new-planner.md)
- [What the fixes since 2ad6c1b cost](what-the-fixes-cost.md)

## Fixes and smaller decisions

- [A backup that caught a version before its signatures](a-backup-just-before-the-signatures.md)
- [`backup` onto a link left the real backup stale](a-backup-onto-a-link.md)
- [The daily backup replaced the only one that held the lost changes](a-backup-over-a-fuller-one.md)
- [A used backup was not refilled to the end](a-backup-refilled-in-part.md)
- [A thief's bar on rises in shares never ended](a-bar-on-rises-that-never-ended.md)
- [A battery locked out its own farm's sun](a-battery-that-locked-out-the-sun.md)
- [A battery that only the listing had ran with no check](a-battery-that-only-the-listing-had.md)
- [A battery that ran the wrong way was driven on](a-battery-that-ran-the-wrong-way.md)
- [A battery that had stalled stayed idle](a-battery-that-stalled.md)
- [A battery that charged by itself in shadow mode was reserved for nowhere](a-battery-with-its-own-programme.md)
- [A branch's breach fired no Prometheus alert](a-branch-breach-that-paged-nobody.md)
- [A breach that only one meter shows](a-breach-that-one-meter-shows.md)
- [A long overload with a gap raised no `cap_breached`](a-breach-with-a-gap.md)
- [A broker's restart idled the battery](a-broker-that-forgot-the-charge.md)
- [A sudden cap was ignored after a round had opened early](a-cap-after-an-early-round.md)
- [`study` and `simulate` ignored a cap that was announced in mid-round](a-cap-announced-in-mid-round.md)
- [The cap's dialog gave one end in two time zones](a-cap-in-two-zones.md)
- [A cut-off farm ignored a cap that had been over a day away](a-cap-over-a-day-away.md)
- [The API kept a certificate that its wrong clock had dated](a-certificate-from-the-future.md)
- [A change of ranges showed a large farm's draw](a-change-of-ranges-showed-a-large-farm.md)
- [A change of replicas, while one is not signing](a-change-of-replicas-with-one-down.md)
- [A cheaper form of the repaired check](a-cheaper-check.md)
- [A farm that was caught cheating still stopped all charging](a-cheat-that-stopped-all-charging.md)
- [A cheating owner could read a farm's draw at once](a-cheating-owner-reads-more-slowly.md)
- [The simulator's checker took a battery's command for its power](a-checker-that-took-a-command-for-power.md)
- [A clock that was behind at a boot ran the battery](a-clock-behind-at-boot.md)
- [A clock that was set just after a start overwrote readings](a-clock-set-after-a-start.md)
- [A cold start fills a narrow link, and it stays full](a-cold-start-on-a-narrow-link.md)
- [A command gave up after one stall](a-command-outlasts-a-stall.md)
- [An MQTT command expired up to a second late](a-command-that-expired-late.md)
- [A connection that was lowered in mid-round hid load from the check](a-connection-lowered-in-mid-round.md)
- [Logging out left the cookie good](a-cookie-that-outlived-its-logout.md)
- [A copy that alone held some rounds was overwritten](a-copy-that-alone-held-rounds.md)
- [At many feeders, changes were confirmed before the copies held them](a-copy-that-read-the-whole-store.md)
- [A corrected price never reached the statement](a-corrected-price-and-the-statement.md)
- [A wrong tariff stayed in a farm's usual prices](a-corrected-tariff.md)
- [The cover for an absence counted as measured load](a-cover-that-counted-as-load.md)
- [After a crash while only its gauge was frozen, a battery spent its backup](a-crash-behind-a-frozen-gauge.md)
- [After a crash behind frozen figures, the battery spent its backup](a-crash-behind-frozen-figures.md)
- [After a crash, a battery near its backup was idle for five minutes](a-crash-near-the-backup.md)
- [A crash while catching up left the old state in service](a-crash-while-catching-up.md)
- [The discharge under a cut left out uninstalled sites](a-cut-during-a-roll-out.md)
- [Farms whose lines were cut were not called silent](a-cut-line-closes-no-socket.md)
- [`simulate` lost what a cut-off owner had done](a-cut-off-owner-was-not-waited-for.md)
- [A damaged cache of compiled code crashed the controller at every start](a-damaged-cache-of-compiled-code.md)
- [A damaged voter stopped during an election, and the store needed a recovery](a-damaged-voter-that-stopped-in-an-election.md)
- [Home Assistant's total for a day was taken for an hour's](a-days-total-in-an-hours-column.md)
- [A dead farm's last report raised a false alarm](a-dead-farms-last-report.md)
- [A stuck or impossible meter still checked the sum](a-dead-meter-vouched.md)
- [Among four replicas, one that dies in its rejoin holds up another's restart](a-dead-rejoin-among-four.md)
- [`--demand-column`, given for one file, dropped the others' solar](a-demand-column-that-dropped-solar.md)
- [A derated battery was stopped as frozen](a-derated-battery-taken-for-frozen.md)
- [A stranger could keep the API busy by asking for its description](a-description-made-for-each-request.md)
- [A takeover mixed two design events](a-design-event-changed-in-mid-round.md)
- [A digest that claimed a later format stopped every signer](a-digest-in-a-later-format.md)
- [A meter that had been disproved was still filed](a-disproved-meter-was-filed.md)
- [A Huawei dongle was never read](a-dongle-that-was-never-read.md)
- [A double click cancelled two emergency caps](a-double-click-that-cancelled-two-caps.md)
- [A full disk forgot a failed check](a-failed-check-on-a-full-disk.md)
- [A failover forgot that the meters read low](a-failover-forgot-low-meters.md)
- [A fall in load just after a lower limit was exported](a-fall-in-load-behind-a-moving-limit.md)
- [A climbing battery hid part of a fall in load, which was exported](a-climbing-battery-hid-a-fall-in-load.md)
- [A farm that was listed between two owners did not hide its past](a-farm-listed-between-owners.md)
- [A farm that boots with the time of a power cut](a-farm-that-boots-with-an-old-time.md)
- [A liar counted at twice its connection](a-farm-that-counted-twice.md)
- [One farm that hid its draw breached the cap](a-farm-that-hides-its-draw.md)
- [A farm that had lost its readings was counted at its share](a-farm-that-lost-its-readings.md)
- [A farm's start](a-farms-start.md)
- [An owner's fast clock ended a cap early](a-fast-clock-ended-a-cap-early.md)
- [A fast clock filled the next quarter-hour, and the proof cleared a breach in it](a-fast-clock-filled-the-next-quarter-hour.md)
- [A small error in the owner's clock left a surge unpaid](a-step-of-the-clock-after-a-surge.md)
- [A fast clock lengthened every MQTT command](a-fast-clock-lengthened-commands.md)
- [A feeder that was added after a restore held up every replacement of a replica](a-feeder-added-after-a-restore.md)
- [A feeder without farms kept the co-op at "Rounds are NOT running"](a-feeder-without-farms.md)
- [All charging stopped when a few farms came back](a-few-farms-come-back.md)
- [A lone replica's first image took an unmounted share for a new one](a-first-image-and-a-bare-mount-point.md)
- [A filled gap can ask for discharge (open in part)](a-filled-gap-asks-for-discharge.md)
- [A folder from before `outside_copy` was set answered from its old state](a-folder-from-before-its-copy-moved.md)
- [A farm that was switched off on the day of a new peak got a version published](a-peak-that-was-never-declared.md)
- [After a rollback, `status` showed the old disk's round in progress](an-old-disks-round-in-progress.md)
- [Sound copies were set aside as if the store had lost something](evidence-that-expired-in-mid-read.md)
- [Two sound meter files looked like wrong ones](sound-meter-files-that-look-wrong.md)
- [Two commands in the co-op's folder undid each other](two-commands-in-the-coops-folder.md)
- [The farmer's page was cut off after a tenth of a second](a-page-that-was-cut-off.md)
- [A click on "Set the cap" was lost](a-button-that-moved-under-a-click.md)
- [A refusal under a new cap was put down to the earlier one](a-refusal-put-down-to-an-earlier-cap.md)
- [An OpenADR 3 cap for a month ended up to three days early](an-openadr-month-that-ended-early.md)
- [Absent farms left no room to shed solar](absent-farms-that-left-no-room-to-shed.md)
- [New rates on a day-ahead tariff rewrote the last day's saving](new-rates-that-rewrote-a-saving.md)
- [A saving stayed booked at prices that were unloaded](a-saving-at-prices-that-were-unloaded.md)
- [Prices for two dates a month apart were loaded on two other days](holidays-that-were-read-as-consecutive-days.md)
- [`verify` misjudged runs on separate machines](verify-on-separate-machines.md)
- [Refused rounds hid an order to hold to shares](an-order-that-refusals-hid.md)
- [Where the fixes since 0.5.0 lost saving](where-the-saving-went.md)
- [One flipped bit in the logbook crashed the controller at every start](a-flipped-bit-in-the-logbook.md)
- [A flood took more memory when the API was busy](a-flood-while-the-api-is-busy.md)
- [`--out` deleted another program's files](a-folder-that-was-not-a-run.md)
- [A forced restore kept a cap that the backup had cancelled](a-forced-restore-kept-a-cancelled-cap.md)
- [A forged rise of a held share outlasted a confirmation](a-forged-rise.md)
- [A founder could say that a backup was needed](a-founder-that-asked-for-a-backup.md)
- [A founder's first disk helped one thief fork a version](a-founders-first-disk.md)
- [A fourth rotation in a round locked the farm out, and left its old keys in](a-fourth-rotation.md)
- [A frozen battery figure made the battery export](a-frozen-battery-figure.md)
- [A frozen meter was believed once it was left alone](a-frozen-meter-left-alone.md)
- [A frozen meter that one step in load did not show](a-frozen-meter.md)
- [A replica with a full disk was called ready](a-full-disk-called-ready.md)
- [A gap just before a routine cancelled today's rise](a-gap-before-a-routine.md)
- [A gap in one column was imported as 0](a-gap-in-one-column.md)
- [A study counts a gap in a sunny farm's trace as export](a-gap-that-counts-as-export.md)
- [A lone replica on its first image ignored its outside copy](a-gate-before-serving.md)
- [Behind a frozen gateway, the battery ran blind](a-gateway-that-froze-every-figure.md)
- [A restart between a gauge's reports let the backup be spent](a-gauge-across-a-restart.md)
- [A gauge at 100.4% idled a full battery](a-gauge-over-full.md)
- [A gauge that seldom reports let the backup be spent](a-gauge-that-seldom-reports.md)
- [A grant that outlived its receiver](a-grant-that-outlived-its-receiver.md)
- [A greeting that was cut short left a farm without the cap](a-greeting-that-was-cut-short.md)
- [A farm that joined after a loss of changes guessed its load by a share of 0](a-guess-by-a-withheld-share.md)
- [A farm with an empty disk put a guess in the hourly sum](a-guess-in-the-hourly-sum.md)
- [An idle site's guess was signed as a breach](a-guess-in-the-live-sum.md)
- [A half-restored store denied what it did not hold yet](a-half-restored-store.md)
- ["Fatal error on SSL protocol"](a-handshake-given-up.md)
- [The simulator's plant shared the code's assumptions](a-harsher-plant.md)
- [Farms charged through a cut that they had heard of](a-heard-cut.md)
- [A cap above one in force was said to hold](a-higher-cap-said-to-hold.md)
- [Raising the nominal cap under a temporary one freed shares that cut-off farms still used](a-higher-cap-under-a-temporary-one.md)
- [One farm's overstated highest demand hides the spikes of farms that leave (open)](a-highest-demand-that-was-overstated.md)
- [By a slightly slow clock, a signal that was lost early in a round set no hold](a-hold-by-a-slow-clock.md)
- [A hold was lost with the farm's disk](a-hold-lost-with-the-disk.md)
- [A restart on a full disk released a hold](a-hold-on-a-full-disk.md)
- [`farm status` said nothing of a hold](a-hold-that-the-status-did-not-show.md)
- [A level that came back to 1 as a quarter-hour began was not sent](a-hold-that-was-not-lifted.md)
- [A signal that ended as not needed left a hold](a-hold-with-no-fault.md)
- [`verify` called promises broken where the history had a hole](a-hole-in-the-history.md)
- [One share that hung kept every restarted replica waiting](a-hung-share-at-the-gate.md)
- [A lasting jump was reported twice](a-jump-reported-twice.md)
- [A keeper with an old disk could answer a second challenge](a-keeper-with-an-old-disk.md)
- [The keepers of a very large feeder were dropped](a-keepers-questions.md)
- [etcd's memory grew by a key for each version](a-key-for-each-version.md)
- [A key that no farm holds passed as proved](a-key-that-only-looked-proved.md)
- [A lapse at level 1 released more than the room that it had found](a-lapse-at-level-1.md)
- [A lapsed signal keeps what it withheld](a-lapsed-signal.md)
- [`verify` blamed a farm for a copy that the faults file had sent](a-late-copy-of-a-draw.md)
- [A late figure swung the limit on solar](a-late-figure-that-swung-the-solar-limit.md)
- [An abandoned `tariff load` undid a later `tariff unload`](a-late-load-after-an-unload.md)
- [A late control system was sent on to a slow clock](a-late-meter-sent-on-to-a-slow-clock.md)
- [A late peak at farms that missed the last round](a-late-peak-at-farms-that-were-away.md)
- [A late peak in a feeder's first round](a-late-peak-in-a-first-round.md)
- [One late MQTT receipt could idle a battery for good](a-late-receipt-that-never-cleared.md)
- [A `resume` that had timed out undid a later `to-share`](a-late-request-undoes-nothing.md)
- [Nobody reserved for a late routine during an upgrade](a-late-routine-in-an-upgrade.md)
- [A late routine lowered the mean that it was reserved by](a-late-routine-lowers-its-own-mean.md)
- [A write that waited in a paused leader set the status back](a-late-write-set-the-status-back.md)
- [One slow disk, at etcd's leader, stopped all versions](a-leader-with-a-slow-disk.md)
- [A level just under 1 was shown as 1.00](a-level-shown-as-1.md)
- [A signal that lapsed at level 1 released a firm allowance that had no room](a-level-that-rests-at-1.md)
- [One liar, or two low meters](a-liar-or-two-low-meters.md)
- [A listing that changed, and changed back, while its farm was away](a-listing-that-changed-and-changed-back.md)
- [A listing took from the backup](a-listing-that-lowered-the-backup.md)
- [A farm a little beyond its listing stopped all charging](a-little-beyond-stopped-all-charging.md)
- [Catching up spent the margin for a meter's error](a-lift-into-the-meters-margin.md)
- [A gap in meter files made a trial report an overload that never was](a-line-across-a-long-gap.md)
- [A lifted sum asked for discharge, though two meters denied it](a-lift-that-two-meters-deny.md)
- [One probe convicted two sound meters](a-conviction-by-one-probe.md)
- [One faulty meter convicted both, on a feeder that exports](one-low-meter-under-export.md)
- [A few changes of roster stopped the live sum for minutes](roster-changes-stopped-the-sum.md)
- [A farm took room with five reports, and was not named](five-reports-that-took-room.md)
- [A round called a low meter silent](a-low-meter-called-silent.md)
- [A load's short pauses hid it from checking meters](a-load-that-pauses.md)
- [A lone replica's backup, restored into a grown cluster](a-lone-backup-in-a-grown-cluster.md)
- [With default settings, a lone replica answered from an old disk](a-lone-replica-with-no-witness.md)
- [A replica that lost its log while another was leaving stayed out](a-lost-log-while-another-left.md)
- [A lower export cap was not met while a farm was down](a-lower-export-cap-and-an-absent-farm.md)
- [A lowered battery was freed while its farm still charged by it](a-lowered-battery.md)
- [A feeder that a thief made up refused every later replacement](a-made-up-feeder-that-refused-replacements.md)
- [Two meters that both read 4% low](a-margin-for-unproved-meters.md)
- [A market's placeholder zeros were stored for good](a-markets-placeholder-zeros.md)
- [A meter that sent every second was said to be silent](a-meter-said-to-be-silent.md)
- [A meter was shut out when its clock was set right](a-meter-shut-out-for-a-right-clock.md)
- [A meter that jumps about made a sound one seem frozen](a-meter-that-jumps-about.md)
- [A meter's session could outlive its cancellation](a-meter-that-would-not-stop.md)
- [A meter that was trusted alone](a-meter-trusted-alone.md)
- [A meter with no sign passed the check](a-meter-with-no-sign.md)
- [A meter's page said that its clock may be wrong](a-meter-with-the-wrong-date.md)
- [A meter's failed join could not be run again](a-meters-join-run-again.md)
- [A Modbus device that hung up on a new connection stopped the farm for good](a-modbus-device-that-hangs-up.md)
- [A model worth learning](a-model-worth-learning.md)
- [An interrupted move left the old address in `operator.toml`](a-move-that-was-cut-short.md)
- [`farm status` ran a message's name into its meaning](a-name-that-ran-on.md)
- [A failover dropped the farms that were named for a bad message](a-named-farm-and-a-failover.md)
- [`set-cap` took a cap in W, and `set-branch` a firm cap above its cap](a-new-cap-in-watts.md)
- [A newcomer's peak of exactly a week ago](a-newcomers-peak-of-a-week-ago.md)
- [An earlier release's notice was read as an alarm](a-notice-read-as-an-alarm.md)
- [The farmer's page showed a library's error](a-page-that-showed-a-raw-error.md)
- [A pause did not stop an earlier order to go back](a-pause-after-going-back.md)
- [A pause, and a version that waits for signatures](a-pause-and-a-stored-version.md)
- [A paused farm took its right clock for wrong](a-paused-farms-clock.md)
- [A paused worker's simulated clock stopped](a-paused-workers-clock.md)
- [A planted bug that guessed peaks could hide](a-planted-bug-behind-guessed-peaks.md)
- [A power cut released what the signal had withheld](a-power-cut-under-a-signal.md)
- [A battery's power figure stuck at 0, unnoticed](a-power-figure-stuck-at-zero.md)
- [A power figure that thawed before the gauge let the backup be spent](a-power-figure-that-thawed-first.md)
- [A battery in shadow mode began a programme that no history showed](a-programme-that-no-history-shows.md)
- [`check-proof` passed a table that one replica of three had signed](a-proof-on-one-key.md)
- [Two revoked keys made a proof that passed](a-proof-on-revoked-keys.md)
- [A Python interface for studies](a-python-interface.md)
- [A new owner with a slow clock diluted a quarter-hour that had ended](a-quarter-hour-that-was-diluted.md)
- [Raising the feeder's cap froze a roster that had a branch](a-raised-cap-that-froze-the-roster.md)
- [A year's range was only the run's worst and best day](a-range-that-was-none.md)
- [A read-only disk at the start stopped the controller for good](a-read-only-disk-at-the-start.md)
- [The page blamed a limit just after keep full was pressed](a-reason-from-before-the-switch.md)
- [A farm that could not charge under an outcome did not discharge either](a-refitted-farm-that-did-not-discharge.md)
- [The farmer's page replaced a chosen time when it refreshed](a-refresh-that-undid-a-choice.md)
- [A restart forgot that the farm had refused a check](a-refusal-that-a-restart-forgot.md)
- [An empty cluster's refusal hid the backup's published round](a-refusal-that-hid-a-version.md)
- [A refused reading aged the next ones](a-refused-reading-that-aged-the-next.md)
- [A removal that was never committed](a-removal-that-was-never-committed.md)
- [A removal that the store refused could take effect](a-removal-that-was-refused.md)
- [A removed login finished a request that it had begun](a-removed-login-finishes-its-request.md)
- [After a restore, replacing a replica took every farm's share for a week](a-replacement-after-a-restore.md)
- [With outside copies, `replicas replace` failed half-way](a-replacement-that-failed-half-way.md)
- [One unanswered request let a replacement go unchecked](a-replacement-that-went-unchecked.md)
- [The runbook's recovery made farms throw away the last version](a-replacement-too-soon-after-a-recovery.md)
- [A replica that could not reach the quorum held the others at the gate](a-replica-that-never-compared.md)
- [The reserve built up while a feeder was rolled out](a-reserve-that-built-up.md)
- [A false gauge spent the backup once a hand-set reserve was lowered](a-reserve-that-was-lowered-unseen.md)
- [The backup rests on a gauge where the inverter has no reserve](a-reserve-that-was-only-read-back.md)
- [The check let an inverter refill its reserve unwatched](a-reserve-that-was-refilled-unwatched.md)
- [A farm that woke from a pause did not notice that its broker had hung up](a-reset-with-unread-messages.md)
- [An OpenADR 3 resource with the client's own name capped every feeder](a-resource-with-the-vens-name.md)
- [A restart forgot what a lapsed signal had withheld](a-restart-after-a-lapse.md)
- [A restart forgot a branch's cap](a-restart-forgot-a-branchs-cap.md)
- [A restart forgot that the clock was fast](a-restart-forgot-a-fast-clock.md)
- [A restart forgot a cap and prices that the farm had heard](a-restart-forgot-caps-and-prices.md)
- [A restart forgot the pause that a full feeder had set](a-restart-forgot-the-pause.md)
- [A clean restart made a count of unshown discharge endless](a-restart-that-made-a-count-endless.md)
- [Any restart paused a battery that was near its backup](a-restart-that-paused-the-discharge.md)
- [A restore undid a theft's confirmation](a-restore-after-a-confirmation.md)
- [A restore blamed the clock before the workers had started](a-restore-before-the-workers.md)
- [A restore was blamed on the clock](a-restore-blamed-on-the-clock.md)
- [An old disk passed the gate if a restore had once run on it](a-restore-on-a-disk-that-was-given-up.md)
- [A restore that was run again hid the loss of revocations](a-restore-run-again.md)
- [A restore that lost nothing dropped the open round](a-restore-that-dropped-the-round.md)
- [A rollback undid a confirmed restore](a-restore-that-was-rolled-back.md)
- [A restore went back to a version that had been given up](a-restore-that-went-back.md)
- [Farms ignored a cap that a restore had put back](a-restored-cap.md)
- [A restored round was called unsigned](a-restored-round-called-unsigned.md)
- [`simulate` waited for a stranger](a-reused-process-id.md)
- [A reversed battery figure was never noticed](a-reversed-battery-figure.md)
- [The cross-check missed a reversed meter under a wandering load](a-reversed-meter-under-a-wandering-load.md)
- [A late request undid a change that was made after a restore](a-revision-from-a-lost-store.md)
- [The page sent a farmer to check the line of a revoked farm](a-revoked-farm-called-silent.md)
- [A revoked farm went on for up to two rounds before it fell back](a-revoked-farm-went-on.md)
- [A revoked replica's thief could fail every read](a-revoked-witness.md)
- [A battery began to charge on load that it had explained away](a-rise-on-hidden-load.md)
- [A rise that every round had seen](a-rise-that-was-seen.md)
- [A rise that farms took for spikes](a-rise-that-was-taken-for-spikes.md)
- [A confirmed request to rotate was lost in a power cut](a-rotation-lost-in-a-power-cut.md)
- [A round that was left open in the future](a-round-left-open-in-the-future.md)
- [A round that waits for signatures has not ended](a-round-that-has-not-ended.md)
- [A round with no sum released farms from their shares](a-round-with-no-sum-ended-the-shares.md)
- [A run and its study drew different noise](a-run-against-its-study.md)
- [`report` scored a run on other traces](a-run-and-its-fleet.md)
- [A run was scored on another fleet](a-run-on-another-fleet.md)
- [A run with no ticks, which `verify` called broken](a-run-with-no-ticks.md)
- [A sale of bids did not fit the week's worst day](a-sale-on-the-worst-day.md)
- [A saving at guessed prices was never put right](a-saving-at-guessed-prices.md)
- [A scheduled cap that was never checked did not send farms to their shares](a-scheduled-cap-that-was-never-checked.md)
- [A second meter that came and went took most of the charging](a-second-meter-that-comes-and-goes.md)
- [A damaged member gave an older value before it was found](a-second-voter-for-each-read.md)
- [A farm's old disk brought back a share that it had given away](a-share-from-an-old-disk.md)
- [A state that names no join could still bring back an old share](a-share-from-an-unknown-join.md)
- [A share that was given away came back, when the store and the farm both forgot](a-share-that-both-forgot.md)
- [A share that hung after its first byte kept replicas at the gate](a-share-that-hung-in-mid-read.md)
- [A short routine that was late lowered its own mean](a-short-routine-that-is-late.md)
- [A short routine that moved was not reserved for](a-short-routine-that-moves.md)
- [A short weekly peak was taken for a fault of every meter](a-short-weekly-peak.md)
- [A signal that came while a farm's own meter was silent set no hold](a-signal-heard-while-the-meter-was-silent.md)
- [A signal that comes back](a-signal-that-comes-back.md)
- [A new owner with no readings left the last owner's signal in force](a-signal-that-no-owner-withdrew.md)
- [Signing in a process of its own](a-signer-of-its-own.md)
- [One silent farm on a small branch held the check](a-silent-farm-held-a-small-branchs-check.md)
- [One silent meter made curtailment overload the feeder](a-silent-meter-that-curtailed-the-feeder.md)
- [A silent solar inverter was recorded as no sun](a-silent-solar-inverter.md)
- [A simulation waited for a farm that the operator had revoked](a-simulation-that-awaited-a-revoked-farm.md)
- [A sleeping solar inverter halved the control rate](a-sleeping-solar-inverter.md)
- [A sleeping inverter that can curtail raised an alarm each night](a-nightly-alarm-for-sleeping-solar.md)
- [A slow inverter charged on](a-slow-inverter-charged-on.md)
- [One slow clock gave a stored version up](a-slow-owner-and-a-stored-version.md)
- [The slow start cancelled the regulator's cut](a-slow-start-that-outlasted-a-cut.md)
- [The slow start waited although its room was there](a-slow-start-that-waited-for-nothing.md)
- [Batteries that had stopped unheard of all started at once](a-slow-start.md)
- [A slow SunSpec chain was never read](a-slow-sunspec-chain.md)
- [Farms with no panels reported a solar fault](a-solar-fault-with-no-panels.md)
- [A spike on an earlier day cancelled today's rise](a-spike-that-cancelled-a-rise.md)
- [A stale copy brought back a round that had been withdrawn](a-stale-copy-and-a-withdrawn-round.md)
- [An empty replica ended a quorum that had come back](a-stale-mark-and-an-empty-disk.md)
- [A stalled disk stopped a farm's controller](a-stalled-disk-stopped-the-controller.md)
- [Stamps an hour ahead hid a delay](a-stamp-an-hour-ahead.md)
- [An inverter's standby draw was counted as charge](a-standby-draw-in-the-count.md)
- [A large outcome did not fit a farm's state file](a-state-too-large-for-its-slot.md)
- [A small step back of the clock lost unwritten readings](a-step-back-across-a-quarter-hour.md)
- [A setpoint that was shown in kW was rounded to 0](a-step-in-another-unit.md)
- [A stop while the controller was starting let the backup be spent](a-stop-while-starting.md)
- [A new owner took a stopped meter's last reading for live](a-stopped-meters-last-reading.md)
- [A stored version stands](a-stored-version-stands.md)
- [A farm missed its own rule for a stuck meter](a-stuck-meter-and-rounding.md)
- [A stuck meter in an imported file passed for hourly rows](a-stuck-meter-that-passed-for-hourly-rows.md)
- [A full disk gave tracebacks, and spoilt a study's folder](a-study-on-a-full-disk.md)
- [A faster study](a-faster-study.md), and [its mail and plans](a-studys-mail.md)
- [A study and a simulation of one fleet gave different policies](a-study-that-started-a-step-early.md)
- [In studies, sound meters on a branch seldom freed its guard](a-studys-meters-objected.md)
- [Farms with no readings counted towards the eight of a sum](a-sum-of-one-farm.md)
- [A sum of variances that wraps round](a-sum-that-wraps.md)
- [After a recovery, the survivor served the old store](a-survivor-past-the-gate.md)
- [A swap of farms in mid-round left a feeder with no signal](a-swap-of-farms-in-mid-round.md)
- [A surge that no owner saw was not made up for](a-surge-that-no-owner-saw.md)
- [A swap of farms in mid-round left a feeder with no signal](a-swap-of-farms-in-mid-round.md)
- [Farms that had lost their readings hid others' late peak](a-swing-from-lost-readings.md)
- [Farms beyond their listings cancelled others' spikes](a-swing-that-was-cancelled.md)
- ["Why this allowance?" had a table that disagreed with its sentence](a-table-that-disagreed-with-its-sentence.md)
- [A takeover in mid-rise](a-takeover-in-mid-rise.md)
- [A simulation counted a takeover's time twice](a-takeover-that-was-counted-twice.md)
- [A replica with a wrong clock judged a tariff by it](a-tariff-judged-by-a-wrong-clock.md)
- [A test that compared two rounds' limits](a-test-that-compared-two-rounds-limits.md)
- [A test that counted heartbeats](a-test-that-counted-heartbeats.md)
- [A forced restore undid a theft's review](a-thiefs-backup-restored.md)
- [A thief's check state and version outlasted the confirmation](a-thiefs-check-state.md)
- [A thief's lease deleted keys after the confirmation](a-thiefs-lease.md)
- [A thief's prices stayed at a farm](a-thiefs-prices-at-a-farm.md)
- [A thief's mark hid every later recovery](a-thiefs-recovery-mark.md)
- [`farm import` still stored a thousandth of the demand](a-thousandth-of-the-demand.md)
- [`tariff load` crashed on a time that has no date in UTC](a-time-with-no-date.md)
- [A token that was typed once went on setting caps](a-token-left-on-a-viewers-screen.md)
- [A running total of a few rows was imported as demand](a-total-of-a-few-rows.md)
- [A running total with one gap was imported as demand](a-total-with-a-gap.md)
- [A trial for the gauge](a-trial-for-the-gauge.md)
- [`fleet import --timezone` read prices and caps as UTC](a-trials-prices-in-the-wrong-zone.md)
- [A trickle goes on behind a stuck meter](a-trickle-behind-a-stuck-meter.md)
- [The room at a farm's usual load shrank with today's load](a-usual-room-that-shrank.md)
- [Replicas that were rolled back forgot the outcome that they had just sent](a-version-ahead-of-its-copy.md)
- [A temporary cap was lifted between the replicas' upgrade and the farms'](a-cap-that-an-upgrade-lifted.md)
- [A change under replicas' fast clocks dropped a cap that was in force](a-cap-dropped-by-a-fast-clock.md)
- [`status` called restored farms never heard, and a removal could not be run again](two-slips-after-a-restore-and-a-removal.md)
- [With many feeders, `status` said that rounds had stopped](owners-that-crowded-out-the-signer.md)
- [A theft that was found after the replica's removal started no review](a-theft-found-after-the-removal.md)
- [A vote under a made-up key crashed every signer](a-vote-under-a-made-up-key.md)
- [A weekly peak passed the check](a-weekly-peak.md)
- [A witness was asked only once while another hung](a-witness-that-was-asked-only-once.md)
- [A worker that could not run a feeder kept it](a-worker-that-cannot-run-a-feeder.md)
- [A worker compiled in the middle of its first check, and was deposed](a-worker-that-compiled-in-its-first-check.md)
- [A restore left a wrong price in place](a-wrong-price-after-a-restore.md)
- [A device that never shows a zero was locked out](a-zero-that-was-never-shown.md)
- [`--timezone`, given for one file, moved every ESB Networks file](a-zone-that-moved-irish-files.md)
- [A time column's name was not heeded](a-time-column-in-gmt.md)
- [Absent farms have their own routine](absent-farms-have-their-own-routine.md)
- [Export passed its cap while farms with a signal could have held it](absent-farms-held-an-older-need.md)
- [Absent farms lifted export over its cap for no need](absent-farms-that-lifted-export.md)
- [Curtailment overloaded a branch whose pumps were cut off](absent-pumps-on-a-sunny-branch.md)
- [A farm that lost its data folder never found replicas that had all moved](addresses-lost-with-the-data-folder.md)
- [A meter took addresses that can never be dialled](addresses-that-can-not-be-dialled.md)
- [Alarms and notices](alarms-and-notices.md)
- [The allowance and the check](allowance-and-check.md)
- [An absence was forgotten in a restore](an-absence-across-a-restore.md)
- [A version was published over the cap, since the load was one absent farm's](an-absent-farms-load-refuses-the-round.md)
- [An interrupted `replicas add` could not be finished](an-add-that-was-cut-short.md)
- [An allowance that rises](an-allowance-that-rises.md)
- [A firm cap that nobody had stated](an-assumed-firm-cap.md)
- [Data of release 0.3.0, copied into a new join, brought back an old share](an-earlier-releases-data-in-a-new-join.md)
- [A weekly peak that came early on a feeder's first day](an-early-peak-on-the-first-day.md)
- [A restart with an emptied disk spent the backup](an-emptied-disk-in-mid-discharge.md)
- [A simulated farm with an empty disk kept its readings](an-empty-disk-kept-its-readings.md)
- [A farm with an empty disk went by a share that it had given away](an-empty-disk-that-kept-its-share.md)
- [`status --feeder` exited with 1 and did not say why](an-exit-code-with-no-reason.md)
- [A replica started under an expired authority](an-expired-authority.md)
- [A farm whose certificate had expired did not say so](an-expired-certificate.md)
- [A new export cap waited for the next round](an-export-cap-that-waited-for-a-round.md)
- [One meter with no sign lifted all curtailment](an-export-that-read-as-import.md)
- [An hourly history was taken for a stuck meter](an-hourly-history-that-seemed-stuck.md)
- [What an idle hour costs, and what meeting its target would take](an-idle-hour.md)
- [An import raised a farm's limit under an outcome that had not seen it](an-import-under-a-checked-outcome.md)
- [One impossible figure counted the battery empty](an-impossible-figure-for-the-battery.md)
- [An impossible figure that lasted idled a sound battery](an-impossible-figure-that-lasted.md)
- [An independent check of changed tests](an-independent-check-of-changed-tests.md)
- [An independent check of passed-on awards, and the project's own promise check](an-independent-check-of-passed-awards.md)
- [An inverter in standby was never woken](an-inverter-in-standby.md)
- [A farm on an old disk lowered its inverter's reserve](an-old-disk-lowered-the-reserve.md)
- [An old disk with nobody to ask: no rule is right for both farms](an-old-disk-with-nobody-to-ask.md)
- [A later change shut out a running replica without a word](an-old-machine-that-came-back.md)
- [In mid-upgrade, `status` failed on the replica that was left](an-old-replica-that-answered-first.md)
- [A changed OpenADR event kept its old cap](an-openadr-cap-that-never-ended.md)
- [An OpenADR 3 event that was changed to start now set no cap](an-openadr-event-changed-to-now.md)
- [An OpenADR 3 event for an area, or for two clients, capped nothing](an-openadr-event-for-an-area.md)
- [An OpenADR cap went to the wrong feeder](an-openadr-id-read-as-a-number.md)
- [An OpenADR cap was stored for the wrong hour](an-openadr-interval-with-its-own-start.md)
- [An OpenADR limit at the usual cap was lost if that cap was raised](an-openadr-limit-over-the-usual-cap.md)
- [A power lost its unit after a signal that had none](an-openadr-unit-that-was-lost.md)
- [A run's checks missed an operator's cap on a branch](an-operators-branch-cap-in-a-run.md)
- [An order was starved by changes of logins](an-order-starved-by-logins.md)
- [`to-share` was starved by other orders](an-order-starved-by-other-orders.md)
- [Strangers were told about the replicas during an outage](an-outage-told-to-strangers.md)
- [An outcome was adopted by a save that did not hold it](an-outcome-adopted-by-another-save.md)
- [A farm charged under an outcome that was checked without it](an-outcome-that-did-not-know-the-farm.md)
- [A change of owner ended the alarm `over_cap` for half a minute](an-overload-and-a-new-owner.md)
- [An overload that the floors hid](an-overload-hidden-by-floors.md)
- [An owner that farms can't reach kept its feeder](an-owner-out-of-reach.md)
- [An owner whose clock nobody agrees with](an-owner-that-is-outvoted.md)
- [An owner that could read nothing kept its feeder](an-owner-with-no-witness.md)
- [`status` said "left UNSIGNED" of a round that farms may have](an-unknown-round-called-unsigned.md)
- [An upgrade looked finished while no farm had been upgraded](an-upgrade-that-looked-finished.md)
- [Going back to shadow mode erased a live record](back-to-shadow-mode.md)
- [The status gave a way to go live that was refused](old-advice-on-going-live.md)
- [The level rose into the room of batteries that had reported a fault](batteries-that-report-a-fault.md)
- [Batteries that answer late, or never](battery-response.md)
- [The bold allowance between its candidates](bold-between-candidates.md)
- [What a farm runs after a boot, and rounds from the future](boot-and-future-rounds.md)
- [Caps, through a replica whose clock is a little ahead](caps-through-a-replica-that-is-ahead.md)
- [What must act between rounds](changes-between-rounds.md)
- [`changes` was not in the order of storing](changes-in-the-order-of-storing.md)
- [Changing the replicas](changing-replicas.md)
- [Charging that began after the last signal was kept when that lapsed](charging-that-began-after-the-last-signal.md)
- [A farm that should not charge until it answers a check did charge](charging-with-a-check-unanswered.md)
- [An independent check of the promises, after the fixes](check-after-the-fixes.md)
- [`meter check` misjudged meters that report every few seconds](checking-a-meter-that-reports-seldom.md)
- [Meters that check the sum saw an overload, and said nothing](checking-meters-saw-an-overload.md)
- [Checking the live signal](checking-the-live-signal.md)
- [Checking the proved sum](checking-the-proved-sum.md)
- [Checks of a cap's mean, and of the proof, could hardly fail](checks-of-means-that-could-not-fail.md)
- [Closed connections kept their buffers](closed-connections-kept-their-buffers.md)
- [A battery's columns, and a row's end, were passed over](columns-that-showed-a-misread.md)
- [A late command outlasts its grant](commands-that-arrive-late.md)
- [A farm's connection and backup](connection-and-backup.md)
- [Changes were confirmed while outside copies lagged](copies-that-lagged.md)
- [Counting the charge](counting-the-charge.md)
- [Damage on a running replica](damage-on-a-running-replica.md)
- [A replica with a dead disk said that it voted](dead-disk.md)
- [All replicas die during a change of replicas](death-during-a-change-of-replicas.md)
- [Catching up brought deleted prices back](deleted-prices-that-came-back.md)
- [Dirty meters](dirty-meters.md)
- [Discharge was taken for headroom when power turned cheap](discharge-before-cheap-power.md)
- [A deep cap's first round asked for too little discharge](discharge-in-a-caps-first-round.md)
- [Discharge was taken for headroom](discharge-taken-for-headroom.md)
- [Discharge under the usual cap ended once farms were absent](discharge-that-left-with-absent-farms.md)
- [Drivers: how a dead controller stops its battery](drivers.md)
- [Enrolment](enrolment.md)
- [An etcd with a known stale read was accepted](etcd-stale-reads.md)
- [Events smaller than the design event](events-smaller-than-the-design-event.md)
- [Every clock ahead](every-clock-ahead.md)
- [Rounds stopped while every disk was slow](every-disk-slow.md)
- [Export jumped when Lowmere ended the charging that it counted on](export-that-counted-on-charging.md)
- [Meters that check the sum saw export at 178%, and nothing was curtailed](export-that-only-meters-saw.md)
- [Old and new fallback allowances did not fit together](fallbacks-of-two-ages.md)
- [Farms' health reports, and wrong tariffs](farm-health.md)
- [A power cut after `farm page` ruined farm.toml](farm-toml-in-a-power-cut.md)
- [A few farms that came and went stopped all charging](farms-that-come-and-go.md)
- [Farms that were first summed hid what left with others](farms-that-leave-as-others-are-first-summed.md)
- [Farms that came back hid what left with others](farms-that-leave-as-others-return.md)
- [Farms that leave fallback unasked](farms-that-leave-fallback-unasked.md)
- [Farms that restart under a signal](farms-that-restart-under-a-signal.md)
- [Farms were assumed to curtail](farms-that-were-assumed-to-curtail.md)
- [Five faults of the stricter `farm check`](faults-of-the-stricter-check.md)
- [The report listed faults that never struck, and left out some that did](faults-that-never-struck.md)
- [Getting the feeder's draw to its owner](feeder-meter.md)
- [Four merge rules and the congestion price, removed](fewer-rules.md)
- [An outside driver's figures were taken as they came](figures-that-are-not-floats.md)
- [`farm import` stored wrong figures from five kinds of file](five-wrong-imports.md)
- [The report showed the same room as draw and as reserve](floors-shown-twice.md)
- [Stored formats 2 and 3 had data but no test](formats-2-and-3-under-test-again.md)
- [A name that began with `=` was written as a formula](formulas-in-a-fleets-tables.md)
- [Four cluster tests that could fail by chance](four-tests-that-could-fail-by-chance.md)
- [Races in the drivers' tests](races-in-the-drivers-tests.md)
- [Three readers still took a missing part of the flow for zero](gaps-in-suppliers-files.md)
- [Gaps in the readings cancelled today's rise](gaps-that-cancelled-a-rise.md)
- [Growing from one replica during a pause or refusals](growing-during-refusals.md)
- [Growing from one replica](growing-from-one.md)
- [Half of a market's answer was stored as prices](half-a-markets-answer.md)
- [`farms invite --all` lost the tokens that it had stored](half-an-invitation.md)
- [A load and an unload at once left half a tariff](half-an-unloaded-tariff.md)
- [On a busy machine, handshakes never finished](handshakes-that-never-finished.md)
- [Hard fleets](hard-fleets.md)
- [Headroom was released twice](headroom-released-twice.md)
- [Holding all charging after a theft](hold-after-a-theft.md)
- [Hostile clients](hostile-clients.md)
- [The hourly comparison of the meters with the farms' sum](hourly-comparison.md)
- [A fleet could put HTML in its report](html-in-a-currency.md)
- [A lapsed signal held nothing back at a battery that was idle](idle-when-the-signal-lapsed.md)
- [Inputs in a wrong unit, and a rerun in the same folder](implausible-inputs.md)
- [With no signal, curtailment overloaded a branch that needed its sun](import-caps-that-need-the-sun.md)
- [A column of import that was given as demand counted the sun twice](import-given-as-demand.md)
- [A demand beside export was read as the import](demand-taken-for-import.md)
- [An impossible solar figure was taken for a reversed sign](impossible-solar-taken-for-a-sign.md)
- [SunSpec model 124 charged from the grid after its timeout](its-own-programme-after-a-timeout.md)
- [A replica with a wrong clock judged tokens, and dated certificates](joining-by-a-wrong-clock.md)
- [Joining through a revoked replica](joining-through-a-revoked-replica.md)
- [Keep full gave its charge back in fallback](keep-full-gave-its-charge-back.md)
- [Keep full ended hours early for a farmer in another zone](keep-full-in-an-unnamed-zone.md)
- [Keep full could not be ended on a full disk](keep-full-on-a-full-disk.md)
- [Keys that a thief put back outlived the confirmation](keys-put-back-and-remembered.md)
- [The review did not list a farm whose keys a thief had taken out or put back](keys-taken-out-or-put-back.md)
- [Late MQTT readings passed for fresh](late-mqtt-readings.md)
- [One NaN silenced a whole MQTT topic](a-nan-that-silenced-a-topic.md)
- [An update is late only once the seal is stored](late-only-once-sealed.md)
- [A slow heartbeat hid the other replicas' clocks from the check of a late reading](late-readings-and-a-slow-heartbeat.md)
- [A farm beyond its listing, and the range that a farm can prove](listings-and-ranges.md)
- [Closing the loop with a feeder meter](live-loop.md)
- [Holding the allowance against a live meter](live-meter.md)
- [Sending the live signal](live-signal.md)
- [A farm could go live with no check](live-with-no-check.md)
- [Load beyond a listing did not count until midnight](load-beyond-a-listing-since-midnight.md)
- [Load beyond ten connections was not counted](load-beyond-ten-connections.md)
- [A load that jumps, and a cap that falls](load-jumps.md)
- [Load just over a listing was in no sum and no reserve](load-just-over-a-listing.md)
- [A replica judged tokens by an old copy of the logins](logins-need-a-quorum.md)
- [Logins at replicas of one host overwrote each other, and the page left a live replica](logins-that-overwrote-each-other.md)
- [A farm on an old disk filled its lost days with its old load](lost-days-filled-with-old-load.md)
- [Farms that came back late with no readings were counted at their guess](lost-readings-and-no-update.md)
- [Lost sensors passed for 0 in meter files](lost-sensors-that-passed-for-zero.md)
- [A jump of every clock lost a measured breach](means-through-a-clock-jump.md)
- [Messages left the farm with no note on its disk](messages-that-left-unnoted.md)
- [`meter check` passed a value that counts as stuck](meter-check-passed-a-stuck-value.md)
- [The report's figure for what meters would add was a third out](meters-valued-by-a-study.md)
- [Monitoring](monitoring.md)
- [Who is named, and who only raises an alarm](naming.md)
- [Narrower ranges showed a large farm's import](narrow-ranges-showed-a-large-farm.md)
- [Solar that the shares already gave was allowed again](needed-solar-added-to-shares.md)
- [Two ways in which a farm could still go back a version](never-an-older-version.md)
- [With `--json`, a bad argument printed no JSON](no-json-from-the-parser.md)
- [With no prices, the backup was not refilled](no-prices-no-backup.md)
- [A farm that restarts before it hears of a recovery has no share for a week (open)](no-share-after-a-recovery.md)
- [Nothing tested the battery's own timeout behind Home Assistant](no-watchdog-behind-home-assistant.md)
- [A change of replicas closed the way back to 0.4.1](no-way-back-after-a-replacement.md)
- [The sum's mean noise was taken off the design event](noise-in-the-design-event.md)
- [Three requests that the API mishandled](odd-requests.md)
- [Old and thin rows of the proof said `no`](old-and-thin-rows-of-the-proof.md)
- [A farm that joined again went by the state of its earlier join](old-data-after-a-new-join.md)
- [An old machine never found replicas that had moved](old-machine-after-a-move.md)
- [A round with no sum sized the fallback as if silent farms heard it](older-fallbacks-with-no-sum.md)
- [Load beyond twice a connection went unseen](one-bit-beyond-a-connection.md)
- [One inequality for the cap check](one-inequality.md)
- [One farm that lies within its ranges](one-liar-within-range.md)
- [One list of invariants](one-list-of-invariants.md)
- [A full feeder with no meter nearly always "may be over"](one-noisy-sum-proved-nothing.md)
- [A branch or the export could be overloaded in silence](one-record-for-every-cap.md)
- [One runner, and how far farms and meters can share a client](one-runner-one-client.md)
- [A weekly peak that chance makes higher than it was a week ago (open)](one-sample-of-a-weekly-peak.md)
- [One silent farm on a branch of eight stopped its feeder's rounds](one-silent-farm-on-a-branch-of-eight.md)
- [Two kinds of sound OpenADR envelope were dropped whole](openadr-envelopes-dropped-whole.md)
- [Targeted OpenADR 3.1 events were never seen](openadr-events-listed-only-by-target.md)
- [Past OpenADR events stopped every poll](openadr-events-long-past.md)
- [The operator's page](operators-page.md)
- [`resume` failed for over 510 feeders at once](orders-to-many-feeders.md)
- [Orders while a round is unsigned](orders-while-unsigned.md)
- [The operator's orders](orders.md)
- [The ordinary round](ordinary-round.md)
- [Shadow mode filed a battery's own charging as demand](own-charging-filed-as-demand.md)
- [With no meters, the payback under an export cap was still too long](payback-with-no-meters.md)
- [The round's phases, and repeats in the coordinator](phases-and-repeats.md)
- [The policy: a local planner with a few learned parameters](policy.md)
- [The hourly comparison was slow to find a real error, and quick to find a false one](pooling-the-hourly-comparison.md)
- [Ports in the range for outgoing connections](ports-in-the-outgoing-range.md)
- [Replacing replicas with fewer workers stranded farms](ports-of-former-workers.md)
- [A restore deleted prices that the backup never had](prices-that-a-restore-deleted.md)
- [Random nights that breached the cap](random-nights.md)
- [Readings were confirmed on a feeder that is not metered](readings-on-a-feeder-that-is-not-metered.md)
- [A replica whose clock was a little fast confirmed readings that were never used](readings-posted-to-a-clock-that-is-a-little-fast.md)
- [A replica with a wrong clock lost a control system's readings](readings-posted-to-a-wrong-clock.md)
- [Readings taken under a fast clock kept out the true ones](readings-under-a-fast-clock.md)
- [Two reads that were wrong while a change was under way](reads-during-a-move-or-a-restore.md)
- [The driver's reads kept a charge alive](reads-that-fed-a-timer.md)
- [A replica with a wrong clock hid a cap](reads-under-a-wrong-clock.md)
- [`replicas list --wait` passed before a removal had ended](ready-before-a-removal-ended.md)
- [Victron's grid registers wrapped](registers-that-wrap.md)
- [The deployment guide's tests](replaced-tests-deployment-guide.md)
- [Tests that can't fail by chance, and a quicker suite](quick-checks.md), with [the tests that changed](replaced-tests-quick-checks.md)
- [Tests that changed with the replicas' work on scale](replaced-tests-scale.md)
- [Some bad input to `lowmere.research` was no `UserError`](research-arguments.md)
- [`lowmere.research` left curtailment out](research-left-curtailment-out.md)
- [The reserve for unchecked farms](reserve.md)
- [A new replica list restarted etcd unchecked](restart-for-a-new-replica-list.md)
- [A restore onto new machines, after a change of replicas](restore-after-a-change-of-replicas.md)
- [A revoked key still counted towards a majority](revoked-keys-in-a-majority.md)
- [Rivals used batteries that Lowmere can't steer](rivals-and-uninstalled-batteries.md)
- [The report counted no breach of a branch for the rivals](rivals-breaches-of-a-branch.md)
- [A farm could not be rolled back across a change of format](rolling-a-farm-back.md)
- [Bids made no room for load newly reported beyond a listing](room-for-a-new-excess.md)
- [Rotating farms' keys, and what one replica can leave at a farm](rotating-farm-keys.md)
- [A farm's own key rotations used up the operator's](rotations-that-nobody-asked-for.md)
- [Rules that `verify` skipped](rules-that-verify-skipped.md)
- [The scorer](scorer.md)
- [A power cut lost the record of sent messages](sent-messages-in-a-power-cut.md)
- [Compiled code for a user with no home, and testing the guide as root](service-user.md)
- [Setpoints queued in Home Assistant](setpoints-queued-in-home-assistant.md)
- [Export shares went to farms with no sun](shares-for-farms-with-no-sun.md)
- [Shares were scaled by the cap that a branch had in the last outcome](shares-scaled-by-an-old-branch-cap.md)
- [Going to the shares ended a required discharge](shares-that-ended-a-discharge.md)
- [Export shares yield to the export cap](shares-that-yield-to-the-export-cap.md)
- [The sum skipped some shifts of a wide design event](shifts-that-the-sum-skipped.md)
- [Short peaks were left out of the week's mean](short-peaks-in-the-mean.md)
- [Showing the real draw](showing-the-real-draw.md)
- [Showing the check's terms](showing-the-terms.md)
- [Replacing replicas one at a time lost the published version](signatures-that-drained-away.md)
- [A round with no sum left out what cut-off farms charge](silent-farms-in-a-round-with-no-sum.md)
- [Silent solar beside a hybrid counted as no sun](silent-solar-beside-a-hybrid.md)
- [Reading the finished system](simplifying.md)
- [Simulating the live loop](simulating-the-live-loop.md)
- [The simulator](simulator.md)
- [Cheating replicas read single days from the sum (open)](single-days-and-cheating-replicas.md)
- [Slow batteries were counted as back before they could have started](slow-batteries-after-a-fault.md)
- [Slow batteries, and loads that switch](slow-batteries.md)
- [Small export caps were breached](small-export-caps.md)
- [A farm's first start, and the operator's commands, again](small-waits-again.md)
- [A smaller shift under a lower allowance](smaller-shifts-under-a-lower-allowance.md)
- [Solar and export columns were dropped in silence](solar-columns-left-unread.md)
- [Solar that never answered counted as stated](solar-that-never-answered.md)
- [Solar that nobody had stated hid demand](solar-that-nobody-stated.md)
- [`farm check` refused sound installations](sound-installations-that-the-check-refused.md)
- [Sound meters were called 50 s late](sound-meters-called-late.md)
- [In fallback, every short spike of load was answered with an export](spikes-answered-with-exports.md)
- [Farms that were first summed hid spikes that left with others](spikes-that-newcomers-hid.md)
- [A fleet with spiky, changeable loads](spiky-fleet.md)
- [`meter check` passed stamps from the future](stamps-from-the-future.md)
- [Going back to shadow mode hid the live statements and the off switch](statements-lost-in-shadow-mode.md)
- [`status` went back, and lacked confirmed orders](status-is-current.md)
- [`farm status` did not name a read-only disk](status-on-a-read-only-disk.md)
- [A new owner gave away the room of farms that had stopped](stopped-through-a-change-of-owner.md)
- [A store over its quota never took a write again](store-over-its-quota.md)
- [The store's tests on a busy machine](store-tests-on-a-busy-machine.md)
- [The saving sold sun that could not be exported](sun-that-could-not-be-sold.md)
- [The logbook held sun that never shone](sun-that-never-shone.md)
- [Swapped price columns loaded when the market was negative](swapped-columns-with-negative-prices.md)
- [Synthetic fleets, and reading fleet folders](synthetic-fleet.md)
- [The tests' farms compiled their planner in mid-round](test-farms-that-compiled-in-mid-round.md)
- [A quick tier of tests, and the full suite](test-tiers.md)
- [A reading that waited through a pause counted as new](the-age-of-a-reading.md)
- [A restarted farm left its battery out of the last hour's draw](the-battery-after-a-restart.md)
- [A restore brought back the cap of a removed branch](the-cap-of-a-removed-branch.md)
- [`farm check` charges with no grant](the-check-charges-unasked.md)
- [The design event was not laid on a weekly peak](the-design-event-on-a-weekly-peak.md)
- [The design event breached on homes](the-design-event-on-homes.md)
- [The design event on a weekly peak at farms with batteries](the-design-event-on-the-worst-day.md)
- [The fleet's money, and why an hour is closed](the-fleets-money.md)
- [The gain check passed its tests by their seed](the-gain-check-passed-by-its-seed.md)
- [A battery that became slow still counted as prompt](a-battery-that-became-slow.md)
- [A hang in the test that wipes a replica: not reproduced](the-hang-in-the-wipe-test.md)
- [The store waited for a person if the longest log could not lead](the-longest-log-on-a-failing-etcd.md)
- [The meter less the sum reads a farm that is missing alone (open)](the-meter-less-the-sum.md)
- [A lapse released the firm allowance to idle batteries, with no fall in price to warn of it](the-part-of-firm-that-fits.md)
- [The proof cleared real breaches, and signed false ones](the-proof-bounds-the-whole-quarter-hour.md)
- [After a round with no sum, the live loop kept the last round's room](the-room-after-a-round-with-no-sum.md)
- [A second confirmation made the same token](the-same-token-twice.md)
- [Yesterday's saving was summed afresh in every round](the-saving-was-summed-every-round.md)
- [In fallback a farm ended intervals over its share, and `verify` no longer saw it](the-share-by-the-mean.md)
- [`farm status` gave the whole share under a temporary cap](the-share-in-the-status.md)
- [The supervisor's port had no limit on connections](the-supervisors-port.md)
- [A confirmation could lock the operator out of a rebuilt cluster](the-token-that-backups-know.md)
- [The work that was set aside](the-work-that-was-set-aside.md)
- [With default settings, three replicas that were all rolled back answered from the old state](three-folders-rolled-back-together.md)
- [Timeouts that outlast a grant](timeouts-that-outlast-a-grant.md)
- [The API took TLS 1.2](tls-at-the-api.md)
- [Commands gave their token to a revoked replica](tokens-and-revoked-keys.md)
- [Totals show a farm that stands out (open)](totals-show-a-farm-that-stands-out.md)
- [Running totals that were imported as demand](totals-that-were-imported.md)
- [A cut-off farm traded on prices that had ended days ago](trading-on-prices-that-had-ended.md)
- [Tuning the closed loop](tuning-the-closed-loop.md)
- [Cancelling one of two caps that were alike cancelled both](two-caps-with-one-id.md)
- [Two survivors whose clocks differ](two-clocks-that-differ.md)
- [A farm that restarted in a check gave a second, different draw](two-draws-for-one-attempt.md)
- [False alarms of the promise check](false-alarms-of-the-promise-check.md)
- [Two keepers of one group can move a sum (open)](two-keepers-that-lie-together.md)
- [Two meters that read low together](two-meters-that-read-low.md)
- [Two rejoins ended each other for ever](two-rejoins.md)
- [Honest farms were named during an upgrade](two-releases-in-one-sum.md)
- [A cut-off farm stayed above its share for three and a half rounds](two-rounds-of-silence.md)
- [Charging that rose with no owner, and slow batteries that swung](two-sightings-on-a-busy-machine.md)
- [`verify` called P8 broken after a sound failover](two-signals-at-one-simulated-time.md)
- [Two voters that differ, and pass their checks](two-voters-that-differ.md)
- [Two writers of the member list](two-writers-of-the-member-list.md)
- [Sites that are not installed yet](uninstalled-sites.md)
- [One farm could fill a worker's memory](unproven-connections.md)
- [Reporting a round that is unsigned](unsigned-rounds-reported.md)
- [A farm took room that had since gone to others](unused-room-was-taken-later.md)
- [The updates showed a named farm's hourly draw](updates-in-the-clear.md)
- [`verify` passed a record that was not whole](verifying-a-damaged-record.md)
- [Viewers see the draw as quarter-hours' means](viewers-see-means.md)
- [A recovery called a version unsigned that farms held](votes-that-a-recovery-lost.md)
- [The operator's waits, and standing still](waits-and-standing-still.md)
- [Watts with a thousands point were imported from a file with tabs](watts-between-tabs.md)
- [What a thief stored outlasted the confirmation](what-a-confirmation-clears.md)
- [What a second run of respelt files found](what-a-second-run-of-variants-found.md)
- [What is known adds in full](what-is-known-adds-in-full.md)
- [What the sum had shown was forgotten when its farms left](what-left-with-absent-farms.md)
- [What meters would add is only an estimate](what-meters-would-add.md)
- [Bugs that stay open because nothing can see them](what-nothing-can-see.md)
- [What stays open in the store and its replicas](what-stays-open-in-the-store.md)
- [`farm check` passed what it had not tried](what-the-check-did-not-try.md)
- [The manual said that rounds go on four minutes after a restore](when-rounds-go-on-after-a-restore.md)
- [Replicas pick the keepers](who-picks-the-keepers.md)
- [`why` failed on evidence from before the terms were stored](why-on-old-evidence.md)
- [Farms were sent to workers that a replacement had lost](workers-that-a-replacement-lost.md)
- [`compare` went on after Ctrl-C](workers-that-outlived-compare.md)
- [SunSpec model 124 charged from the grid after its timeout](its-own-programme-after-a-timeout.md)
- [A battery's power figure stuck at 0, unnoticed](a-power-figure-stuck-at-zero.md)
- [A cap that was removed took its last records with it](a-removed-cap-took-its-records.md)
- [A low meter hid part of each rise from the proof](a-rise-between-two-meters-readings.md)
- [A takeover dropped a silent meter's alarm](a-silent-meters-alarm-at-a-takeover.md)
- [A token server that takes only HTTP Basic was never logged in to](a-token-server-that-takes-only-basic.md)
- [The proof cleared load that absent farms drew](absent-farms-in-the-proof.md)
- [An OpenADR event that ended in mid-quarter lost its cap](an-event-that-ended-in-mid-quarter.md)
- [A meter's excess was granted again](an-excess-that-was-granted-again.md)
- [Two meters saw an overload, and batteries stayed idle](an-overload-inside-the-reserves.md)
- [Batteries with no sun stood by while export was over its cap](batteries-with-no-sun-stood-by.md)
- [A reading that waited through a pause counted as new](the-age-of-a-reading.md)
- [A farm could not be rolled back across a change of format](rolling-a-farm-back.md)
- [An impossible solar figure was taken for a reversed sign](impossible-solar-taken-for-a-sign.md)
- [With no sum, four sound meters raised no alarm](meters-with-no-sum-to-check.md)
- [One meter's word on export was believed too much, and too little](one-meters-word-on-export.md)
- [A neighbour's rising sun had the sound export meter set aside](a-rising-sun-failed-a-sound-meter.md)
- [A new replica list on a stalled disk stopped the battery](other-writes-on-a-stalled-disk.md)
- [Both pages left the export cap out of their reasons](reasons-that-left-out-the-export-cap.md)
- [Of two prices for one hour, either was stored](two-prices-for-one-hour.md)
- [A farm that lost its disk stopped hiding its absences](a-lost-disk-forgot-its-absences.md)
- [A farm whose disk failed as it came back never hid its absence](an-absence-that-was-not-saved.md)
- [Two checks that failed on new seeds](two-failures-on-new-seeds.md)
- [A late battery that was stopped resumed with no increment](a-stopped-battery-resumed-ungranted.md)
- [The deployment guide's test failed by the minute at which it began](a-guide-test-that-depended-on-the-minute.md)
- [A new replica went on with an old copy of its disk](a-founder-that-voted-on-an-unknown-log.md)
