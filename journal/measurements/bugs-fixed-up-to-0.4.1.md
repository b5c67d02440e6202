# Bugs found by testing the promises

Date: 2027-01-08. Area: store. Test: `tests/hard_fleets/test_load_jumps.py`.

The bugs on this page are fixed; [known issues](../../docs/known-issues.md) lists those that are not. P1 to P8 are in [guarantees](../../docs/guarantees.md). Breaches of the cap found on hostile fleets are in [the journal](../fixes/cap-check/hard-fleets.md).

## The protocol, the store and the simulator

| what went wrong | promise | found by | regression test |
|---|---|---|---|
| A farm that outgrew its listed connection was clipped in the sum and in the reserve, so rounds passed with the feeder at 110% | P3 | an independent audit | tests/hard_fleets/test_load_jumps.py, tests/limits/test_over_listing.py |
| A farm could prove a full export in a slot whose worst case has no sun. With the default for `export_kw`, one lie took 900 farms to 103% | P3 | an independent check | tests/hard_fleets/test_lies_within_range.py |
| A lone replica's signer took up a longer replica list before its worker did. Farms were sent a version that the next owner took for unsigned and gave up, so they took part in no more rounds | P6 | an existing test | tests/protocol/test_growth.py |
| A farm that had lost its disk took an older version from a restored store | P4 | an independent audit | tests/protocol/test_boot.py |
| A farm gave up a version that was published while every clock was ahead, and then took a lower one | P4 | an independent audit | tests/protocol/test_future_rounds.py |
| With a round from the future, `status` counted no farm in fallback, and `confirm-clock` said that rounds would go on | none | an independent check | tests/coordinator/test_monitor.py |
| A farm taken off the roster stayed connected, got receipts for updates that were never merged, and was still summed and made a keeper | P2 | reading the round machine for the schedules | tests/protocol/test_roster_changes.py |
| A new owner with a newer roster dropped updates that had receipts, and its evidence paired weights with the wrong farms | P2, P6 | reading the round machine for the schedules | tests/protocol/test_roster_changes.py |
| A departed farm's update counted towards "all are in", so the set was sealed early and a punctual farm was called late | protocol.md (when an update counts) | reading the round machine for the schedules | tests/protocol/test_roster_changes.py |
| Cheating replicas could ask for no noise, or use a huge margin, battery or connection to lift one farm out of it | P5 | an independent check | tests/secagg/test_cheating_replicas.py |
| A reboot renewed a farm's budget of checks for the round | P5 | reading what a farm saves | tests/secagg/test_cheating_replicas.py |
| A farm answered a second check of the same number with its draw for the first, so a cheating replica could get it named | P7 | reading what an honest farm can send | tests/protocol/test_honest_farms.py |
| A farm whose training gave NaN, as it does from an unknown state of charge, sent that and would be named | P7 | reading what an honest farm can send | tests/protocol/test_honest_farms.py |
| One farm with a connection of 180 times the cap was rounded in steps of a third of the cap, so allowances were erratic and batteries were still charging when its load jumped | P3 | an existing test | tests/hard_fleets/test_load_jumps.py |
| Every replica held the one signing key, so one replica's folder had nine farms acknowledge nine policies as one version | P1, P7 | an independent attack | tests/protocol/test_signer.py |
| A keeper that reconnected just after the proofs were judged could be asked to total fewer than 8 farms, which it refused | P5 | schedules with a hostile farm | tests/protocol/test_honest_farms.py |
| Interrupting `simulate` sometimes printed a traceback, for a connection that a killed process had reset | none | tests/cluster/test_command.py, under load | tests/cluster/test_parts.py |
| A simulated farm that restarted got 7 days of readings, not the 9 that it had, so one mended its week differently and `verify` found it 0.16 kW over its limit | none (a false alarm) | tests/cluster/test_apart.py | tests/sim/test_yard.py |
| One slow ping made every later live signal seem too old, and kept the farm on its firm limit for half an hour | protocol.md (dating a signal) | reading the receiver for the farm's link | tests/farm/test_signal.py |
| A new owner answered `stale` to an exact repeat of the round before's counted update | protocol.md (same receipt from any owner) | reading the feeder's log for the schedules | tests/schedules/test_schedules.py (the checker's rule; planted again as a_new_owner_forgets_the_round_before) |
| After a suspend or a clock step on the owner, `Open.sent_s` stayed wrong for the whole ownership, so every farm distrusted its own clock and idled | P6 (a pause costs only time) | reading the owner for the schedules | tests/schedules/test_schedules.py |
| An owner whose clock jumped forward could open the round for that time before its next beat outvoted it; no earlier round could then run (a year's jump stops the feeder for a year) | a replica with a wrong clock owns nothing | reading, while planning the clock faults | tests/coordinator/test_worker.py |
| A farm's link watcher outlived its connection when a ping failed as the connection broke (`wait_for` swallowed the cancellation), and raised in the log | none (a stray task and a traceback) | random faults at 900 farms | tests/farm/test_link.py |
| Reported peaks were exact, so each day's change, times 7, was one reading less that of a week before, unmasked | P5 | benchmarks/privacy | tests/secagg/test_attacks.py |
| Small feeders got so little noise that sums over changing sets gave away most of the largest farm's day-to-day variance ([its mean day still leaks](../decisions/privacy-attacks.md)) | P5 | benchmarks/privacy | tests/secagg/test_attacks.py, test_masks.py |
| The first keeper of a group to answer was believed, so one bad keeper could refuse every round or shift the sum | hostile clients | reading the check | tests/hostile/test_keepers.py |
| One keeper whose group was silent could have every farm barred for 24 rounds; or, by accusing nobody, hide its own junk seeds | hostile clients | reading the check | tests/hostile/test_keepers.py |
| After an implausible sum the limit could be looser than the one before | hostile clients | hostile test | tests/hostile/test_keepers.py |
| A farm that chattered and never drew held every check open for the whole check window | hostile clients | reading the attendance | tests/hostile/test_keepers.py |
| Idle sockets with no certificate locked farms out | hostile clients | reading the gateway; shown on a real replica | tests/hostile/test_ports.py |
| Bad HTTP and bad cards flooded the worker's log, and a malformed message before Hello named nobody | hostile clients | reading the gateway; shown on a real replica | tests/hostile/test_ports.py |
| A message of exactly 256 KiB closed the connection with no typed answer | protocol.md (oversized) | reading the gateway; shown on a real replica | tests/hostile/test_ports.py |
| A farm computed with, and saved, outlooks and policies of any shape; a Redirect to a bad host name crashed it | hostile clients | reading the farm | tests/hostile/test_fuzz_machines.py, test_ports.py |
| A damaged write-ahead log, config or supervisor's order let a foreign exception escape (the first would end the supervisor) | hostile clients | fuzzing | tests/hostile/test_fuzz_decoders.py, test_ports.py |
| On a full disk, status pointed to etcd.log, which is on that disk, and did not say that it was full | status says why and what to do | a full disk on a separate machine | tests/store/test_supervisor.py |
| An unexpected error in one feeder's round ended its whole worker, and then each successor | P6 | reading the worker for the schedules | tests/coordinator/test_worker.py |
| An owner on a slow disk gave up its farms, but its late beats kept it looking alive, so nobody took the feeder while the disk stayed slow | rounds go on while a majority is well | a slow disk on a separate machine | tests/coordinator/test_worker.py |
| The simulator chose replica ports up to 20,000 even where outgoing connections start at 16,384, so a restarted worker could find its port taken | none (simulator) | random faults at 900 farms | tests/cluster/test_parts.py |
| The simulator waited 75 s and gave up on a farm that had crashed, as asked, while catching up | none (simulator) | random faults at 900 farms | tests/cluster/test_replica_faults.py |
| A farm doubled its wait each time that it dialled a paused replica, up to 2 minutes | rounds go on while a majority is well | slow rounds in the soak | tests/farm/test_link.py |
| Farms kept an outdated standby, so all shook hands twice in a failover | failover time | reading, beside a timeline | tests/coordinator/test_takeover.py |
| The busy owner of 10,000 farms missed its beats, and each takeover brought the same load to the next | rounds go on while a majority is well | `benchmarks/cost` | tests/coordinator/test_worker.py |
| After a failed sync, a farm's next save overwrote its only safe slot, so a power cut could lose an acknowledged version | P6 | an independent review of the two-slot disk | tests/farm/test_disk.py |
| One flipped bit in one replica's log stopped all three from restarting, and `recover` chose that log | P6 | an independent check | tests/store/test_damage.py, test_wal_records.py |
| A flipped bit in a key or value in etcd's database was served as if it had been written | P1, P6 | flipping bits in each of etcd's files | tests/store/test_damage.py |
| A flipped bit in `owner.json` could make one replica's log outrank all the others | P6 | flipping bits in each of etcd's files | tests/store/test_damage.py |
| `recover` chose a member whose etcd kept failing | the runbook | an independent check | tests/store/test_damage.py |
| With two of five replicas frozen, `recover` took two minutes, or outlasted its own halt and ended in a traceback with no quorum | the runbook | an independent check | tests/store/test_recovery.py |
| `recover` could start an empty member while another was replaying the log and listing past members, and then reported a failure | the runbook | a test that failed under load | tests/store/test_supervisor.py |
| While a farm awaited a pong, or after it had visited another owner, a replayed or reordered live signal could displace a newer one, a withdrawal too | P8 | 21 of the first 1,000 schedules of the live signal | tests/protocol/test_signal.py |
| The bold reserve was up to a fifth short of a few unchecked farms' true draw, when their load had another shape than the others' | P3 | `lowmere verify`, on spiky fleets under random faults | tests/live_loop/test_bids.py |
| One farm that understated its masked draw put the feeder at 194% of its cap | P3, P7 | an independent check | tests/hostile/test_shares.py |
| One farm's garbage, or watts sent for kW, stopped every round and could not be traced | P7 | an independent check | tests/hostile/test_shares.py |
| One keeper could move the sum, two could have every farm barred, and any farm could get honest keepers named | P7 | an independent check | tests/hostile/test_keepers.py |
| A keeper could have its own share proved with one fellow and totalled with the other, and so spoil every sum of its day | P7 | an independent check | tests/hostile/test_keepers.py |
| A keeper that gave its fellows different seeds could force a retry in every round, or keep an honest farm out of the sum | P7 | an independent check | tests/hostile/test_keepers.py |
| A farm that sent garbage escaped being named by giving one keeper a bad seed, or by lying or keeping silent as a keeper | P7 | an independent check | tests/hostile/test_shares.py, test_keepers.py |
| Two keepers that accused every farm while the third was silent refused the round with no retry | P7 | an independent check | tests/hostile/test_keepers.py |
| Three farms could force new keepers without end, until two of their own shared a group | range-proofs.md | an independent check | tests/hostile/test_keepers.py |
| A keeper whose card held an unusable key made every farm refuse the check | P7 | an independent check | tests/hostile/test_keepers.py |
| "Load alone is over the cap" was raised by one sum's noise, or by two busy hours, while the real load stayed under 0.93 of it | none (a false alarm) | an outside check | tests/limits/test_load_alarms.py |
| Honest peaks that don't coincide were called overstated, and a load that ran for an hour was said to have jumped | none (a false alarm) | an outside check | tests/limits/test_load_alarms.py |
| A new co-op paged that "reported peaks are over the cap" before any farm had reported, and its page charted that guess in red | none (a false alarm) | an outside check | tests/page/test_page.py |
| The store's tests asked once to add a replica, just after freezing two others, and failed when the machine was busy | none (a flaky test) | CI | tests/store/test_member_list.py |
| An etcd that can answer a linearizable read with a stale value after a pause was accepted, and recommended | P6 | an independent check | tests/store/test_process.py |
| A quick test allowed 30 heartbeats of 10 ms for a round, and failed if one fsync took 0.2 s | none (a flaky test) | an independent check | tests/coordinator/test_worker.py |
| Four cluster tests could fail by chance: on a port that was let go, the turn of the hour, a new owner's first reading, and a process that was reaped | none (flaky tests) | reading the tests | tests/deployment/test_revocation.py, and [three more](../fixes/tests/four-tests-that-could-fail-by-chance.md) |
| A test compared the bold limit of one round with the firm limit of the next, which were within the noise of the sum | none (a flaky test) | reading the tests | tests/deployment/test_signal.py |
| A test of `verify` missed its planted bug if round 1 counted no update, since guessed peaks covered the missing reserve | none (a flaky test) | a run on a busy machine | tests/verify/test_planted_bugs.py |
| One farm that proved a full export had every round refused as implausible, and was not named | P7 | an independent check | tests/hostile/test_one_liar.py |
| One farm's false variance moved the margin by 3.7 times its connection, and could close all charging | P7 | an independent check | tests/hostile/test_one_liar.py |
| A paused worker's simulated clock stopped, so `verify` called P8 broken in runs that had kept it | none (a false alarm) | an existing test | tests/cluster/test_parts.py |
| `simulate` could wait for ever, after its last round, for a stranger that had a dead process's id | none (a hang) | an independent check | tests/cluster/test_parts.py |
| `compare` went on after Ctrl-C, and its workers and `verify`'s outlived a `kill` | none (a hang) | an independent check | tests/cluster/test_parts.py |
| `--out` deleted files from any folder with a `run.json`, and two runs could share a folder | none (lost files) | an independent check | tests/sim/test_rerun.py |
| `report` and `verify` judged a run against a fleet that had changed since | none (a wrong answer) | an independent check | tests/report/test_commands.py |
| `report` and `compare` gave the rivals and the optimum the batteries of sites that are not installed | none (a wrong answer) | an independent check | tests/report/test_commands.py |
| A fleet's `currency` went unescaped into `report.html` | none | an independent check | tests/report/test_commands.py |
| `verify` said that the cap was kept on an empty, truncated, unfinished or doctored record | guarantees.md | an independent check | tests/verify/test_records.py |
| `verify` exited with 1 on a torn copy of the store or of the operator's changes, and with 0 when the record of owners was lost | MON-6 | an independent check | tests/verify/test_records.py |
| A fleet's currency still reached a metered run's `report.html` unescaped | none | an independent check | tests/report/test_commands.py |
| `study` and `simulate` ignored a cap that was announced in mid-round, and reported a breach that a real co-op would not have had | operating.md | an independent check | tests/sim/test_sudden_caps.py |
| While a round was unsigned, orders, caps and revocations were confirmed and did nothing, and after a takeover no farm could connect | operating.md | an independent check | tests/coordinator/test_unsigned.py |
| A sum of variances could wrap round on a feeder with many very large connections, and so show too small a spread | P3 | the journal | tests/secagg/test_sum_room.py |
| An owner that no farm could reach kept its feeder for ever, and `status` exited with 0 | P6 | an independent check | tests/coordinator/test_resignations.py |
| A worker that could not load a feeder took it again for ever, and `status` said that rounds were running | P6 | an independent check | tests/coordinator/test_resignations.py |
| A stored version was given up after 2 s though a majority could still sign it, or was stored when a new replica could not | P1 | an independent check | tests/coordinator/test_stored_versions.py |
| `rounds`, `why` and `go-back` took an unsigned round for published, and the wait for signatures was blamed on the clocks | P1 | an independent check | tests/coordinator/test_stored_versions.py, test_monitor.py |
| A cluster that grew from one replica during a pause or refusals sent farms no outcome, with no alarm | P3 | an independent check | tests/coordinator/test_stored_versions.py, tests/deployment/test_growing.py |
| An update that was rejected as late was merged by the next owner, and `verify` missed it | P2 | an independent check | tests/protocol/test_late_updates.py, tests/verify/test_records.py |
| `pause` was confirmed with no word of a stored version, which then went out once it was signed | operating.md | an independent check | tests/coordinator/test_stored_versions.py |
| `verify` held no version to its checked candidates after a change of roster | none (a gap in the check) | an independent check | tests/verify/test_operated.py |
| `verify` skipped a sale's reserve in a round where any farm's history was lost | none (a gap in the check) | an independent check | tests/verify/test_planted_live_bugs.py |
| Absent farms were reserved for in the others' shape, so another routine, or no sun, took the feeder to 108% | P3 | an independent check | tests/limits/test_known_loads.py |
| A rise in load that 15 rounds had seen was not reserved for: 109% of the cap | cap-check.md | an independent check | tests/limits/test_known_loads.py |
| The check went by the week's mean, so a weekly peak in the farms' own traces passed: 111% of the cap | P3 | an independent check | tests/limits/test_known_loads.py |
| A farm that had lost its readings was counted at its share, though its peaks were known: 109% of the cap | P6 | an independent check | tests/limits/test_known_loads.py |
| The design event left no room for the spread, or for a cold day, so it breached on homes | cap-check.md | an independent check | tests/limits/test_mechanisms.py, tests/limits/test_known_loads.py |
| One farm that hid its draw breached the cap on five fleets of seven | cap-check.md | an independent check | tests/hard_fleets/test_lies_within_range.py |
| A rise or a weekly peak that the sum had shown was forgotten once its farms were cut off or lost their readings: 103 to 112% of the cap | P3, RND-10 | an independent check | tests/limits/test_known_loads.py |
| The design event did not move a weekly peak, nor raise it at absent farms or in the fallback: 109% of the cap | RND-10 | an independent check | tests/limits/test_known_loads.py |
| Farms that were first summed hid the weekly peak of those that left in that round: 110% of the cap | P3 | an independent check | tests/limits/test_newcomers_hide_a_departure.py |
| A short routine that farms took for a spike was not moved by the design event: 120% of the cap | RND-10 | an independent check | tests/limits/test_short_routines.py |
| With a design shift of over an hour, the sum skipped some quarter-hours, and a short routine that moved by one was not reserved for: 121% of the cap | RND-10 | an independent check | tests/limits/test_short_routines.py |
| What was kept of absent farms doubled in every round in which some came back and others left, until nothing could charge | batteries must still earn | an independent check | tests/limits/test_farms_that_come_and_go.py |
| Farms that were first summed hid the spikes of those that left in that round: 112% of the cap | P3 | an independent check | tests/limits/test_newcomers_hide_a_departure.py |
| After that fix, the reserve for absent farms grew with every newcomer, until nothing could charge | batteries must still earn | an independent check | tests/limits/test_farms_that_come_and_go.py |
| Spikes that the ordinary load of returning farms hid were dropped once their group split: 109% of the cap | RND-10 | an independent check | tests/limits/test_farms_that_come_and_go.py |
| The design event on a short routine or a weekly peak that came an hour late: 104% of the cap | RND-10 | a new test | tests/limits/test_one_shift.py |
| The design event on a short routine that was due just before the round: 106% of the cap | RND-10 | an independent check | tests/limits/test_short_routines.py |
| The design event on a weekly peak that came late, at farms that had missed the last round: 128% of the cap | RND-10 | random nights in a model | tests/limits/test_late_peaks.py |
| The same in a feeder's first round: 124% of the cap | RND-10 | a new test | tests/limits/test_late_peaks.py |
| The same with a newcomer's peak of exactly a week ago: 127% of the cap | RND-10 | a new test | tests/limits/test_late_peaks.py |
| Farms that drew more than their listings cancelled the spikes of those that left: 109% of the cap | RND-10 | an independent check | tests/limits/test_swing.py |
| When 3 of 80 farms came back, the load of the other 77 was reserved for twice, and all charging stopped | batteries must still earn | an independent check | tests/limits/test_late_peaks.py |
| In an upgrade from 0.2.0, neither the farms nor their owner reserved for a late routine: 101% of the cap | RND-10 | an independent check | tests/protocol/test_honest_farms.py |
| The design event kept room for routines to be late and early at once | saving | a breakdown of the terms | tests/limits/test_one_shift.py |
| A lasting jump beyond a farm's connection was reported up to 29% too high, and had rounds refused | availability | a study | tests/limits/test_reported_peaks.py |
| The sum's noise closed slots that had room, under a deep cut and in a small feeder's first round | saving | a test | tests/protocol/test_first_round.py |
| `verify` did not replay the design event for absent farms | P3 | an independent check | tests/verify/test_planted_bugs.py |
| A keeper of a feeder of 10,000 farms was dropped as a farm that doesn't read, so nothing was published | P6 | an independent check | tests/coordinator/test_gateway.py |
| One farm, even once revoked, or a revoked replica's folder, could fill a worker's memory with connections under many keys | P7 | an independent check | tests/coordinator/test_gateway.py |
| Strangers' silent connections to a supervisor's port took memory without bound | security.md | an independent check | tests/coordinator/test_gateway.py |
| A connection that had ended kept its TLS buffers until a collection, so a worker's memory crept up | none (memory) | a year of rounds | tests/coordinator/test_gateway.py |
| One flipped bit in the leader's database was copied to every replica by a rolling restart | P1, P6 | an independent check | tests/store/test_running_damage.py |
| One flipped bit in a key's revision made a running replica apply other writes than the rest, and confirm a change that only it held | P6 | an independent check | tests/store/test_running_damage.py |
| After those fixes, a flipped bit in etcd's count of a key's writes kept a rejoining replica from ever voting | P6 | an independent check | tests/store/test_running_damage.py |
| A running replica with a damaged database could miss a write and give the older value until it was found, and two voters that differed gave different answers | USR-1 | an independent check | tests/store/test_running_damage.py, test_witness.py |
| After that fix, a revoked replica's thief was asked to confirm reads, and could make them fail with an error that no caller expects | P7 | an independent check | tests/store/test_revoked_witness.py |
| While one replica was paused, a read failed if the other's first answer did, since that one was not asked again in time | P6 | an independent check | tests/store/test_witness.py |
| A replica whose disk had died said that it voted, for ever, which blocked the others' restart and `recover` | P6 | an independent check | tests/store/test_damage.py |
| A change of the replica list restarted etcd on whatever disk was there, unchecked, even after it had died; a founder's as a new cluster | P6 | an independent check | tests/store/test_list_change.py |
| A replica that was put back to before the others moved never caught up, and reported them dead | P6 | an independent check | tests/store/test_member_list.py |
| Two of five replicas that rejoined could end each other's copy without end | P6 | an independent check | tests/store/test_supervisor.py, test_gate.py |
| Once the store was over its quota it took no write ever again, a restarted member could not rejoin, and `status` blamed the workers | P6 | an independent check | tests/store/test_quota.py |
| If all four replicas died just after the fourth's promotion, they could wait for `recover` though no disk was lost | P6 | random faults | tests/store/test_gate.py |
| If all replicas died while a fourth voter's removal or a third's promotion was undecided, they could wait for `recover` | P6 | an independent check | tests/store/test_gate.py, test_undecided_change.py |
| etcd's memory grew by a key for each version, up to 0.8 GiB a year at 110 feeders | P6 | a year's run | tests/store/test_growth.py |
| If all replicas died just after a removal was stored, the rest waited for the removed one | P6 | a test that killed them at once | tests/store/test_member_list.py |
| After that fix, a removal that only one log held ended the wait for the replica that had the latest writes | P6 | an independent check | tests/store/test_member_list.py |
| After that fix, a removal that was logged but refused as a conflict could take effect | OPS-2 | the journal | tests/store/test_replay.py |
| So could one that a full store had refused, or one that followed a snapshot that was not yet installed | OPS-2 | an independent check | tests/store/test_replay_edges.py |
| When every clock jumped a month ahead, a version from the future stopped the feeder until that date | P6 | an independent check | tests/farm/test_vouching.py |
| After that fix, farms that booted with the time of a power cut went on telling it once it was set right, and rounds were held | USR-4 | an independent check | tests/farm/test_vouching.py |
| Rounds stopped for as long as every replica's disk took over two heartbeats to sync | P6 | separate machines | tests/coordinator/test_slow_disks.py |
| After that fix, slow disks that were quick now and then kept a feeder moving, with no owner for half the time | USR-4 | an independent check | tests/coordinator/test_slow_disks.py |
| With every clock ahead, a version from the future was still published if the farms' programs restarted | OPS-9 | an independent check | tests/farm/test_vouching.py |
| One feeder that failed on every worker kept the sound ones moving between workers, for as long as it failed | P6 | reading the placement | tests/coordinator/test_resignations.py |
| A feeder moved from replica to replica for ever, when each could be reached by only a third of its farms | P6 | an independent check | tests/coordinator/test_resignations.py |
| With one replica down, another's clock that was ahead left every feeder with no owner | P6 | an independent check | tests/coordinator/test_split_clocks.py, tests/deployment/test_wrong_clock.py |
| With one replica down, another's clock that was a few minutes slow held every round | P6 | an independent check | tests/coordinator/test_split_clocks.py |
| After the fix for one that was ahead, a survivor whose clock was slow gave farms its time, so they idled instead of falling back to their shares | P4, OPS-9 | an independent check | tests/coordinator/test_split_clocks.py, tests/deployment/test_wrong_clock.py |
| A replica accepted ports in the range for outgoing connections, one of which could take its port during a restart | P6 | an independent check | tests/coordinator/test_preflight.py |
| A dial that was given up just as its handshake ended logged "Fatal error on SSL protocol" with a traceback | none (a false alarm) | random faults | tests/test_logs.py |
| The sum's mean noise was taken off the design event, though the real noise can be less | P3 | an independent check | tests/limits/test_check.py |
| A smaller rise, or a shorter shift of routine, than the design event's could breach the cap: 107% | cap-check.md | an independent check | tests/limits/test_known_loads.py |
| Farms that came back hid the weekly peak of others that left in the same round: 108% of the cap | P3 | an independent check | tests/limits/test_known_loads.py |
| With one signer failed, a change of replicas stopped the rounds, and could cost a stored version | P1 | an independent check | tests/coordinator/test_stored_versions.py |
| An owner whose own clock was set back gave a stored version up | P1 | an independent check | tests/coordinator/test_stored_versions.py |
| After a lone replica's backup was restored into a grown cluster, no refusal was signed | P3 | the journal | tests/coordinator/test_stored_versions.py |
| A round that waited for signatures was listed as `unsigned`, and later as `published` | RND-3 | an independent check | tests/coordinator/test_stored_versions.py |
| One stored vote under a key of the wrong length crashed every signer | P7 | an independent check | tests/protocol/test_signer.py |
| One stored digest that claimed a later format stopped every signer, also after a theft's confirmation | P7 | an independent check | tests/protocol/test_signer.py |
| `replicas add` could fail after it had taken effect, if the new replica ran in the co-op's folder and saved the member list at the same moment | none (a false failure) | a test that failed under load | tests/store/test_member_list_file.py |
| A damaged voter stopped just as an election let another replica leave, and the store needed a recovery | P6 | a test that failed under load | tests/store/test_gate.py |
| An empty replica finished the removal of a voter that had come back, and so ended the quorum | P6 | reading | tests/store/test_gate.py |
| While a cluster was founded, a replica could briefly say that a backup must be restored | none (a false statement) | reading | tests/store/test_founding.py |
| A meter's session that was stopped just as its connection failed dialled on for ever | none (a hang) | a test that failed under load | tests/meter/test_stopping.py |
| An owner that could not reach the other replicas' client ports kept its feeder, and decided no round | USR-4 | an independent check | tests/coordinator/test_no_witness.py |
| One slow disk, at etcd's leader, stopped all versions for as long as it stayed slow | USR-4 | an independent check | tests/store/test_slow_leader.py |
| A worker compiled in the middle of its first check, missed its heartbeats and was deposed, as was each successor | none (a slow round) | a test that failed under load | tests/cluster/test_programs.py |

## The live farm, enrolment, restores and the operator's commands

| what went wrong | promise | found by | regression test |
|---|---|---|---|
| Batteries that answered 30 s late made the feeder swing from 34% to 114% of its cap, and nobody was told | live-loop.md | an outside check | tests/live_loop/test_slow_batteries.py |
| A battery that ignored its commands was never reported, and `farm status` showed its setpoint as what it did | farm.md | an outside check | tests/live_loop/test_slow_batteries.py |
| If a farm's computer died, its last command could run on until 40 s after the signal that it rested on | P8 | an independent check | tests/farm/test_signal.py |
| An excess over the connection that a late meter showed came off a later, higher setpoint, so charging could stay above what had caused it | P8 | an independent audit | tests/control/test_steering.py |
| A meter that froze while the battery ran was never noticed, and charging went on far above the ceiling | farm.md (a stuck meter means an idle battery) | an independent check | tests/farm/test_doubts.py |
| One wild sample spoilt the interval's steering, and was stored for good | farm.md (the share in fallback) | an independent check | tests/farm/test_doubts.py |
| A farm that could not answer checks charged up to a meaningless ceiling; neither that nor a failed save was in its status | farm.md (each problem is shown) | an independent check | tests/farm/test_doubts.py |
| The status blamed the meter for a silent solar inverter, and the operator for a new cap | farm.md (each problem is shown) | an independent check | tests/farm/test_doubts.py |
| An import took running totals, watts as kW, negative solar and zeros, and dropped rows with blank solar | farm.md (a bad file is refused) | an independent check | tests/farm/test_import.py |
| A `data_dir` that can't be made, or a NUL in a farm's paths, gave a traceback | farm.md (a bad config names its key) | an independent check | tests/farm/test_program.py |
| With a load that crossed the ceiling several times, the battery made up too slowly, and charging left the mean over it | farm.md (the mean stays under the ceiling) | widening a property, and searching its extremes | tests/control/test_steering.py |
| With the battery's own figure a few seconds late, its charging looked like load, and it charged [far too little](../fixes/farm/live-meter.md) | farm.md (it charges up to the ceiling) | a test of late figures | tests/farm/test_doubts.py |
| A late meter, or many jumps and then an idle last minute, let charging leave the mean over the ceiling | farm.md (the mean stays under the ceiling) | searching a property's extremes | tests/control/test_steering.py |
| After all disks were lost, a restore raised a farm's share at once, while a cut-off farm could still be using what it had been given of it since the backup | enrolment.md (shares never over the cap) | `benchmarks/operations` | tests/deployment/test_backup.py, tests/coordinator/test_roster_sync.py |
| A `go-back` between such a restore and its first round was confirmed, and then dropped | operating.md (go back) | `benchmarks/operations` | tests/deployment/test_backup.py |
| After such a restore, `to-share` was confirmed, but connected farms ignored it until the next outcome | operating.md (to share) | `benchmarks/operations` | tests/protocol/test_overrides.py |
| The deployment guide said to keep no copy of the replicas' folders, which a restore needs | backup.md (every disk is lost) | an independent check | none: the guide was wrong |
| Shares were accepted up to a millionth over the cap | enrolment.md (over the cap is refused) | `benchmarks/operations` | tests/enrolment/test_shares.py |
| Strangers could write a traceback to the API's log with each bad request | hostile clients | an independent check | tests/deployment/test_operating.py |
| Once logs were JSON, a traceback was one line, and the hostile tests let it pass | none (a weakened test) | an independent check | tests/hostile/conftest.py |
| An argument that was not UTF-8 gave a traceback | operating.md (exit code 2) | an independent check | tests/deployment/test_operating.py |
| `replicas add` and `replace` put a new operator.toml in place before it was on disk, so a power cut could lose the token | data that can't be replaced is kept | reading the code | tests/enrolment/test_init.py |
| `lowmere verify` called a kept promise broken once an operator had sent a simulation back, to its shares, or changed a farm | none (a false alarm) | reading | tests/verify/test_operated.py |
| After one change by an operator, `lowmere verify` excused real breaches and wrong merges in every round of the run, and exited with 0 | none (a check that could not fail) | an independent check | tests/verify/test_operated.py |
| The benchmarks counted each replica's API among its workers' memory | none (a wrong figure) | reading | none: `benchmarks/round` now shows the APIs apart |
| `farm join`, `farm import`, `farm status`, `status replica.toml` and `restore --replica` crashed for the guide's service user, who has nowhere to cache compiled code | deployment.md | following the guide under systemd | tests/deployment/test_no_cache_folder.py, test_guide_under_systemd.py |
| A failed `farm join` could not be run again on its folder once a `[driver]` table had been added, with a new token, or after a crash just after writing farm.toml | enrolment.md | following the guide under systemd; reading | tests/enrolment/test_retried_join.py |
| The guide had the service user read `meter.csv` from the installer's home, which may be private; a `replica.toml` that could not be read was said not to exist | deployment.md | following the guide under systemd | tests/deployment/test_guide_under_systemd.py |
| A power cut just after `farm import` undid the import, since SQLite had not synced the removal of its journal | P6 | power loss on separate machines | tests/farm/test_disk.py pins the setting |
| `lowmere recover` died half way if etcd, while starting, listed its members as `null` | the runbook | an independent check | tests/store/test_recovery.py |
| Through a replica with a slow clock, a sudden cap sent no farm to its share, and a restore could pick a used round | P1; operating.md | an independent review | tests/store/test_restore.py |
| A farm had no connection limit, so 57 of 83 batteries charged their farms above their own highest demand, one to 1.9 times it; nor could it keep a backup | P8 | an independent check | tests/control/test_site_limits.py, tests/farm/test_loop.py |
| A revocation confirmed during a restore could be undone by it | P6 | an independent review | tests/store/test_restore.py |
| A feeder that a forced restore had undone could not be added again | backup.md | an independent review | tests/store/test_restore.py |
| Certificates were renewed only through the addresses in farm.toml, so never once those replicas had moved | enrolment.md | an independent review | tests/enrolment/test_joining.py |
| `lowmere recover` hung for good with two empty replicas running, and so always with five: each etcd waited for the other | the runbook | an independent check | tests/store/test_supervisor.py |
| A day and night tariff of three rows loaded as three quarter-hours, and prices per MWh as prices per kWh, with no warning | operating.md | a first use by the guide | tests/deployment/test_tariff.py |
| The shipped Prometheus config scraped port 7003, and the API is on 7403 | monitoring.md | a first use by the guide | tests/deployment/test_alerts.py |
| A farm's dead meter or battery showed only at the farm: `status` exited with 0, and no alert fired | monitoring.md | a first use by the guide | tests/deployment/test_farm_health.py |
| A farm that booted from an old disk ran that disk's version, and charged by its limit | P4 | an outside scorer | tests/protocol/test_boot.py |
| After a boot, a farm took an outcome of any age from a store that had been put back | P4 | reading, for the bug above | tests/protocol/test_boot.py |
| The simulator filed what an old disk held as a new adoption, if the farm had lost its disk just before | `adoptions.parquet` | an outside scorer | tests/cluster/test_rounds.py |
| One outcome, `Open`, `Unmask`, `FallBack` or `SiteConfig` dated far ahead held a farm until that date, and an outcome could scale its share by 1,000 | P4, P6 | an independent check | tests/protocol/test_future_rounds.py |
| One farm's load jumped and stayed, and the check's weekly mean didn't show it: breaches on that day, then days with no charging and no alarm | P3 | an outside scorer | tests/hard_fleets/test_load_jumps.py |
| A farm with huge readings could not answer the check, and was reserved for at its old size | P3 | an outside scorer | tests/hard_fleets/test_load_jumps.py |
| A sudden deep cap on a roomy feeder stopped all charging for 17 rounds or more | none (a lost saving) | an independent check | tests/hard_fleets/test_load_jumps.py |
| When all replicas' clocks jumped a month ahead for 15 s, that round was decided and no other followed; it also deleted all earlier evidence, and `status` said that rounds were running | P6; monitoring.md | an independent attack | tests/deployment/test_wrong_clock.py |
| Under such a jump, adding a cap dropped the caps in force, and invitations outlived their term | operating.md | reading, while fixing that | tests/deployment/test_wrong_clock.py |
| A change was dated and ordered by one replica's clock, so `lowmere verify` filed it under the wrong round and raised a false alarm | operating.md | an independent check | tests/deployment/test_wrong_clock.py, tests/store/test_restore.py |
| A revoked certificate could close the connections of the farm that had joined again, and nothing was logged | enrolment.md | an independent check | tests/hostile/test_logins_and_api.py |
| A stranger's unfinished requests grew the API's process without limit | security.md | an independent check | tests/hostile/test_logins_and_api.py |
| While the API was busy, strangers' bytes took many times their budget of memory | security.md | a test that failed under load | tests/hostile/test_anonymous_reads.py |
| The page's cookie could be made from the digest in a backup | operating.md | an independent check | tests/hostile/test_logins_and_api.py |
| One farm that withheld its draw and sent other messages held each check for five grace periods | security.md | an independent check | tests/hostile/test_waiting.py |
| A replica that had started with its clock a month ahead, and been set right, published a version from the future at once when it and the farms jumped ahead again | guarantees.md (a jump must last) | an independent check | tests/coordinator/test_clock_guard.py |
| An owner decided a round that was in the future, so `status` called it recent; a clock that had just been set could leave the owner asleep, or farms idle | OPS-9 | a test that failed once | tests/coordinator/test_future_round.py, test_monitor.py, test_split_clocks.py |
| `lowmere init` crashed on the engineer's plain install, which lacked a package that only the `server` extra brought | deployment.md | the full suite | tests/deployment/test_guide.py, test_guide_under_systemd.py |
| The page and `status` said "under the cap" of a check on last week's load, even while the feeder was over its cap | page.md | an independent check | tests/page/test_page.py, tests/coordinator/test_live_draw.py |
| At each outcome, every battery under a signal jumped to its firm limit until the new round's signal came, about 0.1 s later, which took the feeder over its cap again | guarantees.md (P8) | tests/meter/test_wall_clock.py | tests/farm/test_signal.py |
| The first rule for jumps took the highest day of any large switching load, and refused most rounds of a spiky fleet | none (a lost saving) | a new test | tests/hard_fleets/test_load_jumps.py |
| `simulate` dated a meter's first reading a second early, so its batteries differed from the study's | faults.md | comparing the two simulators | tests/cluster/test_live_loop.py |
| A meter that had read low, or had only shown a deep fall, kept farms on firm for many hours | none (a lost saving) | an independent check | tests/live_loop/test_reconciliation.py |
| A round that bore out the higher of two meters vouched for the lower too. When the higher failed, a halved meter put the feeder at 115% of its cap | live-loop.md | an independent check | tests/live_loop/test_hidden_failures.py |
| A new owner forgot that a meter had fallen, and steered by one with a lost phase | live-loop.md | an independent check | tests/live_loop/test_hidden_failures.py |
| With a reading each second, a halving that took 2 s or more was not seen as a fall | live-loop.md | an independent check | tests/live_loop/test_hidden_failures.py |
| One impossible reading drained the batteries for the rest of its interval, and was learned as other load of several times the cap | live-loop.md | an independent check | tests/live_loop/test_hidden_failures.py |
| A new owner took the lapse of the last owner's signal for a failed meter, and kept farms on firm for the hour | none (a lost saving) | a simulation with the owner paused | tests/live_loop/test_bad_meters.py |
| One replica could hand a farm or meter a "renewed" certificate that lasted a minute, or that no other replica accepted, and so lock it out until a visit | P7 | reading the renewal | tests/farm/test_link.py |
| A replaced replica's keys still opened etcd and the supervisors, and farms still talked to it | P7 | an independent check | tests/deployment/test_revocation.py |
| If all replicas died just after one was removed, none had saved the change, and they waited for the one that was gone | P6 (rounds stopped) | a new test | tests/store/test_member_list.py |
| One `Welcome` could set a farm's patience so low that it never finished a handshake, or so high that it slept for days; and could replace all the addresses that it had learnt | P7 | attacking with a replica's folder | tests/farm/test_link.py |
| One outcome in the store with the round number 2^31-1 made the honest replicas refuse to sign every later round | P7 | attacking with a replica's folder | tests/protocol/test_signer.py, tests/enrolment/test_stolen_replica.py |
| A farm that had booted with a revoked replica's false listing went on assuming that share for unmetered times, and its sums had every round refused | P7 | attacking with a replica's folder | tests/enrolment/test_stolen_replica.py |
| Connections that had ended counted towards a farm's four, so a few short ones in a row closed its live one | none (a lost round) | the same test, in which farms often ask for the replica list | tests/enrolment/test_joining.py |
| A revoked replica's folder could end any worker with one handshake, by signing a farm's certificate with no name, or with a host name that is not UTF-8 | P7 (rounds stopped) | an independent check | tests/enrolment/test_forged_certificates.py |
| One replica's keys could give a version a second policy. The others signed a used version number under a later start, which farms refuse, and then a refusal that rested on it, which farms take | P1, P7 | an independent check | tests/protocol/test_signer.py, tests/enrolment/test_stolen_replica.py |
| An owner took such an outcome from a farm, or from the store, for a version that had been lost, even after the thief was revoked | P7 | an independent check | tests/protocol/test_replica_list.py |
| The planner valued left-over energy at the day's lowest price, so a farm that draws only at night stored sun that it could never use, and lost money | none (a farm worse off) | an outside scorer | tests/control/test_left_over_energy.py |
| One large draw of the sum's noise raised the demand margin for days | none (a lost saving) | scores that varied by seed | none: that margin is gone |
| Watts for kW, Wh, MW, cents, a misspelt optional column, and swapped or past prices were accepted in silence | none (a lost protection) | an independent check | tests/fleet/test_review.py, tests/enrolment/test_wrong_units.py, tests/deployment/test_tariff.py |
| A farm's meter that gave W, declared as kW, was believed after 15 s, and no fault was shown | none (a lost protection) | an independent check | tests/farm/test_doubts.py |
| A farm that had just joined commanded its battery before anyone had checked its signs | deployment.md | an independent check | tests/enrolment/test_wrong_units.py |
| A rerun deleted the last run before it began, and left that run's report beside the new data | none (lost results) | an independent check | tests/sim/test_rerun.py |
| After a jump in load, the only bold point that passed could be under the firm allowance | none (a lost saving) | an existing test | tests/cluster/test_live_loop.py |
| With one replica down, one hung worker on another stopped every round, since only that worker signed | P6 (rounds stopped) | an independent check | tests/deployment/test_signatures.py |
| A replica that could not sign looked healthy, and `status` called a round published that no majority had signed | none (an unseen fault) | an independent check | tests/deployment/test_signatures.py |
| A new cap reached the signal, farms' shares and `status` only with the next round, and a lower `set-cap` reached nobody until then | none (up to an hour over an emergency cap) | an outside check | tests/coordinator/test_between_rounds.py, tests/deployment/test_emergency_cap.py |
| A new owner took all load above the usual for charging, and raised the level: 110% of the cap | none (seconds over the cap) | an outside check | tests/live_loop/test_changes.py |
| The level rested at 1 while power was dear, so the cheap hours opened with the whole bold allowance | none (seconds over the cap) | an outside check | tests/live_loop/test_changes.py |
| Farms charged through a cut below the firm cap that they had heard of since their last outcome: 158% of the cap | the cap | an independent check | tests/protocol/test_heard_caps.py |
| A cut-off farm charged to four times its share until three and a half rounds had passed, not two | P4 | an independent check | tests/protocol/test_farm.py |
| After a restart a farm left its battery out of the last hour's draw, and sound feeder meters were blamed | a wrong answer | an independent check | tests/farm/test_records.py |
| A gauge that reported every five minutes let a battery spend 14% of its backup | P8 | an independent check | tests/farm/test_doubts.py |
| `farm import` stored wrong figures from five kinds of file, with exit code 0 | a wrong answer | an independent check | tests/farm/test_import.py |
| It still stored a thousandth of the demand from `8,000` in rows that leave out their last cell, or from a stray `w` in a column's name | a wrong answer | an independent check | tests/farm/test_import.py |
| It still stored a running total as demand, if that was reset every hour or rose in few, coarse steps | a wrong answer | an independent check | tests/farm/test_import.py |
| A farm charged by a listing of ten times its battery after a restart, and after a check whose answer it could not save | the documents | an independent check | tests/farm/test_doubts.py |
| Readings that were filed under a fast clock kept out the true ones for ever | lost readings | an independent check | tests/farm/test_records.py |
| A farm missed its own rule for a stuck meter, and charged; `verify` then called P8 broken | the documents | an independent check | tests/farm/test_records.py |
| A silent solar inverter was recorded as no sun, so demand, and the check's design event, were too low | a wrong answer | an independent check | tests/farm/test_records.py |
| A Modbus device that hung up on a new connection stopped the farm, or the meter's program, for good | P6 | an independent check | tests/drivers/test_sunspec.py |
| A farm that was paused across a round's opening took its right clock for wrong, and stopped recording and steering | P6 | an independent check | tests/farm/test_round_start.py |
| One flipped bit in the logbook crashed the controller at every start | P6 | an independent check | tests/farm/test_records.py |
| A damaged cache of compiled code, or a cold one on a full disk, crashed the controller at every start | P6 | an independent check | tests/farm/test_compiled_code.py |
| A disk that was read-only at the start stopped the controller until someone visited | P6 | an independent check | tests/farm/test_disk.py |
| An outcome that listed 7,000 farms as cut off did not fit a farm's state file | P6 | an independent check | tests/farm/test_disk.py |
| In fallback a battery answered a rise in load 15 s late, and ended the interval over the share; `verify` had lost the rule that shows it | P4 | an independent check | tests/control/test_steering.py |
| The fix for that had a battery answer every short spike with an export, however far the mean was under the share | farm.md (no discharge into the grid) | an independent check | tests/control/test_steering.py |
| Under a temporary cap, `farm status` said that a farm in fallback kept within its whole share | a wrong answer | an independent check | tests/farm/test_loop.py |
| The fix for that made `share_kw` in `farm status --json` a share that no roster held | ORD-6 | an independent check | tests/farm/test_loop.py |
| A farm took a round for missed 10 ms after its start, and under a temporary cap every round until its outcome | none (a lost saving) | an outside check | tests/farm/test_round_start.py |
| After a restore no meter was read until rounds went on. A new meter, and a new tariff or farm, waited for the next round | none (a blind operator) | an outside check | tests/coordinator/test_between_rounds.py, tests/deployment/test_emergency_cap.py |
| The sum's noise could fail every bold point, so that bold equalled firm and the signal stopped | none (a lost saving) | an independent audit | tests/live_loop/test_bids.py |
| An error of 10% in the meter went unseen behind 7% of other load | none (the cap) | an outside check | tests/live_loop/test_reconciliation.py |
| A quiet site put its usual load into the last hour's sum, and a sound meter was blamed | none (a false alarm) | an outside check | tests/live_loop/test_last_hour.py |
| One farm's false draw was blamed on the meter, which was then not used | P7 | an independent check | tests/live_loop/test_reconciliation.py |
| One hour of a wild reading was learned as other load, and refused rounds for a week, even once the meter was revoked | none (a lost saving) | an independent check | tests/live_loop/test_reconciliation.py |
| One feeder meter that read low, was reversed or froze held the feeder at 109 to 115% of its cap, and was shown as sound | live-loop.md | an outside check | tests/live_loop/test_bad_meters.py |
| A sound meter was locked out with no alarm after a silence, a change of owner or a fall in the draw | none (a lost saving) | an outside check | tests/live_loop/test_bad_meters.py |
| One replica's listing, or an operator's slip, lifted a farm's fuse limit and erased its backup | P8 | an independent check | tests/enrolment/test_listing.py, test_charging_hold.py |
| A cap and roster that a thief had stored stayed in force after its revocation, and farms drew 175% of the true cap | P7 | an independent check | tests/enrolment/test_charging_hold.py |
| Absent farms were taken to draw half of their most, so a small feeder's sound meter was said to drift | none (a false alarm) | an outside check | tests/live_loop/test_reconciliation.py |
| Load beyond a listing was reserved for twice on a metered feeder: as reported, and as other load | none (a lost saving) | an existing test | tests/live_loop/test_reconciliation.py |
| A command gave up if the store stalled for 3 s, so an emergency order could fail | P6 | an independent check | tests/deployment/test_asking.py |
| After any change of replicas, a backup could not be restored onto machines made from the co-op's folder | P6 | an independent check | tests/deployment/test_backup.py |
| With `meters` set to 1, a meter that read low held the feeder at 115% of its cap | no breach by one meter | an independent check | tests/live_loop/test_bad_meters.py, test_studies.py |
| A frozen meter was not found after a step in load that the signal took back at once | none (a missed alarm) | an independent check | tests/live_loop/test_bad_meters.py |
| A meter that jumped about made a sound one seem frozen, and was then steered by: 101% of the cap | SIG-3 | an independent check | tests/live_loop/test_bad_meters.py |
| A meter that was frozen low was steered by once the sound one fell silent, and released all that had been withheld | SIG-4 | an independent check | tests/live_loop/test_bad_meters.py |
| A round stored that a meter was silent, if its reading had come after the last tick | none (a false alarm) | an independent check | tests/live_loop/test_bad_meters.py |
| With a few farms absent, meters that read 10% low went uncorrected for up to 13 hours | no breach | an independent check | tests/live_loop/test_reconciliation.py |
| One hour's noise in the sum had sound meters accused, most of all at a low draw | none (a false alarm) | studies of factories | tests/live_loop/test_reconciliation.py |
| A breach that only the higher of two differing meters showed was reported as a fact | none (a false alarm) | the known issues | tests/coordinator/test_live_draw.py |
| Commands gave the operator's token to a revoked replica's certificate | P7 | an independent check | tests/deployment/test_revoked_keys.py |
| A thief's check state outlasted `replicas confirm`, and took a feeder to 135%; so did its version, through refused rounds | P7, P3 | an independent check | tests/protocol/test_replica_list.py |
| A thief's keys for farms and meters, logins, orders, tariff and parameters outlasted `replicas confirm`, unseen | P7 | an independent check | tests/enrolment/test_confirmation.py |
| The API took TLS 1.2, though the documents say 1.3 | none (a false statement) | an independent check | tests/deployment/test_revoked_keys.py |
| A removed login could finish a request that it had begun, and so make itself a new login | P7 | an independent check | tests/hostile/test_removed_logins.py |
| A replica whose own store was out let removed tokens read, and turned new ones away | P6 | an independent check | tests/hostile/test_removed_logins.py |
| `status` lacked an order that had been confirmed, and went back a version between replicas | P6 | an independent check | tests/hostile/test_late_requests.py |
| An entry of `changes` could turn up behind one that had already been listed | none (a wrong answer) | an independent check | tests/hostile/test_late_requests.py |
| A `resume` or a restore that had timed out could undo a later, confirmed order or cap | P6 | an independent check | tests/hostile/test_late_requests.py |
| After a round had opened early, a sudden cap sent no farm to its share | P3 | an independent check | tests/deployment/test_sudden_caps.py |
| Farms ignored a temporary cap that a restore had put back | P3 | an independent check | tests/deployment/test_sudden_caps.py |
| `backup` replaced a symbolic link, and left the backup that it named stale | P6 | an independent check | tests/deployment/test_commands_files.py |
| `farms invite --all` said that nothing was changed, after voiding a feeder's tokens and losing the new ones | P6 | an independent check | tests/deployment/test_commands_files.py |
| A cap that ended in 9999 gave an internal error, a login's name could end in a line break, and the API took TLS 1.2 | none (wrong answers) | an independent check | tests/hostile/test_odd_requests.py |
| `why` failed on a round from before the check's terms were stored | none (no answer) | an independent check | tests/hostile/test_odd_requests.py |
| `farms list` could show a moved farm twice, and `status` lacked a cap that an unfinished restore had put back | P6 | an independent check | tests/hostile/test_late_requests.py |
| Farms bid for room that load newly reported beyond a listing had taken | none (a lost saving) | an independent check | tests/limits/test_over_listing.py |
| A restore after a theft's confirmation brought back what the thief had stored, with no hold on charging | P7 | reading | tests/enrolment/test_confirmation.py |
| The peaks and the reward, which go in the clear, showed a named farm's hourly draw | P5 | an independent check | tests/limits/test_reported_peaks.py, tests/secagg/test_attacks.py |
| A farm or meter that joined after a revocation could be answered by the revoked replica, which so got a meter's secret | P7 | reading | tests/deployment/test_revoked_keys.py |
| While other logins were being added or removed without a break, `to-share` and every other command failed | P6 | an independent check | tests/hostile/test_late_requests.py |
| While programs gave a feeder other orders without a break, `to-share` failed | P6 | an independent check | tests/hostile/test_late_requests.py |
| Any other command was starved by programs that changed the same thing without a break | USR-4 | an independent check | tests/hostile/test_late_requests.py |
| Without a quorum, anyone who sent a made-up token was told the replicas' states and their stores' addresses | P7 | an independent check | tests/hostile/test_removed_logins.py |
| A confirmation through the API took a new token that ended in a line break, which would lock everyone out | OPS-6 | an independent check | tests/hostile/test_odd_requests.py |
| `openapi.json` gave patterns for the names of logins and meters that, in JSON Schema, only names with a Z match | none (a false statement) | an independent check | tests/hostile/test_odd_requests.py |
| A thief's etcd lease deleted a confirmed cap, roster or register after the confirmation | P7 | an independent check | tests/enrolment/test_confirmation.py |
| A thief's mark of a recovery kept every later one from being marked | BAK-4 | an independent check | tests/enrolment/test_confirmation.py |
| A thief could shut a farm out, and the confirmation took its key as proved | P7 | an independent check | tests/enrolment/test_confirmation.py |
| A thief's prices stayed in what a cut-off farm plans by | P7 | an independent check | tests/protocol/test_replica_list.py |
| A second confirmation could bring back a token that a thief had seen | P7 | an independent check | tests/deployment/test_revoked_keys.py |
| A confirmation destroyed the only token that earlier backups know | BAK-4 | an independent check | tests/deployment/test_revoked_keys.py |
| A replica with a wrong clock listed no cap while one was in force, and its `status` gave the nominal cap | P6 | an independent check | tests/deployment/test_wrong_clock.py |
| A command that had never heard of a revocation, and reached only the thief, gave it its token | P7 | an independent check | tests/deployment/test_revoked_keys.py |
| The review after a theft did not list a farm whose keys the thief had taken out, or put back to an earlier invitation's | P7 | an independent check | tests/enrolment/test_confirmation.py |
| A replica's thief could put back keys that a farm had rotated, and they outlasted the confirmation | P7 | an independent check | tests/enrolment/test_earlier_claims.py, test_confirmation.py |
| A thief's NaN in the mark of a recovery barred every rise in a share for ever | P7 | an independent check | tests/enrolment/test_kept_gap.py |
| A signal that came back after a lapse released what the last one had withheld: up to 138% of the cap for 5 s | SIG-4 | an independent check | tests/live_loop/test_unchecked_load.py |
| A rising allowance released all of the firm one, though the meters showed load that left no room for it: 106% of the cap for 5 s | SIG-4 | an independent check | tests/live_loop/test_unchecked_load.py |
| An allowance that rose while the level was climbing released the same headroom twice: up to 106% of the cap | SIG-4 | an independent check | tests/live_loop/test_unchecked_load.py |
| The last level of a quarter-hour was applied to the higher allowance of the next: 139% of the cap for 5 s | SIG-4 | an independent check | tests/live_loop/test_level_meets_more_room.py |
| A new owner converted the last one's firm-only level by a firm allowance that had risen since: 122% of the cap for 5 s | SIG-4 | an independent check | tests/live_loop/test_level_meets_more_room.py |
| After a late outcome, or a cut that no round had checked, farms all started again at a level that had risen meanwhile: 139% of the cap for 5 s | SIG-4 | an independent check | tests/live_loop/test_level_meets_more_room.py |
| Farms that left fallback just before a quarter-hour with more room took its level into that one: 122% of the cap for 5 s | SIG-4 | an independent check | tests/live_loop/test_level_meets_more_room.py |
| A round that opened over 30 s late freed farms from fallback at a level that could have risen to 1 meanwhile | SIG-4 | an independent check | tests/coordinator/test_between_rounds.py |
| What a lapsed signal had withheld was released when its hour ended, though no round had seen the load | SIG-4 | reading the code | tests/farm/test_signal.py |
| A restart of a farm's program released what a lapsed signal had withheld | SIG-4 | an independent check | tests/farm/test_signal.py |
| So did a power cut before the signal had lapsed, or a boot with a clock from before the lapse | SIG-4 | an independent check | tests/farm/test_signal.py |
| A lapsed signal held nothing back at a battery that was idle, or giving charge back: up to 140% of the cap | SIG-4 | an independent check | tests/control/test_steering.py |
| The level rose while farms were restarting, and each took it once it was back: up to 123% of the cap for 15 s | SIG-4 | an independent check | tests/live_loop/test_farms_that_return.py |
| Batteries' discharge was taken for headroom when farms left their shares: 102% of the cap for 4 s | SIG-4 | an independent check | tests/live_loop/test_farms_that_return.py |
| So it was when power turned cheap: 122% of the cap in a model | SIG-4 | reading the code | tests/live_loop/test_farms_that_return.py |
| After those fixes, a second meter that came and went took most of the charging, with no alarm | live-loop.md | an independent check | tests/live_loop/test_farms_that_return.py |
| A new owner gave away the room of farms that had stopped before it took over | SIG-4 | reading the code | tests/live_loop/test_farms_that_return.py |
| The level rose into the room of batteries whose farms had reported a fault: 124% of the cap in a model | SIG-4 | reading the code | tests/live_loop/test_farms_that_return.py |
| After that fix, the room was given away at the second outcome, or never kept if the fault came first: 121% of the cap | SIG-4 | an independent check | tests/live_loop/test_farms_that_return.py |
| After a round with no sum, the live loop and `status` kept the last round's room, and the next outcome took the draw to 119% of the cap | SIG-4 | an independent check | tests/live_loop/test_bids.py |
| At farms with slightly slow clocks, a signal that was lost early in a round set no hold: 143% of the cap | SIG-4 | an independent check | tests/farm/test_signal.py |
| A signal that lapsed at level 1 before the cheap hours released the firm allowance, though the meters showed no room for it: 146% of the cap | SIG-4 | reading the code | tests/live_loop/test_lost_at_rest.py |
| So did one that lapsed with no steep fall in price to come: 146% of the cap | SIG-4 | reading the code | tests/live_loop/test_lost_at_rest.py |
| Charging that began after the last signal was kept when that lapsed | SIG-4 | reading the code | tests/live_loop/test_lost_at_rest.py |
| After those fixes, farms with light loads took their part of a larger room than was summed: 105% of the cap | SIG-4 | an independent check | tests/farm/test_signal.py |
| A farm that had lost its disk charged to its firm limit, whatever the lapsed signal had withheld | SIG-4 | an independent check | tests/farm/test_signal.py |
| `farm status` said nothing of a hold that kept the battery from charging | farm.md | an independent check | tests/farm/test_signal.py |
| A level that came back to 1 as a quarter-hour began was not sent if nothing was sold, so farms kept their hold until the next round | live-loop.md | reading the code | tests/live_loop/test_lost_at_rest.py |
| A notice that an earlier release had stored was read as an alarm | protocol.md (formats) | an independent check | tests/test_alarms.py |
| After a restore onto empty disks, the backup's last published round was called unsigned | P1 | an independent check | tests/coordinator/test_stored_versions.py |
| Honest farms on the other side of an upgrade were named as faulty, two such keepers could spoil a sum, and both releases said 0.1.0 | P7, replicas.md | an independent check | tests/protocol/test_honest_farms.py |
| After that fix, a first version still was, and a round that no majority had signed was called published | RND-3 | an independent check | tests/coordinator/test_restored_unsigned_round.py |
| Farms kept only a lone replica's signature until the round after the cluster grew, so a restore then left refusals unsigned | P6 | an independent check | tests/coordinator/test_stored_versions.py |
| A replica with a wrong clock took an expired token, refused a good one, or used it up for a certificate that was not yet valid | ENR-2, OPS-9 | an independent check | tests/hostile/test_a_replicas_wrong_clock.py |
| A replica with a wrong clock refused a control system's readings, or took them as old, and did not send it on to another | USR-4 | an independent check | tests/hostile/test_a_replicas_wrong_clock.py |
| The API went on passing readings under a certificate that its wrong clock had dated in the future | USR-4 | an independent check | tests/hostile/test_a_replicas_wrong_clock.py |
| A restore after a total loss that was killed near its end, and run again, said that farms and logins had stayed as they were | USR-1, BAK-3 | an independent check | tests/store/test_restore_run_again.py |
| A total that is reset every hour was imported as demand if one reading was missing | FRM-5 | an independent check | tests/farm/test_import.py |
| A farm or meter whose certificate had expired said only "Server disconnected" | enrolment.md | an independent check | tests/farm/test_expired_certificate.py |
| A weekly peak of under an hour was dropped by every farm as a fault of its meter, and breached the cap each week | P3 | an independent check | tests/limits/test_known_loads.py |
| In a feeder's first day, a weekly peak that came over half an hour early breached the cap | cap-check.md (the design event) | an independent check | tests/limits/test_known_loads.py |
| A sale of bids was published whose draw on one day of the week was 111% of the cap | P3 | an independent check | tests/limits/test_unseen_loads.py |
| While a restore into an empty store was unfinished, `status` said that there was no quorum, a meter's sound token got 401, and changes were missing | BAK-3, USR-1 | an independent check | tests/hostile/test_a_half_restored_store.py |
| A replica started under an expired authority, and said that it was voting, though nothing could connect | REP-7 | an independent check | tests/coordinator/test_preflight.py |
| After joins began to check the clock, an outage on a feeder that few farms had joined never ended without the operator | USR-4 | an independent check | tests/hostile/test_a_replicas_wrong_clock.py |
| A survivor that had given way went on doing so once its clock was set right, so another that was far ahead held every round | USR-4 | an independent check | tests/coordinator/test_split_clocks.py |
| After the fix for one missing reading, a total with a gap beside most of its resets was imported as demand | FRM-5 | an independent check | tests/farm/test_import.py |
| A restore that was run again still hid the loss of revocations, if the store had a change of its own or a week had passed | USR-1, BAK-3 | an independent check | tests/store/test_restore_run_again.py |
| An old backup that had caught a version waiting made a running cluster call it unsigned, once its digest was packed | RND-3 | an independent check | tests/coordinator/test_restored_unsigned_round.py |
| During a restore, owners warned that their clocks were far before "round 9999999998" | backup.md | an independent check | tests/coordinator/test_future_round.py |
| On a busy machine, every request between replicas could time out for good, each in a new handshake | USR-4 | an independent check | tests/store/test_slow_handshakes.py |
| After that fix, a server that refused a certificate could raise an error that no caller expects | USR-4 | an existing test | tests/store/test_slow_handshakes.py |
| `status --feeder` exited with 0 while farms were left to upgrade, though the guide says to wait for that | MON-1 | an independent check | tests/deployment/test_status_in_an_upgrade.py |
| A survivor that had given way to farms whose clocks were minutes out went on doing so once they were set right, so another that was far ahead held every round | USR-4 | an independent check | tests/coordinator/test_split_clocks.py |
| After the fix for gaps beside resets, hourly readings among empty quarter-hours were refused as a running total | FRM-5 | an independent check | tests/farm/test_import.py |
| After that fix, an hourly total with most values missing was imported as demand | FRM-5 | an independent check | tests/farm/test_import.py |
| After the fix for joins in an outage, the slower of two survivors took a token that had expired by the other's clock | ENR-2 | an independent check | tests/hostile/test_a_replicas_wrong_clock.py |
| A farm that was new, or whose battery had been enlarged while it was stopped, charged under an outcome that was checked without it | P3 | an independent check | tests/enrolment/test_greeting.py |
| After a restore, replacing a replica took every farm's share for a week | ORD-6 | an independent check | tests/enrolment/test_greeting.py |
| After a restore, a farm with an empty disk took back a share that it had given away | BAK-6 | an independent check | tests/enrolment/test_greeting.py |
| A scheduled cap whose round was never checked stopped farms' charging, but did not send them to their shares | ORD-4 | an independent check | tests/protocol/test_heard_caps.py |
| A replaced replica had one worker, whatever it had before, and farms that joined were sent to the others | REP-1 | an independent check | tests/enrolment/test_worker_addresses.py |
| An MQTT command's `expires_s` was up to a second later than its hold | FRM-3 | an independent check | tests/drivers/test_mqtt.py |
| `verify` called P6 broken for a late copy of a draw that the faults file had sent | MON-6 | an independent check | tests/verify/test_records.py |
| A backup that was taken between a version and its signatures made a restore call that version unsigned | RND-3 | an independent check | tests/coordinator/test_restored_unsigned_round.py |
| A farm whose battery was delisted and listed again while it was away charged under an outcome that was checked without it | P3 | an independent check | tests/enrolment/test_greeting.py |
| Farms that went to their shares dropped the discharge that their last outcome required | SIG-4 | an independent check | tests/protocol/test_heard_caps.py |
| A restore said that no farm had a version whose signatures it had only lost | RND-3 | an independent check | tests/coordinator/test_restored_unsigned_round.py |
| A meter's failed join could not be run again once the guide's next line had added its `[source]` | ENR-2 | an independent check | tests/meter/test_joining.py |
| A replica that was 20 to 120 s fast, or had just been set right, confirmed a control system's readings as too old to use | SIG-5, USR-4 | an independent check | tests/hostile/test_a_replicas_wrong_clock.py |
| One refused reading from the future aged the next 10 to 20 minutes of sound ones, and their meter was called silent | SIG-5 | an independent check | tests/hostile/test_a_replicas_wrong_clock.py, tests/meter/test_meter_faults.py |
| After an outage, one feeder with no farms kept `status` at "Rounds are NOT running" until the operator confirmed the clock | USR-4 | an independent check | tests/coordinator/test_feeder_without_farms.py |
| A new owner was sent the last reading of a meter that had stopped, showed it as live until it was 30 s old, and signalled by it | MON-2 | an independent check | tests/meter/test_link.py |
| A restart between the reports of a slow gauge let the backup be spent | P8 | an independent check | tests/farm/test_doubts.py |
| A small step back of the clock across a quarter-hour replaced that interval's unwritten readings | FRM-5 | an independent check | tests/farm/test_records.py |
| `farm import` took watts written as `20.000` for decimals, in a file with tabs | FRM-5 | an independent check | tests/farm/test_import.py |
| A control system's readings got 200 on a feeder set to `--not-metered`, where they are dropped | SIG-5 | an independent check | tests/hostile/test_a_replicas_wrong_clock.py |
| `farm status` blamed the controller for a disk that was read-only from its start | farm.md | an independent check | tests/farm/test_disk.py |
| A farm that could not charge under an outcome, since that had not known its battery, ignored its required discharge too | ORD-4 | an independent check | tests/enrolment/test_greeting.py |
| Lowering a cut-off farm's listed battery freed its reserve, while it still charged by the old figures | P3 | an independent check | tests/limits/test_changed_rosters.py |
| Fallback allowances from before and after a roll-out together went over the firm cap | RND-10 | an independent check | tests/limits/test_changed_rosters.py |
| An owner that took over in mid-round mixed a new design event with the one that farms had replayed | ORD-6 | an independent check | tests/limits/test_changed_rosters.py |
| In a deep cap's first round, batteries kept their energy for absent farms though none was absent, and load stayed over the cap | ORD-4 | an independent check | tests/limits/test_changed_rosters.py |
| `pause` did not say that an earlier `go-back` would still publish a version | ORD-1 | an independent check | tests/coordinator/test_stored_versions.py |
| A cut-off farm planned by a wrong tariff that had since been corrected | ORD-5 | an independent check | tests/limits/test_fallback.py |
| `restore --replica` blamed the clock when the workers had not started yet | backup.md | an independent check | tests/store/test_restore.py |
| After the fix for a clock that is a little fast, a stopped replica's heartbeat sent a late control system on to a slow clock, which showed its readings as live | MON-2 | an independent check | tests/hostile/test_a_replicas_wrong_clock.py |
| After the fix for a slow gauge, any restart paused a battery near its backup for five minutes, and an early crash did not | FRM-1, P8 | an independent check | tests/farm/test_doubts.py |
| `+20.000` watts got past the check for a thousands point | FRM-5 | an independent check | tests/farm/test_import.py |
| A signal that came while a farm's own meter was silent set no hold: 146% of the cap after a lapse | SIG-4 | an independent check | tests/farm/test_signal.py |
| After the fix for a cancelled swing, farms that had lost their readings hid others' late peak as they left | RND-10 | an independent check | tests/limits/test_late_peaks.py |
| After the fix for a late control system, each late reading took a second, so one with a backlog never caught up | SIG-5 | an independent check | tests/hostile/test_a_replicas_wrong_clock.py |
| A hold that was set in a turn with a trouble outlasted a level of 1, and did not hold under a slow clock | SIG-4 | an independent check | tests/farm/test_signal.py |
| Replacing every replica within one round, by the guide, took farms back to version 0 | P1, P4, REP-1 | an independent check | tests/coordinator/test_stored_versions.py |
| Behind a gateway that froze every figure, an idle battery then charged blind (210 kW on a connection of 140), or spent its backup | FRM-4, P8 | an independent check | tests/farm/test_doubts.py |
| `verify` called P8 or P7 broken where a full disk had left a hole in the history | MON-6 | an independent check | tests/verify/test_records.py |
| An earlier `go-back` still published its version in a pause | ORD-1 | an independent check | tests/coordinator/test_stored_versions.py |
| A revoked or removed farm was dropped, but went on for up to two rounds before it fell back | ENR-3 | an independent check | tests/enrolment/test_joining.py |
| Two caps that were alike had one id, and cancelling one lifted both | ORD-4 | an independent check | tests/hostile/test_odd_requests.py |
| `status` and the page called a round unsigned whose fate had been lost with the store | RND-3 | an independent check | tests/coordinator/test_monitor.py |
| With a heartbeat of over 1 s, a replica with a fast clock took fresh readings for late | MON-2 | an independent check | tests/hostile/test_a_replicas_wrong_clock.py |
| A farm that woke from a pause kept a dead MQTT connection for seconds, with a traceback, and its battery took no command | none (a slow recovery) | an independent check | tests/drivers/test_mqtt_reset.py |
| A battery that charged by its own programme in shadow mode was reserved for nowhere: 116% of the cap | P3, RND-10 | an independent check | tests/farm/test_records.py |
| A replica whose clock was outvoted stored prices that were old or had a gap, and refused sound ones | OPS-9, OPS-8 | an independent check | tests/hostile/test_a_replicas_wrong_clock.py |
| A change of owner ended the alarm `over_cap` for 30 s, while the draw stayed over the cap | MON-3 | an independent check | tests/coordinator/test_live_draw.py |
| `--sent` lacked messages that had left while the logbook was locked, if the farm was then killed | FRM-6 | an independent check | tests/farm/test_loop.py |
| `meter check` passed a stuck meter that reports every 2 to 5 s, and failed a sound one at 5 s | feeder-meter.md | an independent check | tests/meter/test_sources.py |
| Through a replica under two minutes ahead, cancelling one cap dropped another in its last minutes, and a cap from now began late | OPS-9, ORD-4 | an independent check | tests/deployment/test_sudden_caps.py |
| After `farms revoke` on a running simulation, every round waited over a minute for that farm | faults.md | an independent check | tests/verify/test_operated.py |
| After four rotations by its own command, a farm ignored the operator's first for 30 days | enrolment.md | an independent check | tests/enrolment/test_rotation.py |
| A restore deleted later prices that fell in the backup's last UTC day | USR-3 | an independent check | tests/store/test_restored_prices.py |
| The runbook's recovery, followed at once by its last replacement, made farms throw away the last version | BAK-5, P1 | an independent check | tests/coordinator/test_stored_versions.py |
| After the store lost changes, a farm on an old disk got back a share that it had given away: 1,260 kW of 1,200 | BAK-6 | an independent check | tests/enrolment/test_greeting.py |
| After a crash or a power cut, a battery near its backup was idle for five minutes, and its farm passed its share | FRM-1 | an independent check | tests/farm/test_doubts.py |
| A stop while the controller was starting saved a lost count of the discharge as none | P8 | an independent check | tests/farm/test_doubts.py |
| A farm that had lost its disk, and reached no owner, went by a share that it had given away: 260 kW of 180 | ENR-1 | an independent check | tests/enrolment/test_greeting.py |
| A farm that joined again with its old `data/` charged under an outcome that was checked without it: 152% of the cap. Under a new name it refused every listing | P3, RND-10, ORD-6 | an independent check | tests/enrolment/test_greeting.py |
| In `simulate`, a farm with an empty disk kept its meter readings | faults.md | an independent check | tests/verify/test_records.py |
| After the fix for a lost version, a feeder that a thief had made up refused every later replacement | REP-1 | an independent check | tests/coordinator/test_stored_versions.py |
| A farm that had refused a check charged again after a restart, with a clean status | farm.md | an independent check | tests/farm/test_doubts.py |
| The design event on a weekly peak, or on a rise, at farms with batteries: 109% of the cap | RND-10 | an independent check | tests/limits/test_unseen_loads.py |
| The design event moved a short routine at farms with batteries by less than its whole shift: 106% of the cap | RND-10 | an independent check | tests/limits/test_short_routines.py |
| A rise that a round had seen was not reserved for if farms took it for spikes: 123% of the cap | RND-10 | random nights in a model | tests/limits/test_unseen_loads.py |
| After that fix, a spike on an earlier day cancelled a rise that a round had seen: 108% of the cap | RND-10 | an independent check | tests/limits/test_unseen_loads.py |
| Gaps in earlier days' readings were filled with today's, which cancelled a rise that a round had seen: 112% of the cap | RND-10 | an independent check | tests/limits/test_unseen_loads.py |
| A false mean demand cancelled the spikes of farms that left: 112% of the cap | RND-10 | an independent check | tests/limits/test_swing.py |
| Spikes that others like them had hidden were lost when one of their group came back: 114% of the cap | RND-10 | an independent check | tests/limits/test_farms_that_come_and_go.py |
| With only its inverter's figures frozen, a battery spent its backup | P8 | an independent check | tests/farm/test_doubts.py |
| A new owner with no meter readings did not withdraw the last owner's signal | SIG-3 | an independent check | tests/live_loop/test_what_an_owner_inherits.py |
| A jump of every clock, the meters' too, lost a measured breach | MON-3 | an independent check | tests/live_loop/test_what_an_owner_inherits.py |
| A new owner with a slow clock diluted a breach that had just ended | MON-3 | an independent check | tests/live_loop/test_what_an_owner_inherits.py |
| After a recovery that lost a version's votes, its round went from `unsigned` to `published` | RND-3 | an independent check | tests/coordinator/test_stored_versions.py |
| A restore kept an empty cluster's refusal of a round that the backup had as published | P1, RND-3 | an independent check | tests/coordinator/test_stored_versions.py |
| Raising the nominal cap and some shares under a temporary cap let the scaled shares pass it | ENR-1 | an independent check | tests/deployment/test_sudden_caps.py |
| A change of replicas also revoked, unannounced, a machine that had come back after a replacement without a quorum | replicas.md | an independent check | tests/deployment/test_replicas.py |
| `status --feeder` exited with 1 without printing the alarm | MON-1 | an independent check | tests/deployment/test_status_in_an_upgrade.py |
| `resume` for all of over 510 feeders passed the store's limit of operations | operating.md | an independent check | tests/store/test_restore.py |
| A farm that joined in the week after a loss of changes guessed its load by a share of 0: 106% of the cap | P3 | an independent check | tests/enrolment/test_greeting.py |
| Data of release 0.3.0 that was copied into a new join brought back an old share: 960 kW of 900 | ENR-1 | an independent check | tests/enrolment/test_greeting.py |
| After the fix for scaled shares, a mistaken rise of the cap could not be taken back while a farm was away | enrolment.md | an independent check | tests/deployment/test_sudden_caps.py |
| After the fix for a forgotten refusal, a farm that had been corrected still asked for the correction | enrolment.md | an independent check | tests/farm/test_doubts.py |
| After the fix for batteries that report a fault, charging took over 80 s to come back once it was over | batteries must still earn | an outside trial | tests/live_loop/test_farms_that_return.py |
| After the fix for frozen figures, a clean restart in a stall left a battery counted as empty | FRM-1 | an independent check | tests/farm/test_doubts.py |
| After that fix, farms whose faults a restart had ended were not waited for: 122% of the cap in a model | SIG-4 | an independent check | tests/live_loop/test_farms_that_return.py |
| A state of 0.3.0 with no outcome, or in a join that 0.3.0 made, still brought back an old share | ENR-1 | an independent check | tests/enrolment/test_greeting.py |
| A request that timed out let `replicas replace` skip the cluster's check that no version is lost | P1 | an independent check | tests/enrolment/test_worker_addresses.py |
| After a crash behind frozen figures, a battery spent its backup | P8 | an independent check | tests/farm/test_doubts.py |
| After the fix for frozen figures, a battery that had stalled stayed idle, with a clean status | FRM-1 | an independent check | tests/farm/test_doubts.py |
| An imported hourly history was taken for a stuck meter, and cancelled a rise that a round had seen: 110% of the cap | RND-10 | an independent check | tests/farm/test_import.py |
| One impossible figure for a battery's power counted it empty, and it stayed idle | FRM-1 | its author | tests/farm/test_doubts.py |
| When a frozen inverter's power figure came back before its gauge reported, the backup was spent | P8 | an independent check | tests/farm/test_doubts.py |
| `farm import` raised a farm's limit by its whole load, under an outcome that was checked without that history: 109% of the cap | P3, RND-10 | an independent check | tests/farm/test_late_import.py |
| A battery in shadow mode that began a programme which its history lacked was not reserved for: 117% of the cap | RND-10 | an independent check | tests/limits/test_shadow_mode.py |
| In a cluster that had ever been restored, a new feeder ran no round, and so every replacement of a replica was refused | REP-1, USR-4 | an independent check | tests/coordinator/test_feeder_without_farms.py |
| A farm that restarted in a check could give a second, different draw for the same attempt | RND-6 | an independent check | tests/farm/test_late_import.py |
| An idle inverter's standby draw was counted as charge, which spent the backup; or as discharge, which left the battery idle | P8, FRM-1 | an independent check | tests/farm/test_doubts.py |
| A restart with an emptied disk, between a gauge's reports, spent the backup | P8 | an independent check | tests/farm/test_doubts.py |
| Batteries that had stopped unheard of, for a silent meter, failed commands or a lost signal, all took the risen level at once: 125% of the cap in a model | SIG-4 | an independent check | tests/live_loop/test_slow_start.py |
| After a lapse at level 1, farms with light loads charged more than the room that the signal had found | SIG-4 | an independent check | tests/farm/test_signal.py |
| A restart on a full disk released what a lapsed signal had withheld | SIG-4 | an independent check | tests/farm/test_signal.py |
| A forged `held_rise` of 0 outlasted a confirmation, and made every change of the cap fail | P7 | an independent check | tests/enrolment/test_kept_rise.py |
| `status` and the page showed a level of 0.999 as 1.00 | monitoring.md | an independent check | tests/deployment/test_held_status.py |
| After the fix for charging that came back late, slow batteries were counted as back before they could have started: 112% of the cap | SIG-4 | an independent check | tests/live_loop/test_farms_that_return.py |
| `tariff load` crashed on a time that has no date in UTC | clear errors | an independent check | tests/deployment/test_tariff.py |
| A meter crashed on a host name that can't be encoded, and started with a replica's port of 99999 | clear errors | an independent check | tests/meter/test_addresses.py |
| `farm status` ran the name `SiteConfigAck` into its meaning | clear output | an independent check | tests/farm/test_loop.py |
| A round with no sum left out what cut-off farms charge: 115% of a temporary cap with no alarm, and 104% of the usual one | RND-10, MON-1 | an independent check | tests/limits/test_no_sum.py |
| After the fix for gaps, one in the last hour of every earlier day still cancelled a rise if a routine came next: 112% of the cap | RND-10 | an independent check | tests/limits/test_todays_rise.py |
| After the fix for a power figure that thawed first, an impossible one that lasted idled a sound battery for five minutes | FRM-1 | an independent check | tests/farm/test_doubts.py |
| After that fix, a clean restart made a count that awaited the gauge endless, and a sound battery was blamed | FRM-1 | an independent check | tests/farm/test_doubts.py |
| After a crash while only its gauge was frozen, a battery spent its backup | P8 | an independent check | tests/farm/test_doubts.py |
| After the fix for hourly histories, a quarter-hourly one that was stuck for exactly one, two or three hours was believed | sound history | an independent check | tests/farm/test_import.py |
| After the fix for batteries that stop unheard of, they waited although the owner had kept their room | batteries must still earn | an outside trial | tests/live_loop/test_slow_start.py |
| After the fix for a lapse at level 1, a signal that ended as not needed left a hold | savings | an independent check | tests/live_loop/test_lost_at_rest.py |
| The room that a hold leaves at a farm's usual load shrank as its load fell, so batteries stopped storing their sun | savings | an independent check | tests/farm/test_signal.py |
| A round with no sum sized the fallback as if silent farms heard it: 114% of the firm cap | RND-10 | an independent check | tests/limits/test_changed_rosters.py |
| A connection lowered in mid-round clipped load that nothing reserved for: 102% of the cap | P3, RND-10 | an independent check | tests/hostile/test_shares.py |
| The discharge that cancels cut-off farms' charging left out uninstalled sites: 112% of a cut | RND-10 | an independent check | tests/limits/test_cuts_in_a_roll_out.py |
| After that fix, batteries that answer in 6 s kept the draw over the cap for up to 47 s | SIG-4 | an independent check | tests/live_loop/test_slow_start.py |
| A restore went back to a version that had since been given up, and `rounds` and `status` with it | OPS-5, BAK-3 | an independent check | tests/coordinator/test_stored_versions.py |
