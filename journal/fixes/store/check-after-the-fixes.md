# An independent check of the promises, after the fixes

Date: 2027-01-05. Area: store. Test: `tests/coordinator/test_restored_unsigned_round.py`.

An independent check recorded what farms, meters and operators sent and got back while nodes failed, and held that to [the 77 promises](../../../docs/promises.md).
Every replica and farm was a process of its own, on one overloaded machine. So there were fewer faults than planned, and no timing here means much.

## The runs

**A real co-op**: 12 farms, with operators who write and read through every replica, and two meters.

| commit | seed | replicas | ending | rounds | faults | calls | changes confirmed | result |
|---|---|---|---|---|---|---|---|---|
| c129b38 | 101 | 3 | restore | 105 | 30 | 11,032 | 1,595 | ORD-6 broken |
| c129b38 | 102 | 5 | every disk lost | 118 | 27 | 14,073 | 1,357 | ORD-6 broken |
| c129b38 | 103 | 3 | recover | 134 | 26 | 11,787 | 1,950 | ORD-6 broken |
| c1b59b3 | 104 | 5 | recover | 73 | 25 | 8,056 | 1,061 | all held |
| c1b59b3 | 105 | 3, with add, replace and remove | none | 42 | 17 | 7,069 | 1,221 | all held |

**`lowmere simulate`**, at c1b59b3, with late, duplicate, stale, cut-off, crashed and hostile farms.

| farms | rounds | replica faults | judged by | result |
|---|---|---|---|---|
| 900 | 9 | 6 | a checker that shares no code, over 265,766 messages, with fallback due after two rounds; and `verify` | held |
| 30, metered | 11 | 6 | `verify` | held |

A first run of 900 farms was too slow, and was stopped unjudged after 8 of its 25 rounds. One of those had no sum, since its keepers did not finish.

**Single scenarios**, once each at c129b38, on three replicas and nine farms:

| what | result |
|---|---|
| A replica replaced as stolen, and left running; five changes between printing and confirming | no charging until the confirmation; each stale digest refused |
| A listing above `farm.toml`; 13 bad configs, keys and ports | held |
| Every disk lost after shares had moved, with the farm that gained cut off | no share rose |
| One, two and three replicas' clocks 30 days ahead; one a day behind; a farm's an hour behind | no future version and no lost cap, but wrong reads: see below |
| A full disk; a damaged database; a damaged log | all 62 confirmed changes kept |
| 11,741 connections to every port in 45 s, some with a farm's key | no process ended, and none grew by over 181 MiB; operators, a rebooted farm and rounds went on |
| 13,025 replayed or mutated messages to farms, under the replicas' TLS keys | no farm ended, or took a false outcome |
| Batteries over MQTT in a closed loop; controllers killed, frozen and stopped | batteries stopped within 13 s; silent, fallen-back and faulty farms were named in time |
| A real quarter-hour over the cap, and then a new owner | an alarm after 3 s, never lost |
| That loop, with the owner killed or frozen, meters silent, and the cap cut and restored | the draw passed the cap: see below |

## What was broken

- **ORD-6.** Under a temporary cap, `farm status` gave the scaled share as the listed one. Fixed in cc6327b, and it held at c1b59b3.
- **OPS-1, OPS-5, OPS-9, USR-1, P6 and MON-1.** One replica with a wrong clock answered reads by that clock: no caps in `caps list`, and in `status` the
  usual cap and "Rounds are NOT running". Only changes were refused. Fixed in 895fc0f, and the same case held at 6c2b984.
