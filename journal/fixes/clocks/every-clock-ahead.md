# Every clock ahead

Date: 2027-01-05. Area: clocks. Test: `tests/farm/test_vouching.py`.

**How it showed.** All the replicas' and farms' clocks were a month ahead for under 30 s, with rounds of 3 s. Version 864009 was published in round 9, and the feeder stopped.
It was already on record when an independent review of 2ad6c1b listed it as a bug.

**Cause.** An owner skips rounds if most farms' clocks agree with its own, and farms gave the time by the same wrong server.

**Fix.** A farm notes when it booted, by its clock, whenever that clock agrees with the owner's and with its round. If the clock has since been set forward by a round or more, the farm tells the owner
the time by its uptime instead. So the owner finds no agreement, and holds the rounds until the clocks are right or the operator confirms them. This holds when the replicas restart too.

Having the owner wait for the operator after any jump that its own monotonic clock shows would miss replicas that restart. It would also need an operator whenever
replicas whose clocks had been slow were set right, or their machines were paused.

**Test.** `tests/farm/test_vouching.py`.

**Cost.** If every clock really was a round or more slow while rounds ran, setting them right takes `lowmere confirm-clock`.

**A restart of the program** made a farm forget that note. It is now kept in `boot.json` in its data folder, with the kernel's boot id, and holds until the machine reboots.
The test of a power cut had restarted only the program, and now changes the boot id too.

## Still open: most farms' machines reboot

**It can't be prevented.** Take two histories. In one, every machine is off for a month. In the other, all reboot at once and a time server tells them that a month has passed. Every disk,
clock and message is the same in both, so the cluster does the same. In the first it must go on by itself (P6), so it publishes in the second too. The two tests of a reboot differ only in what they assert.
Only the operator could tell them apart, and then every long outage would wait for one.

**It can't be undone while a version bears its round's number.** Farms have acknowledged that version, so the next must be higher (P4), and no number may be used again (P1). Its round would then be in the future,
and a replica or farm that took such a round would let one stolen key do the same (P7).

That leaves changing what a number means. The co-op could sign a new timetable, or rounds could go on refusing with a version above their own number. Either changes a rule
that every farm, signer and stored record goes by, and lets the outcome that was signed early be replayed on its date. Neither was built.

## Later: the co-op signs a new timetable

It still can't be prevented, but `lowmere skip-rounds` now undoes it. The replica list gains an earlier epoch, so the present hour has a round number above every one that was used.
One write stores that list, the settings with that epoch, and the marker that a restore leaves, which fences every owner and holds rounds until an unused one.

| option | why not |
|---|---|
| Refuse rounds under a version above their own number | Nothing is ever published, and one stolen key could do the same |
| A new feeder in the same cluster | Every farm must still be visited, to join again |
| Only the new epoch in the list | Farms would drop the early outcome and take version 0, against P4 |
| The new epoch, and no check of earlier rounds' times | Signers can't check a number against its start, so a thief could have a second policy signed for a number beforehand (P7) |
| **Every epoch, with its first round** | chosen |

An outcome of an earlier timetable stays valid, so refused rounds carry its version on. It steers nothing, which ends the replay on its date. A restore puts the list's epoch into an older backup's settings.

**Cost.** Every feeder is in fallback for up to three rounds, since signers refuse the first after one from the future, and reserves for a week as after a restore. The list's format is now 2.

**Tests.** `tests/protocol/test_skipped_rounds.py`, and the whole story on real replicas in `tests/deployment/test_wrong_clock.py`.
