# Checks of the promises, up to 0.4.1

Date: 2027-01-08. Area: store.

These results stood in docs/guarantees.md and docs/promises.md. They are of the design before the closed loop, and say
nothing of the live sum or of grants.

## The last check of 0.4.1

**The commit last checked is 902aeda.** [An independent check](../fixes/store/check-after-the-fixes.md#the-ninth-check) held real replicas, and 12 or 300 farms, each a process on one machine, to
[the 77 promises](../../docs/promises.md), over 360 rounds with 100 faults. Those were kills, pauses, cuts, old, empty, slow, full and damaged disks, wrong clocks, floods, a theft and restores.

| result | promises |
|---|---|
| held | P1 to P8, USR-1 to 4, RND-1 to 8, RND-10, OPS-1 to 9, ORD-2, ORD-5, ORD-6, ENR-1, ENR-3, ENR-6, REP-2, REP-6, BAK-2, BAK-4, FRM-1 to 3, FRM-5, FRM-6, SIG-1, SIG-3 to 5, MON-1 to 3, SEC-1, SEC-2 |
| held, on a shallow check | RND-9, ORD-1, ORD-3, ORD-4, ENR-2, ENR-4, ENR-5, REP-3 to 5, REP-7, BAK-1, BAK-3, SIG-2, MON-4 and MON-5 (under 20 observations each); FRM-4, FRM-7, MON-6 and SEC-3 (narrow scenarios) |
| broken | none |
| not exercised | REP-1, BAK-5 and BAK-6. They held in the check before, at 3f4d146 |

"Held" is said of those runs alone. They did not try the open bugs, which **still break P3, P5, P6, P8, SIG-4, ENR-1, USR-4 and others** in the cases that [known issues](../../docs/known-issues.md) lists.
One change to the source came after it: [a fix to the cap check was undone](../fixes/farm/lost-readings-and-no-update.md).
Eight checks before it had about 4,300 rounds with over 1,200 faults. They are in the same entry.

Earlier, at 832e7a4, before the live signal (P8), the proved sum and replicas' own keys (P7), two independent checks listed the promises afresh,
recorded what farms and operators sent and got back at 900 farms while replicas failed, and held the record to each.

| | rounds | faults | result |
|---|---|---|---|
| [one machine](final-check.md), 3 and 5 replicas: kills, pauses, cuts, old and empty disks, restores | 466 | 157 | no promise broken; 2 rounds lost, with every replica down |
| [seven separate machines](final-check-on-separate-machines.md): power loss, partitions, wrong clocks | 251 | 43 | no promise broken; 1,861 confirmed changes of logins and 53 orders all survived |
| 10,000 seeded schedules of the machines | 62,353 | 25,775 takeovers | none failed |
| `lowmere recover` from one log | | 7 | 6 worked; **1 failed**, with two replicas frozen; [since fixed](../decisions/damaged-disks.md#recovery-with-frozen-replicas) |

Two alarms were raised, and traced:

- `lowmere verify` exited with 1 on one run on separate machines. A `go-back` went through a replica whose clock was ten
  minutes slow, so the check filed it under the wrong round. The version had the parameters that were ordered. It has since been fixed.
- An outside scorer said that "a farm ran an older version" in the runs that give farms an old disk and no link. All were
  in fallback. Such a farm now runs no version: see [the journal](../fixes/clocks/boot-and-future-rounds.md).

The same checks first ran on 7dd7330, and found a lost import and two faults in `recover`. [Bugs found](../../docs/bugs.md) lists all.

## An independent check of the live loop

[It](check-of-the-live-loop.md) ran on one machine, and held each run's record to all the claims above.

| | commit | rounds | faults | result |
|---|---|---|---|---|
| 120 spiky farms, 3 replicas, random faults | 7966e2b | 48 | 52 | no promise broken, no breach; 2 rounds lost, with every replica down |
| nine farm programs and a meter on the wall clock: kills, pauses, orders, a sudden cap, a revoked meter | 7966e2b | 39 | 7 | firm within 30 s; up to 104% of the cap for 5 s after a takeover |
| 60 farms' links, with up to 0.5 s of delay and 15% loss each way | 7966e2b | 1 | 1 | no signal was used after its 25 s |
| meters whose failure something else hides | 7966e2b | | | **three ways to a breach**, since fixed; [others can't be caught](../../docs/live-loop.md) |
| after the fixes: 60 spiky farms on 5 replicas, and 200 farms on 3 | 3ff97e5 | 88 | 49 | no promise broken, no breach; 1 round lost, with every replica down |

## An independent check of hostile farms and stolen keys

[It](check-of-hostile-farms-and-keys.md) found **a fork by one replica's keys, and that a revoked one's could end any worker**. After the fixes (aad4a2a), 48 rounds of 40 farms with 15 faults broke no promise.

## Earlier checks

| | evidence | commit | rounds | faults | result |
|---|---|---|---|---|---|
| A | [random faults](random-faults.md), 900 farms, 3 and 5 replicas: `benchmarks/soak` | 6c38c6d | 2,256 | 2,113 | no promise broken; rounds lost only with every replica down |
| | the same seeds again | 8d47933 | 2,128 | 1,995 | the same |
| B | [seven separate machines](separate-machines.md), 900 farms: power loss, partitions, slow and full disks, wrong clocks | 82c8dc4 to 2b12543 | 225 | each kind at least once | no promise broken; 215 rounds published |
| C | [10,000 seeded schedules](../decisions/schedules.md) of the machines: `python -m tests.schedules` | 5666018 | 62,460 | 26,759 takeovers | none failed; 21 planted bugs caught |
| | A again after the speed work, two seeds; and C again | 8f2065c | 112 | 96 | no promise broken; no schedule failed |
| | A again, one seed | b1da679 | 56 | 51 | no promise broken |
| | A again, shorter, after the last fix | b31e745 | 22 | 17 | no promise broken |
| | [hostile clients](../fixes/cap-check/hostile-clients.md): `benchmarks/fuzz` | as journalled in 8a8a8bc | | 1,098,650 inputs | no crash, and no changed result |
| | [a year of rounds](long-life.md) on a small fleet | a4a58f7 | 8,760 | | every version's digest kept; etcd's file level at 48 MiB |

## Exceptions that the documents made at 2ad6c1b

| promise | what is carved out | where |
|---|---|---|
| P1, P7 | Two replicas' keys, a revoked one's among them, or an altered etcd can fork a version. One stolen key can get an unchecked outcome signed until it is revoked. | security.md, known-issues.md |
| P1, RND-3 | `rounds` and `why` may call a round published that no majority signed. That version is never sent, and the next round starts from the last signed one. | known-issues.md, protocol.md |
| P3, RND-10 | P3 is about the check; the real draw rests on margins. Breaches are listed for shocks, small feeders, one large liar and meters that fail alike. Load beyond a listing is reserved for, not summed. Rounding falls short with a chance under 2e-8 a value. | guarantees.md, known-issues.md |
| P4 | Fallback starts 3.5 rounds after the start of the last round heard. A farm that has lost its disk runs no version, rather than knowing its last. A version from the future holds the feeder until its date. | protocol.md, guarantees.md |
| P5 | Sums over weeks show the usual day of a large farm. Cheating replicas read a weekly mean. A meter less the sum shows a missing farm. Six rounded peaks go in the clear. | security.md |
| P6, USR-3 | If every disk is lost, so are changes since the backup; `recover` loses what only lost replicas held. A power cut loses three minutes of a farm's readings and notes. Two things in etcd's database have no checksum. | backup.md, farm.md, guarantees.md |
| P6, USR-2 | One replica alone can't tell that it was rolled back, nor can a copy from before the cluster grew from one. | guarantees.md |
| USR-1, OPS-5 | `status` is up to a second old, and can show the version before at a second replica. Counts of farms are up to 12 s old. | known-issues.md, monitoring.md, the API's description |
| USR-2, OPS-6 | Without a quorum, a replica lets in readers by the last list of tokens that it saw. | operating.md |
| USR-4, REP-5 | With no quorum and a silent replica, or a voter's disk lost during another's rejoin, the cluster may wait. Rounds stop if two survivors' clocks differ by two minutes, or after growth from one replica until a version is published. | guarantees.md, known-issues.md |
| P7 | Lies within a farm's connection are never named. One farm's false peaks can refuse every round until it is overruled. Two keepers of a group, or several farms together, are out of scope. | security.md, known-issues.md |
| P8, FRM-2, SIG-1 | A late meter or slow battery is over the connection until it shows. A jump in the last minute can pass the ceiling. A device that gets commands late acts longer. | known-issues.md, farm.md |
| REP-3 | Browsers and control systems trust a revoked replica's API certificate until it expires. A farm that reaches no current replica doesn't hear of the revocation. | security.md |
| SIG-3, SIG-4 | A meter that is trusted alone, two that fail alike, a gateway that hides its delay, and batteries that all start at once. | live-loop.md, known-issues.md |
| SEC-3 | A flood from many addresses, or by a revoked replica's folder. | security.md |
| ORD-2, ORD-4 | A farm that is cut off can't be told. A cut below the firm cap is kept only by the farms that hear it. | operating.md, fallback.md |
