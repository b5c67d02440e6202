# Decisions

Newest first. `scripts/journal.py index` writes this list.

- 2027-01-10: [A backup needs a reserve that is read back](a-backup-needs-a-readable-reserve.md)
- 2027-01-10: [A compiled relay](a-compiled-relay.md)
- 2027-01-10: [A failure catches few farms](a-failure-catches-few-farms.md)
- 2027-01-10: [Any one figure of a live farm may change its unit or sign](a-figure-that-changes-its-unit-or-sign.md)
- 2027-01-10: [What a large farm's floor adds to the live sum is unsure](a-floor-in-the-live-sum-is-unsure.md)
- 2027-01-10: [The forecast's discharge yields to the live loop](a-forecast-yields-to-the-live-loop.md)
- 2027-01-10: [A light load that tells the truth](a-light-load.md)
- 2027-01-10: [The first runs of datagrams at scale, and a load that does not collapse](a-load-that-does-not-collapse.md)
- 2027-01-10: [A longer horizon, and the coming congestion price](a-longer-horizon.md)
- 2027-01-10: [The farms learn a forecaster together, and each fits it to itself](a-shared-forecaster.md)
- 2027-01-10: [Branches nest, and only disjoint sections are summed](a-tree-of-limits.md)
- 2027-01-10: [A relay has one send window over all its farms](a-window-over-all-farms.md)
- 2027-01-10: [A worker's tick: batches, links and timers](a-workers-tick.md)
- 2027-01-10: [Absent farms are reserved for as a group](absent-farms-as-a-group.md)
- 2027-01-10: [A battery's long timeout is listed, and its energy is kept free](batteries-with-long-timeouts.md)
- 2027-01-10: [Batteries that return to their own programme are reserved for](batteries-with-their-own-programme.md)
- 2027-01-10: [What the store, the APIs and the supervisors cost between rounds](between-rounds.md)
- 2027-01-10: [Curtailing while export costs money, paid for by grants](curtailing-for-a-price.md)
- 2027-01-10: [Demand charges: a peak limit and a reserve, on the planner that we had](demand-charges.md)
- 2027-01-10: [Demand counts once its figures are proved](demand-counts-once-it-is-proved.md)
- 2027-01-10: [A signal names the edition of its orders](editions.md)
- 2027-01-10: [Error bounds of the gain check](error-bounds-of-the-gain-check.md)
- 2027-01-10: [Export goes by the worst meter](export-goes-by-the-worst-meter.md)
- 2027-01-10: [Farms carry the replicas' shares of their pads](farms-carry-the-replicas-shares.md)
- 2027-01-10: [Feeders that tick together, and fewer wake-ups for each](feeders-that-tick-together.md)
- 2027-01-10: [Four wrong answers at a farm's devices](four-wrong-answers-at-a-farm.md)
- 2027-01-10: [History leaves the store](history-leaves-the-store.md)
- 2027-01-10: [A branch with no sum is held by its farms, each to a limit from their declared peaks](holding-a-branch-with-no-sum.md)
- 2027-01-10: [Keys apart from data, with one StatefulSet for each replica](keys-apart-from-data-in-containers.md)
- 2027-01-10: [Limits take their detail from one load shape](limits-from-one-load-shape.md)
- 2027-01-10: [The supervisor sets limits on etcd's own sockets](limits-on-etcds-sockets.md)
- 2027-01-10: [Logging out at every replica](logging-out-at-every-replica.md)
- 2027-01-10: [A replica's work follows what changed](many-feeders.md)
- 2027-01-10: [Farms go on evaluating the merged policy](no-early-sum.md)
- 2027-01-10: [A report waits for no second study, and an import uses every core](no-wait-for-a-second-study.md)
- 2027-01-10: [One client for commands and programs, and logins that are refused by default](one-client-for-commands-and-programs.md)
- 2027-01-10: [One decide() at a farm](one-decide-at-a-farm.md)
- 2027-01-10: [One driver of real processes](one-driver-of-real-processes.md)
- 2027-01-10: [One live loop over a list of constraints, and one record](one-loop-and-one-record.md)
- 2027-01-10: [One feeder meter vouches for the live sum](one-meter-vouches.md)
- 2027-01-10: [Every change to a roster goes through one rule, and shares are lowered ahead of it](one-rule-for-rosters.md)
- 2027-01-10: [OpenADR 3 sets a tree of limits, in steps of 5 minutes](openadr-limits-in-five-minute-steps.md)
- 2027-01-10: [Stored types are pinned by a test, and converters register themselves](pinning-stored-types.md)
- 2027-01-10: [Reading all feeders](reading-all-feeders.md)
- 2027-01-10: [A round that is open when every disk is rolled back is still skipped](receipts-in-a-rollback.md)
- 2027-01-10: [Relays reserve each tick for one owner](relays-reserve-each-tick.md)
- 2027-01-10: [With two meters, a grant may pass its award](room-beyond-the-awards.md)
- 2027-01-10: [Rounds that a failure catches](rounds-that-a-failure-catches.md)
- 2027-01-10: [Saying which limit binds, among 10,000](saying-which-limit-binds.md)
- 2027-01-10: [Reports and signals are sealed datagrams](sealed-datagrams.md)
- 2027-01-10: [Farms stay in their sections when a roster changes](sections-that-stay.md)
- 2027-01-10: [Signers announce their votes first, and none votes twice](signers-announce-first.md)
- 2027-01-10: [Sizing batteries by real studies of sample weeks](sizing-batteries.md)
- 2027-01-10: [Farms are told the least solar that import caps need of them](solar-that-an-import-cap-needs.md)
- 2027-01-10: [An export remembers what it saw, and other faults from running a large co-op](stale-exports-and-other-faults-of-a-large-co-op.md)
- 2027-01-10: [States that outlast the controller](states-that-outlast-the-controller.md)
- 2027-01-10: [Status shows the feeders in trouble, and counts the rest](status-of-many-feeders.md)
- 2027-01-10: [The outside copy as a log](the-copy-as-a-log.md)
- 2027-01-10: [The outside copy as a process](the-copy-as-a-process.md)
- 2027-01-10: [A small branch draws the same part of its peaks as its neighbours](the-load-of-a-small-branch.md)
- 2027-01-10: [The main job at full size](the-main-job-at-full-size.md)
- 2027-01-10: [The trips between a deadline and the signed outcome](the-rounds-trips.md)
- 2027-01-10: [What shortened a round after its deadline, and what is left](the-rounds-turnaround.md)
- 2027-01-10: [One key says that every replica is upgraded](the-upgrade-gate.md)
- 2027-01-10: [Ticks go first, at relays and at workers](ticks-go-first.md)
- 2027-01-10: [Time in tests](time-in-tests.md)
- 2027-01-10: [Time that nothing measured counts at its worst, from its first tick](time-that-nothing-measured.md)
- 2027-01-10: [Timed caps on export and on single sites](timed-caps-in-both-directions.md)
- 2027-01-10: [Demand that no reading shows is stated beside the sum](unmeasured-demand-beside-the-sum.md)
- 2027-01-10: [What the guard can give back with no meter](what-the-guard-can-give-back.md)
- 2027-01-10: [Where the extra CPU between rounds went, and how much was won back](where-the-extra-cpu-went.md)
- 2027-01-10: [Which of two records of a quarter-hour stands](which-record-stands.md)
- 2027-01-09: [The backup rested on a gauge where the inverter had no reserve](a-reserve-that-was-only-read-back.md)
- 2027-01-09: [Compiling at install, and the operator's commands](compiling-at-install.md)
- 2027-01-09: [Light and heavy days, and what else two meters leave unused](light-and-heavy-days.md)
- 2027-01-09: [Pacing the live sum's deals](pacing-the-deals.md)
- 2027-01-09: [The hourly round's targets: roofline, profile and designs tried](the-rounds-rooflines.md)
- 2027-01-08: [A battery that starts late](a-battery-that-starts-late.md)
- 2027-01-08: [A better planner at each farm](a-better-planner.md)
- 2027-01-08: [A fair share of the room](a-fair-share-of-the-room.md)
- 2027-01-08: [100,000 farms again](a-hundred-thousand-farms-again.md)
- 2027-01-08: [100,000 farms, steered live](a-hundred-thousand-farms-live.md)
- 2027-01-08: [A replica's memory for each farm](a-relays-memory.md)
- 2027-01-08: [A shorter manual](a-shorter-manual.md)
- 2027-01-08: [A small check](a-small-check.md)
- 2027-01-08: [A takeover in mid-rise](a-takeover-in-mid-rise.md)
- 2027-01-08: [A token that only one replica takes](a-token-for-each-replica.md)
- 2027-01-08: [What a round does after its deadline](after-the-deadline.md)
- 2027-01-08: [An outside copy of the store](an-outside-copy.md)
- 2027-01-08: [Awards that go unused](awards-that-go-unused.md)
- 2027-01-08: [Batteries that farms own](batteries-that-farms-own.md)
- 2027-01-08: [A branch's own meters](branch-meters.md)
- 2027-01-08: [Branches and export caps](branches-and-export.md)
- 2027-01-08: [Checking the closed loop](checking-the-closed-loop.md)
- 2027-01-08: [Curtailing less with no meters](curtailing-less.md)
- 2027-01-08: [Cuts that chased noise](cuts-that-chased-noise.md)
- 2027-01-08: [Discharge as a lease](discharge-as-a-lease.md)
- 2027-01-08: [Drivers that prove what they rely on](drivers-that-prove-what-they-rely-on.md)
- 2027-01-08: [Export shares and branches](export-shares-and-branches.md)
- 2027-01-08: [Exports in the live sum](exports-in-the-live-sum.md)
- 2027-01-08: [The replicas' CPU: fewer wake-ups, and fewer requests to the store](fewer-wake-ups.md)
- 2027-01-08: [Finding meters that read low together](gain-check.md)
- 2027-01-08: [Learning the congestion price, and weights that follow a step's gain](learning-the-price.md)
- 2027-01-08: [A lockstep that counts messages](lockstep-by-counting-messages.md)
- 2027-01-08: [One farm's word refuses no round](one-farms-word.md)
- 2027-01-08: [One reader for every CSV file](one-reader-for-tables.md)
- 2027-01-08: [One signal of cuts and increments](one-signal.md)
- 2027-01-08: [OpenADR 3, with no server of anyone else's to try it against](openadr-3.md)
- 2027-01-08: [Partial sums at relays, and what is left of a round's time](partial-sums.md)
- 2027-01-08: [Passing awards on](passing-awards-on.md)
- 2027-01-08: [Pooling the meters' probes, and dating their readings](pooling-the-meters-probes.md)
- 2027-01-08: [Reconnection storms, and a paused replica](reconnection-storms.md)
- 2027-01-08: [Relays that hold connections, and add](relays-that-add.md)
- 2027-01-08: [Tests changed when discharge became a lease](replaced-tests-backup-lease.md)
- 2027-01-08: [Tests that changed with relays](replaced-tests-relays.md)
- 2027-01-08: [Tests replaced with absences told by the owner, the early close, and partial sums](replaced-tests-rounds-and-sums.md)
- 2027-01-08: [Tests replaced when farms got their own tariffs](replaced-tests-tariffs.md)
- 2027-01-08: [Tests that changed when the price came to apply to all charging](replaced-tests-the-price.md)
- 2027-01-08: [Tests that changed when weights came to follow a step's gain](replaced-tests-weights.md)
- 2027-01-08: [Resuming on a disk that is proved current](resuming-on-a-proved-disk.md)
- 2027-01-08: [Signers repeat the inequality](signers-repeat-the-inequality.md)
- 2027-01-08: [Stored format 2: one version for each type, converted at read](stored-format-2.md)
- 2027-01-08: [The farmer's page, and updates in waves](the-farmers-page.md)
- 2027-01-08: [The guard](the-guard.md)
- 2027-01-08: [The inverter keeps the backup](the-inverter-keeps-the-backup.md)
- 2027-01-08: [How long a check waits for its last farm](the-last-farm.md)
- 2027-01-08: [The live sum](the-live-sum.md)
- 2027-01-08: [The month's proof](the-months-proof.md)
- 2027-01-08: [Three ways to subtract one total from another](three-subtractions.md)
- 2027-01-08: [What a cheating replica can still do, with relays](what-a-cheating-replica-keeps.md)
- 2027-01-08: [What the learned price lacked, and what overbidding really gained](what-the-price-lacked.md)
- 2027-01-08: [Whole nodes in the simulator](whole-nodes.md)
- 2027-01-05: [A fallback that lasts a week](a-weeks-fallback.md)
- 2027-01-05: [Bids in place of the bold line search](bids.md)
- 2027-01-05: [Replicas that cheat](cheating-replicas.md)
- 2027-01-05: [Majority signatures](majority-signatures.md)
- 2027-01-05: [One battery controller for the real farm and both simulators](one-battery-controller.md)
- 2027-01-05: [Caps by OpenADR: one poller, and no memory](openadr.md)
- 2027-01-05: [Proving that each value in the sum fits its farm's connection](range-proofs.md)
- 2027-01-05: [Revoking a replica's keys](revoking-replicas.md)
- 2027-01-05: [Each farm's own tariff](tariffs.md)
- 2027-01-05: [A trial on members' meter files, and a year's estimate](trial-on-meter-files.md)
- 2027-01-05: [Two meters, in place of rules on sudden falls](two-meters.md)
- 2027-01-04: [Damaged disks, and recovery with frozen replicas](damaged-disks.md)
- 2027-01-04: [Failover within five seconds](failover.md)
- 2027-01-04: [The history check](history-check.md)
- 2027-01-04: [Lying farms](liars.md)
- 2027-01-04: [Limits, control and learning as three packages](limits-control-learning.md)
- 2027-01-04: [Merge rules](merge-rules.md)
- 2027-01-04: [Beats instead of leases, and farms connect to their owner](ownership-and-connections.md)
- 2027-01-04: [Attacking the private sum](privacy-attacks.md)
- 2027-01-04: [The private sum](private-sum.md)
- 2027-01-04: [A store that goes back in time, under farms that don't](restore.md)
- 2027-01-04: [A round is a fenced log](round-log.md)
- 2027-01-04: [Seeded schedules](schedules.md)
- 2027-01-04: [The start gate](start-gate.md)
- 2027-01-04: [When every replica's clock is wrong](wrong-clocks.md)
