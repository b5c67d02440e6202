# The final check, on one machine

Date: 2027-01-04. Area: store. Test: `tests/deployment/test_backup.py`.

An independent check, by someone who wrote none of the system. It listed the promises afresh from the design, the README
and `docs/`. It recorded what farms and operators sent and got back while replicas failed, and held the record to each.
Every run is below, failed ones too. None was repeated with the same seed. The machine was busy, so no time here is a benchmark.

**At 832e7a4 no promise was broken in 466 rounds of 900 farms with 157 faults**, on 3 and 5 replicas, nor in 10,000
schedules. One recovery of seven failed, in a case that the runbook excludes (finding 5). At 7dd7330, `lowmere recover`
had two faults that left the cluster down.

## The tools

| | what | why it is believed |
|---|---|---|
| S | `benchmarks/soak` or `lowmere simulate`, then `lowmere verify` (34 claims) and an outside scorer | read in part; its planted bugs and doctored records were run, and caught |
| O | `benchmarks/operations` (31 claims): the wall clock, operators at work, three replicas, every disk lost, then five | read; its doctored records were run, and caught. A claim with no case fails |
| X | O's recorder and claims, with other faults and 18 more claims. Written for this check, and not kept | it found findings 1 to 3 |
| R | the runbook's recovery with one log left, on an idle cluster. Written for this check, and not kept | it failed at 7dd7330 |
| C | `python -m tests.schedules` | its planted bugs were run, and caught |

X's faults: a replica cut off, mute or deaf while operators and farms still reach it; a long pause; only its etcd paused; its
workers and API killed; a majority killed; a rolling restart with new certificates. Then one replica falls behind under load, all the
others lose their disks, `lowmere recover` is run, and orders follow at once. Every third farm has an ageing certificate, and looks at
it every 30 s instead of every hour.

## The promises

| promise | from | checked by |
|---|---|---|
| P1: a published version survives, and its number means one policy, across restores and recoveries too | design | S, O, X, C |
| P2: an update counts once, in its own round; late ones are dropped | design | S, O, X, C |
| P3: only what passed the check is published; a refusal keeps the version; no breach of the cap | design | S, C; O and X by the reported sum only |
| P4: a farm never goes back, falls back on time, and keeps to its share and ceiling | design | S, C; O and X without batteries |
| P5: only summaries and masked draws leave a farm; one set is unmasked, of 8 or more | design | S, C |
| P6: nothing confirmed is lost; old and empty disks catch up; a minority's failure heals by itself | design | S, O, X, C |
| A confirmed change shows in every later read, and once in `changes`, under its maker's name | operating | O, X |
| Pause, to-share, resume and go-back hold, also just after a restore or a recovery | operating | O, X |
| Rounds use the confirmed caps and tariff; a tariff loads whole or not at all | operating | O, X |
| A removed token stops working; a viewer's changes nothing | operating | O, X |
| A replica without a quorum confirms nothing; commands ask the next; exit 3 says truly that nothing changed | operating | X |
| An invitation works once; replaced and revoked ones don't; a farm has one feeder | enrolment | O, X |
| Revoked, removed and replaced keys are dropped, and hear no later round | enrolment | O, X |
| Shares, listed and in use, never exceed the cap, also after a restore or a recovery | enrolment, backup | O, X |
| Farms renew their certificates by themselves | enrolment | X (300 farms a run) |
| A live restore puts back only caps and tariffs; a whole one brings back the backup; farms return by themselves | backup | O; X for the live one |
| A damaged backup changes nothing; no change is stored in the middle of a restore | backup | X (40 files a run) |
| Replicas can be added, replaced, renewed and restarted in turn while rounds go on | replicas | O, X |
| `recover` is refused with a quorum, and otherwise goes on from the log that is left | runbook | X, R |
| Without a quorum `/readyz` fails, `/healthz` doesn't, and `status` exits with 3 | monitoring | X |

## The runs

For O and X, rounds are those whose outcome a farm heard, and faults are those of replicas. Farms were also restarted and cut off throughout.