- **SIG-4**, with 250 kW of load that no round had checked, under a cap of 900 kW. It was still broken at 80c3797. Both cases were fixed later
  ([one](../live-loop/a-signal-that-comes-back.md), [two](../cap-check/an-allowance-that-rises.md)); both held in [the second check](#the-second-check).
  - When silent meters came back, the draw rose from 889 to 903 kW for 5 s. The level restarts from as much as the firm allowance gives, though farms
    are keeping to a lower, lapsed signal. With the controller alone and ideal batteries, that gave 944 kW; and 1,245 kW with 550 kW unchecked.
  - When a round raised the allowance after a cancelled cap, it rose to 954 kW for 5 s. By reading the code, the level is never lowered below the firm one for such a rise.

The draw also reached 1,000 kW for 4 s, as one farm started again. [The second check](#the-second-check) traced it.

## Each promise

| result | promises |
|---|---|
| broken, then fixed; and so, after both checks, were [three more cases](../live-loop/headroom-released-twice.md) and [a late outcome](../live-loop/farms-that-leave-fallback-unasked.md) | SIG-4 |
| broken, then fixed, and its case held | P6, USR-1, OPS-1, OPS-5, OPS-9, ORD-6, MON-1 |
| held | P1 to P5, P7, P8, USR-2 to 4, RND-1 to 10, OPS-2 to 4, OPS-6 to 8, ORD-1 to 5, ENR-1 to 6, REP-1 to 7, BAK-1 to 6, FRM-1 to 3, FRM-7, SIG-1, SIG-2, SIG-5, MON-2 to 5, SEC-3 |
| held, on a shallow check | FRM-4 (a wrong clock only), FRM-5, FRM-6, SIG-3 (one meter reading half, in `simulate`), MON-6 (no false alarm; no breach was planted), SEC-1, SEC-2 |
| not exercised | none |

Not tried: a thief who writes to the store, power cuts, real devices and hour-long rounds. Of the commits after c1b59b3, only the fix for reads was checked.

## The second check

Another independent check came after the last fixes. No promise broke in its runs, but it found five bugs in process.

| commit | seed | replicas | ending | rounds | faults | calls | changes confirmed | result |
|---|---|---|---|---|---|---|---|---|
| 1298428 | 201 | 3 | every disk lost | 92 | 59 | 16,580 | 2,789 | the 55 promises that it exercised held |
| 603dbc0 | 202 | 5 | restore | 84 | 38 | 12,948 | 2,411 | the 54 that it exercised held |

| commit | scenario, run once | result |
|---|---|---|
| 1298428 | The closed loop with 250 kW unchecked: owner killed and frozen, meters silent and back, cap cut and restored, controllers killed, frozen and stopped | Held. At most 881 of 900 kW where it had been 903 and 954. One sample of 1,020 was over the cap, 2 s after the cut. No 1,000 kW, and no outcome was as late |
| 603dbc0 | A listing above `farm.toml`; a replica replaced as stolen, and left running | Held, and a backup from before the confirmation was refused |

In the two runs at 1298428, processes that started after the first three minutes had f9d6707 too. The wait for a breached quarter-hour (MON-3) was left out.
`simulate` and the other single scenarios were not repeated.

It also tried to break the late fixes. Each of these bugs shows every time, and has a test that is expected to fail and a row in [known issues](../../../docs/known-issues.md). No fix was tried.

| promise | how it showed | cause | test |
|---|---|---|---|
| SIG-4 | A late outcome: 1,250 of 900 kW | A quarter into a round with no outcome, farms go to fallback's allowance by themselves. The level rises on the low draw. Only an operator's order counts as a fallback that ends | `tests/live_loop/test_level_meets_more_room.py` |
| SIG-4 | A quarter-hour with a higher allowance: 1,250 kW | Farms take up the new allowance at the edge, and the owner lowers the level only at its next tick | the same |
| SIG-4 | A new owner with two meters, after one with one, while only the firm allowance rises: 1,100 kW | b1573a1 compares the bold rooms, but converts the level by the new firm one | the same |
| P3 | 100 farms are first summed as those with a weekly peak leave: 110% of the cap, at 6e5c046 | f9d6707 allows for farms that come back, but nothing is kept of those that were never summed | `tests/limits/test_newcomers_hide_a_departure.py` |
| RND-3 | A backup's last round, never signed, is called published | It came with 1298428: the test passes without that. It plants the empty store's round, and runs no restore | `tests/coordinator/test_restored_unsigned_round.py` |

The first explains the 1,000 kW above. By that run's record, the frozen farm held round 29 up. The other eight stopped charging 9 s into it, and went from -22 to 68 kW each
as its outcome came. They had been at 55 kW. The record doesn't show whether that was the risen level, or the firm allowance that a rise then always released.

Ten random patterns of absence broke nothing in f9d6707, but that shows little: in nine of them no farm charged.

**Only read**, with nothing found: 4b8eb89, 8b31f3b, a116f53, f9aaeea, 7b557ba, 5a7edfc, c504330 and cfcf371. The two tests that a116f53 turned from `to-share` to `resume`
are as strict: the order is still always overtaken, must change nothing, and is still expected to fail. `to-share` must now succeed there.

## The third check

A third independent check used new seeds, and held P4 to two rounds. It found one bug, which is fixed. The wording of all 77 promises is unchanged.
[Guarantees](../../../docs/guarantees.md#the-last-check) has each promise's result.

**A real co-op**, as above:

| commit | seed | replicas | ending | rounds | faults | calls | changes confirmed | result |
|---|---|---|---|---|---|---|---|---|
| d4126f4 | 301 | 3 | every disk lost | 142 | 39 | 8,559 | 1,106 | held |
| d4126f4 | 302 | 5 | recover | 128 | 30 | 7,853 | 749 | held |
| 2c53ba3 | 303 | 3 | restore | 147 | 33 | 6,881 | 1,276 | held; one false alarm |
| 82cb49b | 304 | 5 | none | 89 | 24 | 3,395 | 642 | held; two false alarms |

Run 303 had faults of its own, while operators wrote and read. A replica's clock was 40 days ahead, 40 s ahead and 10 minutes behind. A disk filled up. 357 bytes changed
in a running etcd's database, and bits in a log and in the small files. A certificate was renewed. In a flood of 4,343 connections, some with a farm's key, no process ended or grew by over 49 MiB.

**`lowmere simulate`**, with late, duplicate, stale, cut-off, crashed and hostile farms:

| commit | farms | replicas | rounds | replica faults | judged by | result |
|---|---|---|---|---|---|---|
| d4126f4 | 60, metered, with one meter reading half | 3 | 12 | 6 | `verify` | held |
| 9e3ad35 | 120 | 3 | 16 | 9 | `verify`, and a checker that shares no code | held |
| 9e3ad35 | 60 on three metered feeders | 5 | 9 | 5 | `verify` | held |
| d3583ab | 100 | 5 | 12 | 8 | both | held |

**Single scenarios**, on three replicas and 12 farms:

| commit | what | result |
|---|---|---|
| 0e4758a | A thief with a replica's keys put a removed login and a higher cap back in the store, and its machine ran on | Once revoked, its keys opened no etcd. No farm charged until the confirmation, a stale digest was refused, and the login was dead afterwards. Charging began again 130 s later, at the next quarter-hour |
| 0e4758a | Farms with a clock 2 hours ahead or 10 minutes behind, a full disk, a damaged logbook or saved state; a kill after an import; a bad row; four bad configs; a listing above `farm.toml` | held |
| 0e4758a | Every port with TLS 1.2, no key and a farm's key; 20 requests with no token, a viewer's and a meter's; a search of the store, a backup and the replicas' disks for keys and tokens | held. The key of the farms' authority is on every replica, as [security](../../../docs/security.md#a-revoked-replica) says, and is not counted among the co-op's own |
| 2c53ba3 | Every disk lost, and the restore killed three times, all before it had founded the store | 503 meanwhile; the fourth put everything back |
| 2c53ba3 | An upgrade from 2ad6c1b, one replica at a time and then the farms | Nothing was lost or misread, but [`status --feeder` exited with 0 too soon](an-upgrade-that-looked-finished.md). The same case held at 82cb49b |
| 82cb49b | An older version, a missed fallback and too high a draw, each planted in a run's history | `verify` exited with 1 for each |

**The machine was overloaded**, with a load of 60 to 120 on 32 cores, so no timing here means much.

- 81 of the co-op's 506 rounds, which last 6 s, were refused because they ran out of time. Each was during a fault or just after one. How many a quiet machine would have saved was not measured.
- The three false alarms said that farms had no outcome for three rounds. All were in a run's first 25 s, before the check had begun to watch the farms. The farms' own lists show that they acknowledged each of those rounds.
- The co-op's judge was also run on the single scenarios, and raised alarms, since they don't tell it of their own changes and faults. Those are judged by their own assertions.

During the restore of run 303, an owner logged once that its clock was "694444 days before the start of round 9999999998". That is the bar that a restore sets. Rounds went on as it ended.

Not tried: 900 farms, batteries in a closed loop, forged messages to farms, power cuts, real devices and hour-long rounds.

## The fourth check

Four independent checks ran side by side at 0b4b854: of the promises, the coordinator, the clients and connectors, and the operator's tools. They found 17 bugs, each of which has its own entry.
Further checks then tried to break the fixes, and found more, several of them caused by a fix. [Bugs](../../../docs/bugs.md) lists those that were fixed, and [known issues](../../../docs/known-issues.md) the rest.

**A real co-op** of 12 farms, with 5,742 confirmed changes in all. The runs marked * also had wrong clocks, a full disk, damaged files and a flood.

| seed | replicas | ending | rounds | faults | result |
|---|---|---|---|---|---|
| 4101 | 3 | restore | 155 | 42 | alarms under overload, and a false one |
| 4102 | 5 | recover | 134 | 32 | alarms under overload |
| 4103* | 3 | every disk lost | 117 | 30 | held |
| 4104 | 5 | restore | 82 | 14 | held; a false alarm |
| 4501* | 3 | recover | 133 | 20 | held; a false alarm |
| 4502* | 5 | every disk lost | 154 | 17 | held |

The alarms under overload were for USR-4, REP-2, ORD-6, ENR-4 and MON-1. Most came in four minutes in which three separate clusters lost their leaders at once, with a load of about 800 on 32 cores.
A few came earlier, and were not traced. Both runs ended well. The later runs kept their disks in memory, so they say nothing of slow disks.

**`lowmere simulate`**: 900 farms in 900 processes for 20 rounds with 16 replica faults, 900 in six for 10 with 8, and 30 metered farms for 6 with 3. All held, but for [a false alarm of `verify`](../tests/a-late-copy-of-a-draw.md).

**A closed loop** of 12 real farms, MQTT batteries and two meters ran 81 rounds of 60 s. With single scenarios, it broke BAK-6, ENR-1, MON-2, FRM-3, FRM-4 and SIG-4.

Not tried: 900 metered farms, forged messages to farms, a thief who writes to the store, power cuts, real devices and rounds of an hour.

## The fifth check

Another independent check repeated the fourth at 5346590, with new seeds. It found no new bug.

| what | replicas | farms | rounds | faults | result |
|---|---|---|---|---|---|
| A real co-op, three runs: ending with every disk lost, a restore and a recovery | 3, 5, 3 | 12 | 188 | 64 | held, over 3,561 confirmed changes |
| `lowmere simulate`, in six processes of farms | 5 | 900 | 6 | 5 | held |
| The closed loop, three runs | 3 | 12 | 24 | 12 | held, at up to 99.5% of the cap; one false alarm, for a traceback that a frozen farm logged |
| Single scenarios, three runs | 3 | 12 | 88 | 9 | BAK-6 and ENR-1 broken by [a farm's old disk](a-share-from-an-old-disk.md) |

The nodes' disks were in memory, so it says nothing of slow or full ones.

## The sixth check

Another independent check, at 240d7a6, exercised every promise over about 620 rounds and 215 faults, on three and five replicas, with 12 farms or 300, each a process. Disks were in memory.
No confirmed change was lost to a node's fault, no version had two digests, and no farm went back.

| broken | by |
|---|---|
| MON-3 | [An overload's alarm, lost in a change of owner](../live-loop/an-overload-and-a-new-owner.md) |
| OPS-7 to 9 | [A tariff that was judged by a wrong clock](../clocks/a-tariff-judged-by-a-wrong-clock.md) |
| OPS-1, OPS-9, ORD-4 | [Caps, through a replica that is a little ahead](caps-through-a-replica-that-is-ahead.md) |
| BAK-6, ENR-1 | [A farm's old disk](a-share-from-an-old-disk.md), which was known |
| SIG-4 | [Batteries whose devices had failed](../live-loop/batteries-that-report-a-fault.md), which was known: 102.6% of the cap for 8 s |

It changed its checker for three false alarms. A second check found one change sound and two acceptable: a full disk's traceback is excused for a whole run, and the watch after a cut starts later.

## The seventh check

Another independent check repeated the sixth at 21b8b32, with new seeds and the same checker: 434 rounds, 182 faults and 4,925 confirmed changes, with each ending on three or five replicas.
It found no broken promise, and all that the sixth had found broken held. [Guarantees](../../../docs/guarantees.md#the-last-check) has each promise's result.

Its one alarm said that an honest farm was named. That farm had been scripted to send false peaks, and its next update was late, so its last accepted report was still the false one. `verify` passed that run.
Disks were in memory and the cores were saturated. It tried no power cut, no upgrade and no feeder of 900.

## The eighth check

Another independent check, at 3f4d146, exercised every promise over about 920 rounds, 300 faults and 5,530 confirmed changes, with 23 new combinations of faults. While only a minority of disks was lost,
no confirmed change was lost, no version had two digests, and no farm went back. Disks were in memory.

| broken | by |
|---|---|
| USR-4, REP-2 | [A slow disk at the store's leader](a-leader-with-a-slow-disk.md) |
| USR-4, REP-4 | [An owner whose reads no other voter confirms](an-owner-with-no-witness.md) |
| SIG-4, RND-10 | [Batteries that were silent for 45 s](../live-loop/a-slow-start.md), which was known: 123% of the cap for 5 s |
| ENR-1, USR-2 to 4, P6 | Five [open bugs](../../../docs/known-issues.md#clocks-and-disks) of clocks and disks, provoked on purpose |

One alarm, on MON-1, was the checker's error: it timed slow requests from their start. A second check agreed.

## The ninth check

Another independent check repeated most of the eighth at 902aeda, with new seeds and the same checker: 360 rounds, 100 faults and 982 confirmed changes. It raised no alarm, and the eighth's two new bugs did not show.
It left out the new combinations and the open bugs, and its seeds drew no recovery. [Guarantees](../../../docs/guarantees.md#the-last-check) has each promise's result.
