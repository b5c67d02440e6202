# Fixes: store

Newest first. `scripts/journal.py index` writes this list.

- 2027-01-10: [A new machine wrote its outside copy on a bare mount point](a-bare-mount-point-on-a-new-machine.md)
- 2027-01-10: [A missing outside copy passed for a new one, or was skipped](a-copy-that-must-exist.md)
- 2027-01-10: [A flipped bit made a lone replica delete the wrong record](a-deletion-of-the-wrong-key.md)
- 2027-01-10: [A full store could not move its history out](a-full-store-kept-its-history.md)
- 2027-01-10: [A replica whose API hung was called sound](a-hung-api-was-called-sound.md)
- 2027-01-10: [A rollback or a restart undid a logout, and a restore logged nobody out](a-logout-that-was-undone.md)
- 2027-01-10: [A lone replica answered from older files that were put under its etcd](a-lone-etcd-back-on-older-files.md)
- 2027-01-10: [A day that had moved to a file was written again, with less](a-moved-day-was-written-again.md)
- 2027-01-10: [A farm's name was lost if its bad message came while an outcome was stored](a-name-during-an-outcome.md)
- 2027-01-10: [A new field of the roster changed every fleet's digest](a-new-field-changed-a-fleets-digest.md)
- 2027-01-10: [A replaced share had no history for an hour](a-new-share-without-history.md)
- 2027-01-10: [Last month's proof followed today's roster](a-past-proof-followed-the-roster.md)
- 2027-01-10: [A refused round was then listed as waiting](a-refusal-that-became-waiting.md)
- 2027-01-10: [A restore turned a proved breach into "possibly"](a-restore-hid-a-breach.md)
- 2027-01-10: [A key rotation was confirmed while a lone replica's copy failed](a-rotation-that-no-copy-held.md)
- 2027-01-10: [A silent replica raised no alarm of its own while the store was being compared or restored](a-silent-replica-during-a-restore.md)
- 2027-01-10: [A slow share kept replicas from starting, and a hung one gave no reason](a-slow-share-at-a-start.md)
- 2027-01-10: [A briefly slow store herded every feeder onto one worker](a-slow-store-herded-feeders.md)
- 2027-01-10: [In an upgrade, a default copy counted as a named one](a-spare-that-counted-as-named.md)
- 2027-01-10: [A cancelled watch, a request far too large, and files of any size](a-watch-that-etcd-cancelled.md)
- 2027-01-10: [A withdrawn version looked like a rollback](a-withdrawn-version-looked-like-a-rollback.md)
- 2027-01-10: [An upgrade that stopped rounds, and failed the other replicas' readiness](an-upgrade-that-stopped-rounds.md)
- 2027-01-10: [`apply` exited with 2 after it had lowered a share](apply-refused-after-a-change.md)
- 2027-01-10: [Only the last 100,000 changes could be read](changes-in-pages.md)
- 2027-01-10: [A small feeder refused its round if a relay failed just before the deadline](farms-that-had-just-left-were-not-awaited.md)
- 2027-01-10: [`go-back` named the next version, though another was stored](go-back-behind-a-stored-version.md)
- 2027-01-10: [`caps load` stored part of a file, and said that nothing was changed](half-a-file-of-caps.md)
- 2027-01-10: [History and the appended copy, under faults](history-under-faults.md)
- 2027-01-10: [`restore` and `apply` deleted later holidays in silence](holidays-deleted-in-silence.md)
- 2027-01-10: [A held-up change undid a later one that had nothing to write](late-change-after-a-no-op.md)
- 2027-01-10: [The store waited for a person if the other logs ended before the best one's snapshot](logs-that-end-before-a-snapshot.md)
- 2027-01-10: [Over 64 threads on one client had changes cut off](many-threads-on-one-client.md)
- 2027-01-10: [A farm that was moved to a new feeder was unknown for a moment](moved-farm-unknown.md)
- 2027-01-10: [One flipped bit in a saved member list kept the cluster from starting](one-bit-in-the-member-list.md)
- 2027-01-10: [One lost share of three stopped commands](one-lost-share-blocked-commands.md)
- 2027-01-10: [One old or broken replica failed every command](one-old-replica-blocked-commands.md)
- 2027-01-10: [Outcomes waited 20 s for a copy that was fetching history](outcomes-that-waited-for-history.md)
- 2027-01-10: [Reads failed, or showed a cap of 0, while a feeder was removed](reads-beside-a-removal.md)
- 2027-01-10: [An outage lost rows of the proof](rows-that-an-outage-lost.md)
- 2027-01-10: [Shedding could shed nothing](shedding-that-shed-nothing.md)
- 2027-01-10: [The last quarter-hour before an outage or a removal was missing from the proof](the-last-quarter-hour-of-a-proof.md)
- 2027-01-10: [A change that was too large for the store was called an outage](too-large-is-no-outage.md)
- 2027-01-09: [The daily backup replaced the only one that held the lost changes](a-backup-over-a-fuller-one.md)
- 2027-01-09: [A temporary cap was lifted between the replicas' upgrade and the farms'](a-cap-that-an-upgrade-lifted.md)
- 2027-01-09: [A cold start fills a narrow link, and it stays full](a-cold-start-on-a-narrow-link.md)
- 2027-01-09: [A copy that alone held some rounds was overwritten](a-copy-that-alone-held-rounds.md)
- 2027-01-09: [At many feeders, changes were confirmed before the copies held them](a-copy-that-read-the-whole-store.md)
- 2027-01-09: [A crash while catching up left the old state in service](a-crash-while-catching-up.md)
- 2027-01-09: [Farms whose lines were cut were not called silent](a-cut-line-closes-no-socket.md)
- 2027-01-09: [`simulate` lost what a cut-off owner had done](a-cut-off-owner-was-not-waited-for.md)
- 2027-01-09: [A lone replica's first image took an unmounted share for a new one](a-first-image-and-a-bare-mount-point.md)
- 2027-01-09: [A folder from before `outside_copy` was set answered from its old state](a-folder-from-before-its-copy-moved.md)
- 2027-01-09: [A forced restore kept a cap that the backup had cancelled](a-forced-restore-kept-a-cancelled-cap.md)
- 2027-01-09: [A new replica went on with an old copy of its disk](a-founder-that-voted-on-an-unknown-log.md)
- 2027-01-09: [A replica with a full disk was called ready](a-full-disk-called-ready.md)
- 2027-01-09: [A lone replica on its first image ignored its outside copy](a-gate-before-serving.md)
- 2027-01-09: [One share that hung kept every restarted replica waiting](a-hung-share-at-the-gate.md)
- 2027-01-09: [A write that waited in a paused leader set the status back](a-late-write-set-the-status-back.md)
- 2027-01-09: [With default settings, a lone replica answered from an old disk](a-lone-replica-with-no-witness.md)
- 2027-01-09: [A replica that lost its log while another was leaving stayed out](a-lost-log-while-another-left.md)
- 2027-01-09: [An interrupted move left the old address in `operator.toml`](a-move-that-was-cut-short.md)
- 2027-01-09: [A failover dropped the farms that were named for a bad message](a-named-farm-and-a-failover.md)
- 2027-01-09: [With outside copies, `replicas replace` failed half-way](a-replacement-that-failed-half-way.md)
- 2027-01-09: [A replica that could not reach the quorum held the others at the gate](a-replica-that-never-compared.md)
- 2027-01-09: [An old disk passed the gate if a restore had once run on it](a-restore-on-a-disk-that-was-given-up.md)
- 2027-01-09: [A restore that lost nothing dropped the open round](a-restore-that-dropped-the-round.md)
- 2027-01-09: [A rollback undid a confirmed restore](a-restore-that-was-rolled-back.md)
- 2027-01-09: [A late request undid a change that was made after a restore](a-revision-from-a-lost-store.md)
- 2027-01-09: [A share that hung after its first byte kept replicas at the gate](a-share-that-hung-in-mid-read.md)
- 2027-01-09: [A stale copy brought back a round that had been withdrawn](a-stale-copy-and-a-withdrawn-round.md)
- 2027-01-09: [After a recovery, the survivor served the old store](a-survivor-past-the-gate.md)
- 2027-01-09: [A theft that was found after the replica's removal started no review](a-theft-found-after-the-removal.md)
- 2027-01-09: [A forced restore undid a theft's review](a-thiefs-backup-restored.md)
- 2027-01-09: [Replicas that were rolled back forgot the outcome that they had just sent](a-version-ahead-of-its-copy.md)
- 2027-01-09: [A restore left a wrong price in place](a-wrong-price-after-a-restore.md)
- 2027-01-09: [A farm that lost its data folder never found replicas that had all moved](addresses-lost-with-the-data-folder.md)
- 2027-01-09: [An absence was forgotten in a restore](an-absence-across-a-restore.md)
- 2027-01-09: [An interrupted `replicas add` could not be finished](an-add-that-was-cut-short.md)
- 2027-01-09: [What an idle hour costs, and what meeting its target would take](an-idle-hour.md)
- 2027-01-09: [In mid-upgrade, `status` failed on the replica that was left](an-old-replica-that-answered-first.md)
- 2027-01-09: [Changes were confirmed while outside copies lagged](copies-that-lagged.md)
- 2027-01-09: [Sound copies were set aside as if the store had lost something](evidence-that-expired-in-mid-read.md)
- 2027-01-09: [Logins at replicas of one host overwrote each other, and the page left a live replica](logins-that-overwrote-each-other.md)
- 2027-01-09: [A farm that restarts before it hears of a recovery has no share for a week (open)](no-share-after-a-recovery.md)
- 2027-01-09: [A change of replicas closed the way back to 0.4.1](no-way-back-after-a-replacement.md)
- 2027-01-09: [With many feeders, `status` said that rounds had stopped](owners-that-crowded-out-the-signer.md)
- 2027-01-09: [Replacing replicas with fewer workers stranded farms](ports-of-former-workers.md)
- 2027-01-09: [`replicas list --wait` passed before a removal had ended](ready-before-a-removal-ended.md)
- 2027-01-09: [A restore brought back the cap of a removed branch](the-cap-of-a-removed-branch.md)
- 2027-01-09: [The store waited for a person if the longest log could not lead](the-longest-log-on-a-failing-etcd.md)
- 2027-01-09: [With default settings, three replicas that were all rolled back answered from the old state](three-folders-rolled-back-together.md)
- 2027-01-09: [Two commands in the co-op's folder undid each other](two-commands-in-the-coops-folder.md)
- 2027-01-09: [`status` called restored farms never heard, and a removal could not be run again](two-slips-after-a-restore-and-a-removal.md)
- 2027-01-09: [What stays open in the store and its replicas](what-stays-open-in-the-store.md)
- 2027-01-09: [The manual said that rounds go on four minutes after a restore](when-rounds-go-on-after-a-restore.md)
- 2027-01-08: [The operator's waits, and standing still](waits-and-standing-still.md)
- 2027-01-06: [Among four replicas, one that dies in its rejoin holds up another's restart](a-dead-rejoin-among-four.md)
- 2027-01-06: [A feeder that was added after a restore held up every replacement of a replica](a-feeder-added-after-a-restore.md)
- 2027-01-06: [A forged rise of a held share outlasted a confirmation](a-forged-rise.md)
- 2027-01-06: [A farm that joined after a loss of changes guessed its load by a share of 0](a-guess-by-a-withheld-share.md)
- 2027-01-06: [One slow disk, at etcd's leader, stopped all versions](a-leader-with-a-slow-disk.md)
- 2027-01-06: [An empty cluster's refusal hid the backup's published round](a-refusal-that-hid-a-version.md)
- 2027-01-06: [After a restore, replacing a replica took every farm's share for a week](a-replacement-after-a-restore.md)
- 2027-01-06: [One unanswered request let a replacement go unchecked](a-replacement-that-went-unchecked.md)
- 2027-01-06: [The runbook's recovery made farms throw away the last version](a-replacement-too-soon-after-a-recovery.md)
- 2027-01-06: [A restore blamed the clock before the workers had started](a-restore-before-the-workers.md)
- 2027-01-06: [A restore went back to a version that had been given up](a-restore-that-went-back.md)
- 2027-01-06: [A farm's old disk brought back a share that it had given away](a-share-from-an-old-disk.md)
- 2027-01-06: [A share that was given away came back, when the store and the farm both forgot](a-share-that-both-forgot.md)
- 2027-01-06: [A meter took addresses that can never be dialled](addresses-that-can-not-be-dialled.md)
- 2027-01-06: [A later change shut out a running replica without a word](an-old-machine-that-came-back.md)
- 2027-01-06: [An owner that could read nothing kept its feeder](an-owner-with-no-witness.md)
- 2027-01-06: [Caps, through a replica whose clock is a little ahead](caps-through-a-replica-that-is-ahead.md)
- 2027-01-06: [On a busy machine, handshakes never finished](handshakes-that-never-finished.md)
- 2027-01-06: [A slow heartbeat hid the other replicas' clocks from the check of a late reading](late-readings-and-a-slow-heartbeat.md)
- 2027-01-06: [`resume` failed for over 510 feeders at once](orders-to-many-feeders.md)
- 2027-01-06: [Replacing replicas one at a time lost the published version](signatures-that-drained-away.md)
- 2027-01-06: [A recovery called a version unsigned that farms held](votes-that-a-recovery-lost.md)
- 2027-01-06: [Farms were sent to workers that a replacement had lost](workers-that-a-replacement-lost.md)
- 2027-01-05: [A change of replicas, while one is not signing](a-change-of-replicas-with-one-down.md)
- 2027-01-05: [A command gave up after one stall](a-command-outlasts-a-stall.md)
- 2027-01-05: [A damaged voter stopped during an election, and the store needed a recovery](a-damaged-voter-that-stopped-in-an-election.md)
- 2027-01-05: [A digest that claimed a later format stopped every signer](a-digest-in-a-later-format.md)
- 2027-01-05: [A founder could say that a backup was needed](a-founder-that-asked-for-a-backup.md)
- 2027-01-05: [A half-restored store denied what it did not hold yet](a-half-restored-store.md)
- 2027-01-05: [A `resume` that had timed out undid a later `to-share`](a-late-request-undoes-nothing.md)
- 2027-01-05: [A lone replica's backup, restored into a grown cluster](a-lone-backup-in-a-grown-cluster.md)
- 2027-01-05: [A removal that was never committed](a-removal-that-was-never-committed.md)
- 2027-01-05: [A removal that the store refused could take effect](a-removal-that-was-refused.md)
- 2027-01-05: [A restore undid a theft's confirmation](a-restore-after-a-confirmation.md)
- 2027-01-05: [A restore that was run again hid the loss of revocations](a-restore-run-again.md)
- 2027-01-05: [Farms ignored a cap that a restore had put back](a-restored-cap.md)
- 2027-01-05: [A restored round was called unsigned](a-restored-round-called-unsigned.md)
- 2027-01-05: [A damaged member gave an older value before it was found](a-second-voter-for-each-read.md)
- 2027-01-05: [Signing in a process of its own](a-signer-of-its-own.md)
- 2027-01-05: [An empty replica ended a quorum that had come back](a-stale-mark-and-an-empty-disk.md)
- 2027-01-05: [A stored version stands](a-stored-version-stands.md)
- 2027-01-05: [A witness was asked only once while another hung](a-witness-that-was-asked-only-once.md)
- 2027-01-05: [A worker that could not run a feeder kept it](a-worker-that-cannot-run-a-feeder.md)
- 2027-01-05: [A worker compiled in the middle of its first check, and was deposed](a-worker-that-compiled-in-its-first-check.md)
- 2027-01-05: [A replica started under an expired authority](an-expired-authority.md)
- 2027-01-05: [Strangers were told about the replicas during an outage](an-outage-told-to-strangers.md)
- 2027-01-05: [An owner that farms can't reach kept its feeder](an-owner-out-of-reach.md)
- 2027-01-05: [An upgrade looked finished while no farm had been upgraded](an-upgrade-that-looked-finished.md)
- 2027-01-05: [An independent check of the promises, after the fixes](check-after-the-fixes.md)
- 2027-01-05: [Closed connections kept their buffers](closed-connections-kept-their-buffers.md)
- 2027-01-05: [Damage on a running replica](damage-on-a-running-replica.md)
- 2027-01-05: [A replica with a dead disk said that it voted](dead-disk.md)
- 2027-01-05: [All replicas die during a change of replicas](death-during-a-change-of-replicas.md)
- 2027-01-05: [An etcd with a known stale read was accepted](etcd-stale-reads.md)
- 2027-01-05: [Rounds stopped while every disk was slow](every-disk-slow.md)
- 2027-01-05: [Growing from one replica during a pause or refusals](growing-during-refusals.md)
- 2027-01-05: [Growing from one replica](growing-from-one.md)
- 2027-01-05: [Two ways in which a farm could still go back a version](never-an-older-version.md)
- 2027-01-05: [An old machine never found replicas that had moved](old-machine-after-a-move.md)
- 2027-01-05: [Orders while a round is unsigned](orders-while-unsigned.md)
- 2027-01-05: [Ports in the range for outgoing connections](ports-in-the-outgoing-range.md)
- 2027-01-05: [Two reads that were wrong while a change was under way](reads-during-a-move-or-a-restore.md)
- 2027-01-05: [A new replica list restarted etcd unchecked](restart-for-a-new-replica-list.md)
- 2027-01-05: [A restore onto new machines, after a change of replicas](restore-after-a-change-of-replicas.md)
- 2027-01-05: [Cheating replicas read single days from the sum (open)](single-days-and-cheating-replicas.md)
- 2027-01-05: [A store over its quota never took a write again](store-over-its-quota.md)
- 2027-01-05: [The supervisor's port had no limit on connections](the-supervisors-port.md)
- 2027-01-05: [Two rejoins ended each other for ever](two-rejoins.md)
- 2027-01-05: [Two voters that differ, and pass their checks](two-voters-that-differ.md)
- 2027-01-05: [Two writers of the member list](two-writers-of-the-member-list.md)
- 2027-01-05: [One farm could fill a worker's memory](unproven-connections.md)
- 2027-01-05: [`compare` went on after Ctrl-C](workers-that-outlived-compare.md)
- 2027-01-04: [Changing the replicas](changing-replicas.md)
- 2027-01-04: [Monitoring](monitoring.md)
- 2027-01-04: [The operator's orders](orders.md)
- 2027-01-04: [The ordinary round](ordinary-round.md)
- 2027-01-04: [Showing the real draw](showing-the-real-draw.md)
- 2027-01-04: [Reading the finished system](simplifying.md)