| commit | tool, seed | farms | replicas | rounds | faults | result |
|---|---|---|---|---|---|---|
| 832e7a4 | S 71 | 900 | 3 | 56 | 54 | all kept; 2 rounds lost with every replica down; scorer: see below |
| | S 72 | 900 | 5 | 56 | 54 | all kept; none lost; scorer: see below |
| | S 76, the README's faults, with liars | 900 | 3 | 48 | 4 | all kept; none lost; the scorer found nothing |
| | O 73 | 900 | 3, 5 | 93 | 17 | 31 claims held, in 6,792 calls |
| | X 74 | 900 | 5 | 114 | 14 | 49 claims held, in 6,464 calls |
| | X 75 | 900 | 3 | 99 | 14 | 49 claims held, in 6,174 calls |
| | R, 7 times | | 3, 5 | | | 6 had a quorum in 10 to 41 s, and kept the last write; **1 failed** (finding 5) |
| | C from 720,000: 10,000 | 9 to 12 | | 62,353 | 25,775 takeovers | none failed |
| d9a674b, with a trial of the fix for finding 3 | X 66 | 900 | 3 | 79 | 10 | 49 claims held |
| | R, 4 times | | 3, 5 | | | all recovered |
| 7dd7330 | S 61 | 900 | 3 | 56 | 57 | all kept; 1 round lost with every replica down; scorer: see below |
| | S 62 | 900 | 5 | 56 | 52 | all kept; 3 rounds lost likewise; scorer: see below |
| | O 63 | 900 | 3, 5 | 86 | 17 | 31 claims held, in 6,526 calls |
| | X 64 | 60 | 3 | 26 | 7 | **stopped**: X took the API to be up once `replicas list` had passed (finding 1) |
| | X 65 | 60 | 3 | 101 | 17 | **failed** in the recovery (findings 2 and 3), which was finished by hand |
| | R, 5 times | | 3, 5 | | | **4 hung** (finding 3) |
| | C from 610,000: 2,000 | 9 to 12 | | 12,461 | 5,116 takeovers | none failed |

No S run had a breach. **The outside scorer exited with 1 on all four soak runs**, saying that a farm ran an older version. Each of those
5,108 dispatches was in fallback, in a round in which farms had been given an old disk and no link. That is the edge of P4 that
[guarantees](../../docs/guarantees.md#the-edges) names. On seed 72 it also said that a farm saved an older version: 13 farms had a corrupt
disk and then an old one, and the simulator files what a farm finds at boot as saved. They too stayed in fallback until they heard the present version.

X 64 and 65 also saw `/healthz` fail on a cut-off replica. The check was wrong: its proxy also cut the replica off from its own
supervisor. Later runs ask `/healthz` of a replica whose peers are dead. Those two runs lost three 3 s rounds to failovers; the runs with 5 s
rounds lost none while a majority ran.

## Findings

1. `replicas list --wait` passed while it printed "catching up" for a replica that had just begun to vote. Fixed in 7584589.
2. `lowmere recover` died half way when a starting etcd listed its members as `null`. Fixed in 7584589.
3. **`lowmere recover` reported success and then hung, if two empty replicas were running**, as they must be on five replicas with one log left.
   Each one's etcd waited for the other's version, with no timeout. The tests had only one empty replica. Fixed in 832e7a4. The check
   proposed that fix, so it is not independent of it.
4. By reading: 7584589 refused changes during a restore, and could say that a renewal was recorded when it was not. Fixed in 832e7a4.
5. [Since fixed](../decisions/damaged-disks.md#recovery-with-frozen-replicas). On five replicas whose two lost ones are frozen instead of off, `recover` ends after 71 s with a traceback and no quorum. Each empty member
   waits 10 s a time for each frozen one, and the 60 s halt runs out. The runbook says that they must be off. When they dropped packets, as a
   machine that is off does, it took 40 s.
6. Once, uvloop logged a traceback in a farm process for a connection that had closed (O 73). No claim failed.

The change to how `lowmere verify` judges an operated run (d9a674b) was read, and its tests run. It is stricter than before.

## Not checked here

| | covered by |
|---|---|
| Power loss, real networks, wrong clocks, slow and full disks | [separate machines](separate-machines.md); `tests/coordinator`, `tests/store/test_full_disk.py` |
| An interrupted or forced restore; another cluster's backup | `tests/store/test_restore*.py` (run at 832e7a4); `tests/deployment/test_backup.py` |
| An interrupted join; expired invitations; the 25 hours for which a share is held | `tests/enrolment` (run at 832e7a4) |
| Growing from one replica; replacing without a quorum | `tests/store/test_lineup.py`, `tests/deployment/test_replicas.py` |
| The live loop, drivers, importing, `farm status` | `tests/farm`, `tests/drivers`; no real hardware |
| What sums give away; hostile clients | `tests/secagg`, `tests/hostile` |
| The page, metrics, alerts, systemd units, the deployment guide | `tests/page`, `tests/deployment` |
| Many busy feeders; the saving and the speed | [scale](scale.md), [the merge](../../docs/merge.md), [performance](../../docs/performance.md) |
| Hour-long rounds; an upgrade between two releases; replicas whose certificates have all expired | nothing that this check found |
