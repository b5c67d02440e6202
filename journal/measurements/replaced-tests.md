# Are the tests of the proved sum as strict as those that they replaced?

Date: 2027-01-05. Area: tests. Test: `tests/cluster/test_live_loop.py`.

The range proofs and the replicas' own keys changed or deleted many fault, attack, fuzz and planted-bug tests. An independent check,
which wrote none of them, read every such change in `tests/` and `benchmarks/`. No timing, count of rounds or tries, or seed was changed.

## Weaker, and now restored

The system passed each restored test at the first try.

| the old test checked | its replacement | now |
|---|---|---|
| an implausible sum refuses the round and raises an alarm, and the tighter limit reaches every farm | none through the machines, though two keepers can still cause one | `test_garbage_that_two_keepers_agree_on_…` |
| a keeper's lie of 1 kW, with one fellow silent, doesn't lower the sum | only a lie of 600 kW | `test_a_plausible_lie_…`, in every seating |
| one keeper that says no seed opens, with both fellows silent, costs no farm its next round | only garbage, and only one round | `test_one_keeper_that_accuses_every_farm_…` |
| a keeper's answer of the wrong size is refused | none | `test_misshapen_answers_…` |
| a keeper refuses forged cards, and another feeder's | five of its six cards could not have opened the seed anyway | `test_a_keeper_opens_no_seed_under_a_bad_card_…` |
| ±8 GW is summed exactly | ±3.2 GW of draw, to within 10 MW | exactly again, with 40 farms |
| each fuzzed request to a keeper is worked through to a total | all copies of the farm shared one total, so those after the first were refused; a fuzzed `Query` was never totalled | a fresh keeper for each, and an `Unmask` after each `Query` |
| in the seeded schedules, an outcome that is sent or saved is the stored one, signature and all | only its body | it needs a majority's valid signatures too |

The first, second, fourth, fifth and last were each seen to fail with a bug put in for it. The last one's bug stays in `tests/schedules/planted.py`.

## Looser by design

- A lying keeper is outvoted but no longer named, since a farm can make honest keepers differ. The round must now equal a clean one in every field.
- A sum's upper bound is tight to six steps times the root of the number of farms, and no longer to 1/256 kW a farm, since values are rounded to 512 levels. The schedules
  allow for that margin too. But they and `lowmere verify` recompute each sum from the opened draws, to 0.03 kW or better, which the schedules did not do before.
- A value that is not finite is clipped, where it was refused.
- The schedules let a farm refuse a `Check` whose round or attempt is past. They used to allow any refusal by a keeper, and now allow only those.
- A fuzzed outcome may be taken if only its replica list or its spare signatures were changed. Farms go by their own list.
- A seed gives another schedule than before, since signers now crash too.

Two tests that inject no fault had their fleets changed. A refit doubles the battery, since a larger one now needs the installer.
The test of `go-back` states its farms' connections: with none stated, the margin for rounding closes some slots on its feeder of 12.

## Two cluster tests' terms

- **Crashed farms** may now cost a second check if two are keepers of one group. The test works that out from the seating, and holds every round to an exact count.
- **The congested fleet's connections were raised after it breached the cap** ([the figures](../fixes/tests/checking-the-proved-sum.md#a-roster-that-understates-its-connections-now-causes-breaches)).
  That is a change of workload, and **the replacement is not as strict**: with no meter, the system used to keep the cap for a roster that understates its
  connections, and no longer does. The test of a mixed fleet still fails on the old fleet. The tests of random faults and of killed parts passed on it, one run each,
  and use it again.

At c46def1, three tests in `tests/cluster/test_live_loop.py` failed on both fleets, because no signal was sent in some quarter-hours after the fault:
the killed and paused owner, every replica isolated, and the owner that wakes. The system was at fault: after the jump in load, only the lowest bold
point passed, and it was under the firm allowance. That point is now raised, and the tests pass unchanged.

The planted bug that doesn't wait for an outcome to be stored no longer sent one early, since an outcome now also waits for signatures. We took it for harmless,
and planted one that sends the outcome as soon as it is decided.

## A second independent check, at bd2d1b0

It corrects two statements above.

- **The old planted bug is not harmless.** It no longer sends an outcome early, but the owner counts the votes on the previous digest, and
  gives up a version that is then stored. In 28 of the first 363 schedules the checker found a breach; the first five (seeds 4, 6, 16, 25, 27) were
  "P1: a round's base is not the active version", and pass without the bug. The new bug is caught in 32 schedules of 32, but doesn't test
  the wait for the store. The old one is planted again, under that claim.
- **Five fault cases in `test_live_loop.py` still use the raised connections**, and pass there. On their original fleet, in one run each, two fail.
  With every replica isolated, a later quarter-hour is signalled for 0.04 of its length, where 0.9 is required. With the killed and paused owner, the run is
  3.1% from its study, where 2% is allowed, and the study has such a quarter-hour. Neither breached the cap, or a claim of `lowmere verify`. The cause was not traced.

The original test of a mixed fleet, which has no replica fault, did ask for more than is now promised. One farm draws 145 kW on a listed 52 kW, and P7 bounds
what its word can do by the listing. Its study has 5 breaches, at up to 103.6% of the cap, and none with the connections raised.

`benchmarks/soak --metered --spiky --farms 90 --rounds 20 --seed 1301` had 14 faults, and broke no promise by `lowmere verify` or an outside scorer.
Two rounds were lost, with every replica down. The draw reached only 75% of the cap, and no farm was hostile.

## A planted bug that had no effect

At d5de7e6 the bug that leaves the bold total out of the checked peak was not caught. In all three rounds of that run the firm total was the nearer to the cap
(799.3 against 795.4, 799.7 against 799.1, 799.6 against 799.4 kW), so the peak was right. The same run now keeps the firm total 20 kW clear of the cap,
which breaks no promise, and is also checked with no bug planted.

## Two meters

The rules on falls were deleted ([why](../decisions/two-meters.md)), and with them what these tests asserted. Their faults, moments, loads and seeds
are kept; the second meter has a random stream of its own. The old tests had one meter, so each now runs with a second meter that is
sound, and where farms had to be on firm, also with none. "On firm" now includes a signal that is marked firm only.
**Not asked any more:** that a meter which is trusted alone, or both at once, is caught within 45 s of reading low.

| test | before | now |
|---|---|---|
| `test_bad_meters.py`, a failing meter at 8 moments | on firm in 45 s, no breach | the same with no other meter; no breach, no discharge and an alarm with a sound one; silent and stuck also when trusted alone. Four more faults |
| the alarm, and use once sound | used again after a round | used again in 120 s, with no round |
| failed at a small draw | on firm, no breach | the same with no other meter; no breach and an alarm with one |
| a new owner and a lapsing signal | one guard has no fault | the same readings on two meters |
| `test_hidden_failures.py`, a fall before a takeover, or spread over seconds | on firm, no breach, the meter named | with a sound second: no breach, the meter named. With the second gone: on firm, no breach, and the second is named |
| the lower meter agrees again | it releases bold alone | it releases bold with the other, and only withholds alone |
| a false high meter is revoked | bold after a round | bold within 30 s |
| `test_studies.py`, a cold day | no breach, an alarm, no signal for 12 hours | silent and stuck: the same, on every meter. Half and reversed: on the first meter, no breach and an alarm; the signal goes on |
| `test_live_draw.py`, a halved reading | in doubt, no signal | named as lower, and the higher is shown; firm only once that stops |
| `test_step.py`, the 10 s hold | | deleted with the hold |
| a silent meter in `cluster/test_live_loop.py`, `test_planted_live_bugs.py`, `test_wall_clock.py`; silent and stuck in random faults | the one meter | both, with the same assertions |
| `deployment/test_signal.py` | one meter | the same, with `meters` = 1 |
| `report/test_measured.py` | some cycling, with no fault | a meter now stops in every other round, since without the old rules that day has no cycling |

## A battery that stops by itself

`tests/farm/test_doubts.py::test_a_battery_that_stops_by_itself_raises_no_alarm` stopped a battery at 10% charge for five minutes, under a late figure, and
required no trouble at all. Such a battery must now be reported. The fault, its timing and the check of the setpoint are the same. The only trouble allowed
is `setpoint`, which must be there at the end, so the meter is still never doubted. That a full or empty battery raises nothing is in
`tests/live_loop/test_slow_batteries.py`. This change has not yet been checked independently.

`tests/meter/test_wall_clock.py` again removes its 300 kW at once, as it did before 54369bd.

## The hold after a stolen replica

`test_nothing_that_it_told_a_farm_outlasts_its_revocation` compares a misled farm's limits with an honest one's. After `--stolen` every farm's allowance is now closed,
which would make that comparison weaker. So the test makes it as before, then confirms the caps and rosters, and makes it again. Its faults, timing and fleet are unchanged.

`test_clock_jump.py` and `test_failing_feeder.py` start the signer beside the worker, which no longer runs it. Nothing else in them changed.

## The original congested fleet is back

Every test in `tests/cluster/test_live_loop.py` has its original fleet again, with farms that draw beyond their listed connections. The system
was changed to pass: see [the bold allowance between candidates](../fixes/cap-check/bold-between-candidates.md). `test_a_meter_earns_more…` again asks for all 72 rounds.

- **The planted bug "bold is published without passing"** used to mark every candidate as passed. That no longer changes its run: in both rounds every failing
  candidate is under one that was raised from a passing one. It now adds 3% of the cap to every candidate's spare. Its faults, fleet and claims are the same.
- **`test_reconciliation.py`** calls the comparison in its new form, with the same feeder, gains, limits and seed. Its absent farms are now counted out of 200.
  Where it asked that a low meter is not confirmed, it asks that the meter stays out of use, since confirmation is gone.

## A farm beyond its listing is now named, and the range is narrower

P7 now says that such a farm is named, where these tests required that it was not. Their faults, timing, fleets and seeds are unchanged.

| test | asked | asks now |
|---|---|---|
| `tests/sim/test_spoil.py`: false peaks, and too small a connection | nobody is named | that farm alone is named, in just those rounds |
| `tests/cluster/test_spoil.py`, `false_peaks` | the same | the same |
| `tests/sim/test_spoil.py`: lies within range | the sum moves by `import_kw + export_kw` | by `import_kw` alone |

`lowmere verify` no longer counts that name as an honest farm wrongly named. It has a claim of its own, that the farm's last counted report was beyond its listing.

## A named farm raises an alarm

`tests/hostile/test_shares.py` asks that a cheat leaves the verdict just as its silence would. A named farm must now raise an alarm, which silence doesn't.
So the verdict must end with that alarm, and be the same without it. A farm now proves against its `listed` site, so that is what the test of a larger
connection alters. Faults and fleets are unchanged.

## The independent check of all the above, from "Two meters" on

It found no seed changed and no fleet made easier. It found these weaker or unlisted:

| finding | what we did |
|---|---|
| For a meter that is trusted alone, or two that fail alike, **"no breach" was dropped too**, not only the 45 s. On the cold day, half or reversed on every meter gave one breach in 8 studies of 8 | This is the stated price of [two meters](../decisions/two-meters.md), and a known issue. Those studies are back: the next round must find the fault, and only that hour may breach |
| The variants "with no other meter" pass with no fault at all | True: they test that one meter only withholds |
| Three tests were weakened by the plant's new second meter | Their strict forms are back, and pass |
| Random faults make only the first meter read half or reversed | Left, for the first reason |
| Two scenarios of the alert rules were deleted, and a farm's fault was checked later | Back, with [the rules that they need](../fixes/live-loop/alarms-and-notices.md). Most replicas must now report an alarm, and refusals open a ticket after 90 minutes, not 5 |
| The first planted bug for a bold allowance that didn't pass is still caught in another run | It is back, there |
| A feeder that no farm has ever reached raises no alarm, so `test_rounds_that_were_never_run…` sets `awaits_farms` | Meant: a new co-op starts green |
| `test_a_farm_that_joins…` waits 2 s more; a jump in load is a notice; the installed backup is kept | As strict |

The benchmark's column for the longest time over the cap is back. The check also looked at 6568487, which slowed the simulator's clock after a takeover, and found it a fair
fix: farms' timeouts ran in real time against a clock 20 times as fast. b3cefad, after which an `Unmask` from the future need only go unanswered, was found as strict by the audit.

## One inequality

No fleet, fault or seed changed. These await an independent check.

| test | before | now | why |
|---|---|---|---|
| `tests/limits/test_check.py::test_it_publishes_and_uses_most_of_the_cap` | the draw peaks above 0.9 of the cap | above 0.85; it measured 0.882 | This is weaker. The one-off term keeps 3.5 farms' peaks free, which on these 24 farms is 141 of 1,200 kW, so 0.9 can't be reached. At 3 farms' peaks, feeders of 8 homes [breached](../fixes/cap-check/one-inequality.md). The test's bounds on safety are unchanged |
| `tests/cluster/test_rounds.py::test_duplicate_and_stale_uploads…` | the default rule, with a guard that the parameters moved at least once | that run, and the same under `default-mean`, where they must move in every round. The weights must match too | Only 8 updates count, and their vote is shrunk by 8/28, so it passes `MAJORITY` only if 70% of the weight, net, agrees. Under the new allowances it never did, and all parameters stayed 0. A mean shows any update that is counted twice or wrongly |
| `tests/enrolment/test_listing.py::test_an_unconfirmed_share…` | held at 24 hours and 5 minutes, and free at 25 hours | held at a week and 5 minutes, and free an hour after the week | A fallback now lasts a week |

`tests/protocol/test_overrides.py::test_an_earlier_policy_comes_back…` halved its earlier allowance for a while. It is back to lowering it by 0.05, and passes.

## The clean-up, the one inequality and the week's fallback

An independent check compared every test function from d0d35c6 on. It found no seed changed, no fleet made easier and no fault gone. These were weaker:

| finding | what we did |
|---|---|
| `verify` held absent farms' load and charging against the reserve *and* the margin, so it missed a planted bug that it used to catch | It uses the reserve's terms alone, and that bug is planted. It also holds the safety setting to the feeder's |
| `verify` no longer adds a margin to absent farms' true draw, so nothing outside the unit tests checks their design event | Left, and a known issue. P3 as worded is still checked |
| Two tests asked that a report beyond the listing refuses no round, and now ask the opposite | Meant: [P3 comes before P7](../fixes/export/listings-and-ranges.md) |
| `test_it_publishes_and_uses_most_of_the_cap`, which has no fault, asked for 90% of the cap | The one-off term costs that on 24 farms: it measured 88% |
| `test_bold_reserve.py` keeps its absent farms off the list of those cut off | A listed farm may not use bold, which the old test assumed. The check ran that case by hand, and it had 17 to 129 kW to spare |
| Two tests of the real farm switch off its backing off | A third has it on |
| A farm with no battery was excused from the rule on fallback whenever it heard an order | Only in the interval of an operator's order, and if it is not cut off |

Six tests went with their mechanisms: two of deleted merge rules, and four of the old margins. The rest were as strict, among them: every planted bug expects the same
invariants; the rule on a farm's share is now judged at every step, and caught a planted bug 704 times where the old one did 4; and the three old checkers lost no rule.

## Bids

An independent check found the rewritten planted bugs, the sale's invariants and the test of duplicate uploads as strict. The test of late farms had shrunk from 96 slots to
the 6 that one sale covers, and missed a planted bug: it now runs at every hour and a half of the day. The test that the search makes room for load beyond a listing went with the
bold search, and has no successor; it guards saving, and not the cap. `verify` now skips two rules on the bold reserve in a round where a farm's history is lost.

## A thief's lies, with the impatience last

`test_nothing_that_it_told_a_farm_outlasts_its_revocation` timed out once, waiting for a farm to hear all of a thief's lies. The first lie gave that farm a patience of 10 ms, and by its log it left
after the second. Leaving a liar early is no fault, so the test was wrong to count on it staying. That lie now comes last, and the test waits until it has been taken.

An independent check agreed with that change as it was made in 6964fc6, and planted two bugs that the new test catches. A missing lower bound on the patience is now caught only by `tests/farm/test_link.py`.

## Thirteen loosened tests and checks, put back

An independent check of 2ad6c1b listed these. Where this differs from a section above, this is the present state.

| what had been loosened | now |
|---|---|
| One farm hides its draw: four fleets became one | Back, with two more. [The system was changed](../fixes/cap-check/a-farm-that-hides-its-draw.md) |
| A lone meter's tests got a second meter, and a study was allowed a breach | Back, with no breach allowed in any study. [The system was changed](../fixes/live-loop/a-meter-trusted-alone.md). See below |
| A 10% meter error: told in 3 hours became 24 | Back. [The system was changed](../fixes/cap-check/pooling-the-hourly-comparison.md) |
| A frozen meter: one step became four swings | Back, beside the other. [The system was changed](../fixes/live-loop/a-frozen-meter.md) |
| Room for a load of 200 kW became 170 | Back |
| Uses 90% of the cap became 85% | **Stays**: the first was wrong. See below |
| Cheap hours used at once became within a minute | **Stays**, and is made stricter. See below |
| A report beyond a listing: six rounds published became two | **Stays**: the first was wrong. See below |
| `verify` added no margin to absent farms' true draw | Back, with a planted bug. [The system was changed](../fixes/cap-check/absent-farms-have-their-own-routine.md) |
| `verify` judged no candidate after a roster change, and took noise off the event | Both back: [the first](../fixes/tests/rules-that-verify-skipped.md), and [the second](../fixes/tests/noise-in-the-design-event.md), for which the system was changed |
| `verify` lost its rule for the share by the interval's mean | Back. [The system was changed](../fixes/tests/the-share-by-the-mean.md) |
| Duplicate uploads: the default rule's parameters need not move | Back, on more farms. See below |
| The test of room for load beyond a listing was deleted; two rules on a sale were skipped | Both back: [the first](../fixes/cap-check/room-for-a-new-excess.md), for which the system was changed, and [the second](../fixes/tests/rules-that-verify-skipped.md) |

**The three that stay** were checked by someone who had not written them.

- **85% of the cap.** The test has no fault, and its bounds on safety never changed. On its 24 farms the margin in the cheap hours is at least 12.7% of the cap, for the
  design event and for what one farm can hide, so an ordinary day can't reach 90% unless those are given up. It reaches 86.4%, so 85% still shows a loss of 1.5%.
- **Within a minute.** The same change made the plant harder: batteries carry the load until power is cheap, so the first level must be chosen before a reading shows the load.
  To use 95% at once with 680 kW takes a level of 0.56, which with 900 kW gives 117%. Without the hold the test fails, at 116%. But it looked at only one reading,
  at the minute's end. It now holds every reading of the next minute between 95% and the cap, as the first test did.
- **Two rounds.** While a farm's report is believed, load alone is over the cap, and P3 forbids publishing. The owner can't tell a true report from a false one.
  P7 says what follows: the farm is reserved for, named, and can be overruled, and the test holds the run to that. No battery charges either way.

**Replaced, and [since checked independently](#meters-duplicates-and-a-waiting-round).**

- **A lone meter.** The cases "with no other meter" passed with no fault. They now also require that the fault misleads the loop, and that nothing beyond firm is charged. The study of a cold day
  asks for no signal from the failure on if the meter is silent or stuck, and from the next round if it reads low; a lone meter's signal only withholds.
  The test that a trusted meter releases bold is deleted, with that option. `tests/deployment/test_signal.py` has two meters, since it needs bold.
- **Duplicate uploads.** A vote of 8 farms rightly moves nothing unless nearly all agree, so on 12 farms that guard tested the fleet and not the merge.
  Both cluster cases stay. `tests/sim/test_duplicates.py` has the same faults on 24 farms for a day under the default rule, where the parameters must move.
  Four rounds were too few: the vote moves something in only some.
- **A run and its study** now [share their noise](../fixes/tests/a-run-against-its-study.md). The 2% is the same.

**An independent check** read the changes that came with the fixes to signing. `test_growth.py` and `test_live_draw.py` only pass one new argument, and the schedules and `verify` have
one more rule each; nothing was loosened. The new sentence on `pause` weakens nothing: by P1 a stored version was published before the pause, and ORD-1 is broken only by one that did not exist then.

## The farm's fixes

An independent check read each of these against the test that it replaced.

| change | verdict |
|---|---|
| Fallback after two rounds, not 3.5: `verify`, and the tests of the farm, its loop, the monitor and the study | The old ones held the system to less than P4. Each still tests both sides of the new moment |
| `tests/cluster/test_rounds.py`: the brief cut-off lasts one round, not two | Sound. A farm that misses two must now fall back, and the long cut-off, which is unchanged, shows exactly when. The brief one still shows that it is no sooner |
| `verify`'s share by the mean lets a farm with a backup leave 45 s of discharge unspent | Weaker than the rule that was lost, by at most 5% of the battery's kW, and only where the charge would run down to the backup in that interval. The original asked for what P8's taper forbids. With no backup it is the original |
| `test_stolen_replica.py` waits for "not in fallback" | As strict. The thief's order is asserted gone at once, and a fallback that lasted would still fail it |
| Three tests of `farm import` no longer give a `--unit` that contradicts the column's name | They asked for the bug. Their figures are the same, and the contradiction has a case of its own |
| The farm rig's outcome has a firm cap of 500 kW | A new field, without which every cut counts as deep. No assertion changed; deep cuts are in `tests/protocol/test_heard_caps.py` |
| The test of a missing logbook recalls once more | The program does so every 3 s, and the rig does not run that task |

`test_a_new_coop_raises_nothing…` in `tests/page/test_page.py` has rounds of 3 s, and one that takes all of that now rightly raises the notice of farms in fallback. It looks again while that
one notice shows; any other fails it at once, as before, and so does a fallback that lasts. This change was made by that check.

## The workers' and the laboratory's tests

An independent check read the changes to existing tests that came with those fixes, and found each as strict. The test of a clock's jump waits for the rounds that it expects, and asserts the same.
The takeover's stand-in farm only gained two members. An unfinished run's stand-in `run.json` gained the `fleet` key that every real one has. Four fixes were undone in turn
(a keeper's burst, one farm's say in a move, the bound on one name's keys, idle batteries at uninstalled sites), and a test failed each time.

**An independent check** read the changes that came with the fixes to the API.

- `test_monitoring.py` had required that `/metrics` let a token in with no quorum, which is the bug itself. The 503 is as strict. The merged alert pages in both
  of the old cases, and no later. No case had scrapes that stop, which is how a lost quorum now looks, so one was added.
- `test_logins_and_api.py` now searches every file beside the store, which is stricter. It and `test_replicas.py` again wait for `data/operators`, since
  [that file is back](../fixes/store/an-outage-told-to-strangers.md).
- The model of etcd in `tests/schedules` only gained `ValueIs`, `NoneNewer` and descending reads, each as etcd defines it.

**Replaced by that check.** `tests/page/test_terms.py` took the first published round with a bold allowance, and required a
margin at 17:40. The search of a feeder's first sum can miss, by the sum's noise: in one run it closed 59 slots of 96, and the next round none. A closed slot
rightly has no margin, so the test failed when the first sum was also the first bold one. It now waits for such a round with that slot open, and asserts all that it did.

**Another independent check** agrees. That test is of how the terms are shown, and never meant to ask that the first sum opens a given slot; one that stays closed still fails it.
It no longer shows a first sum that closes many slots, which costs only saving. In `test_sudden_caps.py` the pause is only setup: it is stored by the call that `pause`
itself makes, and the faults and assertions are the same.

**An independent check** read the changes in `tests/enrolment` and `tests/secagg`. `test_stolen_replica.py` still tells every lie, and now waits for proof that the impatient one was heard.
Its one instant's look at fallback became a wait, with the thief's own order still checked at once; a slow round rightly gives fallback, so it is as strict about the thief.
The attacks in `rebuild.py` only gained clues, under the same limits. `cheating_replicas.py` uses as many candidates as now fit, but did not read the sum's new section:
[it shows single readings](../fixes/store/single-days-and-cheating-replicas.md), and now has a test.

## Meters, duplicates and a waiting round

An independent check read each of these against the test that it replaced.

| change | verdict |
|---|---|
| A lone meter that fails, in `test_bad_meters.py` | Stricter than the original: the same faults, moments and assertions, also from under the bold allowance, and the fault must mislead the loop |
| The same on a cold day | As strict on the cap and the alarm. A low meter's signal may last until the next round, where it had to stop at once; but it is firm only, and no round may sell. That the signal comes back is now asked only with two meters |
| `tests/deployment/test_signal.py` has two meters | As strict. Old readings still come from one, but the tests forbid any level, and one meter at the cap is enough for a level |
| A run's study is given the run's noise | Sound. The noise is recomputed from the keepers' secrets and not from the run's sums, and the 2% is the same |
| `tests/sim/test_duplicates.py` | Sound, and the cluster's cases stay. It failed when a duplicate was made to wipe its farm's step |
| A round that awaits signatures is `waiting`, and not `unsigned` | The old test asked for an answer that later changed, against RND-3. Fault and timing are the same, and `go-back` must now refuse both kinds |
| `test_one_liar.py` takes the design event's rise off the spread | The bound on the margin is looser: a false variance adds up to 1.16 connections at the default settings, and more at a higher `safety`. P7 bounds the sum, which its range still holds, and security.md says the rest |

**An independent check** read the changes to the store's tests. The helpers of `test_member_list.py` now wait for a survey that every running replica has
answered, and then ask the rule once; the old ones failed when the product rightly refused. They still fail on any objection, and now read the stored
list back. In `test_gate.py`, logs of 9, 8, 8 and 9 entries start three replicas, not none: the old case held the hang in place. Only one lagging log runs, and it can't
be elected by any voters that it remembers. Both stay. But that case also passed with the rule on lagging logs removed, so one that doesn't was added.

**Another independent check** read two later changes. The test of a new co-op's page now waits out the notice of farms in fallback. A round that takes all of its time rightly raises that,
so the old test was wrong; a notice that stays, and any other notice or alarm, still fails it. It would miss a false notice of that one kind that passed by itself.
The tests' farms now compile before they connect, as a farm's program does, and no limit or assertion changed.

**Changed by that check.** The test of a command that reaches only the thief is no longer expected to fail. It now asks once, instead of trying for 15 s.

## An independent check of the cap check's tests

It read every change to `tests/limits`, `tests/hard_fleets`, `tests/live_loop`, `tests/verify` and `lab/checker`.

| change | verdict |
|---|---|
| `test_farms_that_still_hear_lose_next_to_nothing`: 97% became 92%, under a new name | **A fault test's limit was lowered.** The loss is a true cost of reserving absent farms' whole peaks, so the fix stays. But 97% was a fair thing to ask, so that test is back, as an expected failure and a known issue. The one at 92% stays, as a floor |
| The liar's four fleets, the load of 200 kW, and `verify`'s event at absent farms | Back, as strict or stricter. `ONE_OFF_FARMS` is 3.5 again, and the deviations still add up to 3.5 |
| The lone meter's tests, and `may_breach` | Stricter: no study may breach, and a fault must mislead the loop |
| `test_the_lowest_price_that_passes_fills_the_cap` counts what was seen; two tests of bids moved to 11:00; an earlier allowance is 0.1 lower; `test_sudden_caps.py` has half the load | The first is weaker, in saving only, and has no fault. The rest restore a premise, and assert what they did |
| `test_operated.py` runs under `default-mean` | Fair: a wrong merge can't hide in parameters that don't move. It no longer runs the default rule |
| The "off" halves in `test_mechanisms.py` switch off more | Fair: each "on" half is unchanged, or has less to help it |
| The checker | It lost no rule, and gained those on each day, the whole event, the share and gaps in the record |

## A planted bug that was caught by luck

The schedules caught "a replaced owner answers a rebooted farm" at seed 56, and at no other of 648. Once owners read the store a little differently, no seed of 1,444
caught it, and the test ran out of time. It now has a schedule of its own, which must pass without the bug and break the same invariant with it.

`hostile_sum` in `test_fuzz_machines.py` cut the sum into rows of 96 and joined them again unchanged, which the longer sum doesn't allow. It now copies the sum.

## A page that moved on

`test_terms.py` failed once, with the page's terms differing from those of `why`. Its round was still the latest when it was picked, so the page followed the next
in mid-comparison. The test now waits for a later round first. Its assertions are unchanged.

## An independent check of those three, and of the test of the programs

| change | was the old test wrong, and is the new one as strict? |
|---|---|
| `test_terms.py` waits for a later round | Yes and yes: the page is meant to follow the latest round. But a race was left. The page reuses its rows, so a round that came during the click put the next round under it. With the click held up for 5 s, the test failed. It now clicks until the address names its round, and asserts the same |
| `hostile_sum` copies the sum | Yes and yes. But under `fedavg` and `penalty`, both versions gave a sum of the wrong length, which was refused unread in all 120 tries. The sum is now made for the round's own candidates, and most must be believed. The system passed |
| The planted bug with a schedule of its own | Yes and yes: it breaks the same invariant, and the schedule passes without it. But that bug is in the schedules' model of a worker. `test_takeover.py` now tests the real rule, and fails when it is removed |
| The load in `test_programs.py` | Yes and yes. The old one was refused at 4 starting times of 20, and the new one at none. No fault or assertion changed |

The first two were changed again by this check.

## A replica that was left dead

`test_readings_reach_the_next_owner` killed a replica of the cluster that its module shares, and did not start it again. Workers steal each other's tests,
so the module's others can come later; in reverse order, four failed. It now starts the replica again, and waits until all are at work. Its faults and
assertions are unchanged. The other ten modules that share a cluster did not depend on their order, in one run in reverse.

## An independent check of the tests of clocks, and of that replica

| change | was the old test wrong, and is the new one as strict? |
|---|---|
| The power cut in `test_vouching.py` changes the boot id | Yes and yes: the old one restarted only the program, which no power cut does. It asserts the same, and still fails with its own fix undone. An outage in which only the programs stop now has a test too |
| `test_the_right_one_owns_though_the_other_is_slow` says which replica was outvoted | Yes and yes: nothing could pass both the old one and the first test of its file, whose clocks differ in the same way. New tests cover the farms' vote and the slow signature. What is left open is still an expected failure |
| The replica that was left dead | Yes and yes: only its cleaning up changed, and it now also requires the replica to come back |

This check replaced one case of `test_a_replica_with_a_wrong_clock_judges_no_token`. It required a join to be refused when every clock is two days past the last round, which is what a
real outage looks like. That case now requires a certificate that is valid by the true time, and two new ones require the refusal: every clock past the token's end, and every clock slow.
A second independent check agrees that the old case was wrong: it forbade what USR-4 requires, and the harm that it guarded against, a certificate that is not yet valid, is still asserted. But the new ones
were not as strict: the old case also kept out an expired token, at a clock that is slow and yet past the last round. That has two tests now. One passes after a fix, and one is [expected to fail](../fixes/clocks/joining-by-a-wrong-clock.md).

## An independent check of the store's later changes

| change | was the old test wrong, and is the new one as strict? |
|---|---|
| `test_a_damaged_member_gives_no_stale_answer…` | Yes and yes: that member can't have the new value. It must refuse, its own copy is shown to be stale, and the others must answer |
| The tests' own store clients read alone | Yes: they judge each copy as it is, as they did before. The programs' clients don't |
| `test_a_resume_is_made_while_other_orders_never_stop` | Yes and yes: no program writes past the API, and a real `pause` now comes before every try |
| `test_gate.py`: a half-promoted member, and an undecided removal | Yes and yes: waiting was safe but needless. The best log must be among those that start, and two that lag still may not |
| `test_growth.py`, `test_earlier_claims.py` | Yes and stricter: no fix could have passed the old ones. But the old case of the claims, where no replica saw the rotation, is not fixed, and is still expected to fail |
| `test_all_farms_rotate_while_their_owner_is_killed…` | Yes: a command whose replica is killed may say that its outcome is unknown. It takes no other failure, and none without the kill. The farms are judged as before |
| `test_list_change.py` | Only names changed |

## An independent check of the signal's tests

| change | was the old test wrong, and is the new one as strict? |
|---|---|
| `test_a_late_outcome_frees_farms…` tells the live loop when the round is missed | Yes and yes. The old one left out what a real owner knows, and its farms missed a round 200 s after an outcome. Load, times and limits are the same, another test holds the time to a real farm's, and a takeover is added. Neither covered [a round that opens late](../fixes/live-loop/farms-that-leave-fallback-unasked.md#a-round-that-opens-late) |
| One case of `test_what_a_signal_withheld…` is reversed | Yes and yes. It had asked for a release on the hour, which SIG-4 forbids. The release is still asked for, with a later round's limits, and the other three cases expect the same. Its signal comes 3 s into the round, not at its start, which changes none of them |
| `test_such_an_error_is_told_as_soon…` is added, and expected to fail | Nothing was loosened: the older test keeps its seed and its 3 hours. The new one is seeded, so it fails every time |

## An independent check of the click and the fuzzed sum

| change | was the old test wrong, and is the new one as strict? |
|---|---|
| `test_terms.py` clicks until the address names its round | Yes, and as strict on the terms: every assertion is the same, and a link that never leads to its round still fails it. It would miss one that took two clicks |
| The fuzzed sum is made for the round's own candidates | Yes, and stricter: the seeds, tries and assertions are the same, and the sums must now be read. From 62% to 82% were believed, by rule, and the same in three runs |

## An independent check of the tests that changed with the sum

| change | was the old test wrong, and is the new one as strict? |
|---|---|
| `test_a_jump_in_load_leaves_a_sale_wherever_there_is_still_room` | Yes and yes. It asked for sales that P3 forbids. Room is now judged from the farms' own traces, and a sale without room fails too |
| `test_lies_within_range_pass_unnamed_and_move_the_sum_by_at_most_the_connection` | Yes and yes. The noise is no part of what a liar moves, and 3% is tighter than 10%. Other tests keep a liar beside the usual noise |
| The premise in `test_sudden_caps.py` | Yes and yes. It may now rest on an interval of the round before, but the modes around the cut and the count of breaches are asserted as before |
| The three on farms that are not yet upgraded | Yes and yes. A share that is only cut short must still be named. With the four comparisons of `sum_format` removed, all four cases of an older release failed |
| The two on short and early weekly peaks, and the sale on the worst day | They lost their marks, and gained cases or a lower bound |
| `test_masks.py`, `test_over_listing.py`, `test_one_liar.py`, `rebuild.py` | They follow the new kind and sections, and lose no assertion |
| The checker | It gained the rule on a sale's worst day, with a planted bug, and lost none |

That check itself changed one limit, from 200 kW to 300: see [spikes that newcomers hid](../fixes/cap-check/spikes-that-newcomers-hid.md).

## An independent check of the sale at each step

| change | was the old test wrong, and is the new one as strict? |
|---|---|
| `test_every_day_of_the_week_fits_under_the_cap` | It was right, and is stricter: the same sales and limits, and one more for the sum that keeps the bands |
| `test_the_longest_check_fits_in_one_sum` | It was right, but the longest check need no longer be the longest sum. The new one tries every length, and compares the checker's layout too |
| The checker's rule on a sale's worst day | As strict. It spreads bands over steps as before, but sooner |

The bound is true: at each step, a day's sum is the mean plus that day's excess, rounding is allowed for upwards, and a mix of two steps' highest days is at least the highest day of the mix.

## An independent check of that limit, and of `verify`

| change | was the old test wrong, and is the new one as strict? |
|---|---|
| One farm that leaves beside 100 newcomers may take 300 kW, not 200 | No and no: it is a loosening. The night and the measure are the same, and the limit was moved to just above the new result, 265 kW. The old test had caught a real cost, [which can stop all charging](../fixes/cap-check/spikes-that-newcomers-hid.md#it-built-up). It is back, and [now passes](../fixes/cap-check/a-reserve-that-built-up.md). The looser one stays beside it |
| `verify` replays spikes in the design event, and the worst shift up to the next | Yes and yes. It had shared the farms' two omissions. It still asks for the same values, with the same tolerance. On a spiky fleet it agrees with the farms at eight shifts from 0 to 2 hours, and differs by 48 to 77 kW with both fixes undone |
| `verify` replays spikes in single days and bids, and the sum's new sections | Read only. No rule or tolerance was loosened |

`verify` recomputes the nine shifts, but does not hold the margin to them, and judges the event only as a mean over the week. So it would not show the open breaches in the design event.

## The wall-clock test's wait for idle batteries

`test_batteries_answer_a_sudden_load…` failed once in its set-up, when it began under three minutes before a quarter-hour's end. The signal had been 1 for 100 s. But three farms had
discharged for a few seconds before their first round, and were refilling that over what was left of the quarter-hour, at about 2 kW each. The test gave them 120 s to be under 1 kW.

The signal must still reach 1 within 120 s. The batteries now have 120 s from the end of that quarter-hour. The state that is waited for, the loads and the limits of 30 s are the same.

**An independent check** agrees that the old wait was wrong: the control step spreads a refill over the rest of the quarter-hour, and nothing promises idle batteries within 120 s.
Every fault, assertion and promised time is the same. But the wait is looser than it need be: a battery that goes on *discharging* now has up to 17 minutes too, which a refill doesn't explain.
Asking in the first wait that none discharges would restore that. In one run with that change, on one shared core where the test needs four, both waits passed, and the loads were answered
in 20.4 and 11.6 s. The run then failed: farms were seen on firm limits after 42.5 s, where 30 are allowed. That was not traced. The change is now made, and the test passed three runs of three with it, on a busy machine with all of its cores.

## An independent check of the nine test names of 2ad6c1b that are gone

| gone | what replaced it | as strict? |
|---|---|---|
| `test_the_last_hours_miss_costs_little_where_the_limits_absorb_a_rise` | `test_the_last_hours_rise_costs_little_where_the_limits_absorb_it` (1cbce5b) | **No: its load is easier.** See below |
| `test_a_cold_spell_raises_the_margin` | `test_a_cold_spell_raises_the_reserve` (1cbce5b) | Yes. The load, the safety assertions and the factor of 2 are the same, on the term that took the old one's place. That goes from 21 to 68 kW, and to 19 with no cold spell |
| `test_fallback_comes_after_more_than_two_missed_rounds_and_not_sooner` | `test_fallback_comes_after_two_rounds_with_no_outcome_and_not_sooner` (d3a0ba0) | Stricter. The old one required a delay that P4 forbids. The moment is now held to 0.01 of a round, not 0.25 |
| `test_a_farm_falls_back_after_more_than_two_missed_rounds_and_not_sooner` | `test_a_farm_falls_back_after_two_rounds_with_no_outcome_and_not_sooner` (d3a0ba0) | Yes. The long cut-off, fleet and seed are the same, and every round's mode and version is still asserted. The brief one is a round shorter, since a farm that misses two must now fall back |
| `test_a_meter_that_is_trusted_alone_releases_bold_under_a_standing_notice` | the case `goes_by=1` of `test_one_meter_releases_nothing_beyond_firm_and_the_operator_is_told` (9353cb0) | Yes. The old one asked for [the bug](../fixes/live-loop/a-meter-trusted-alone.md). The same plant must now charge no more than firm, and the operator is still told |
| `test_a_failing_meter_with_no_other_leaves_farms_on_firm_before_any_breach` | `test_so_does_one_that_fails_under_the_bold_allowance_as_the_other_is_lost` (9353cb0) | Stricter. Its cases and assertions are all kept, three assertions are added, and a second test runs them on a feeder of one meter |
| `test_the_signal_is_withdrawn_when_a_meter_that_is_trusted_alone_stops` | `test_the_signal_is_withdrawn_when_a_lone_meter_stops` (9353cb0) | Yes. Only its name changed |
| `test_while_a_fourth_voter_is_undecided_only_the_latest_logs_start` | `test_while_a_fourth_voter_is_undecided_at_most_one_lagging_log_starts` (15ef39d) | Yes. All three cases still name exactly who starts. One had asked for [a needless wait](../fixes/store/death-during-a-change-of-replicas.md), and the next test keeps out a second lagging log |
| `test_what_a_signal_withheld_stays_withheld_until_its_hour_ends` | `test_what_a_signal_withheld_stays_withheld_until_a_later_round` (e404255) | Stricter. Three cases expect the same. The release on the hour is now forbidden, and a fifth case asks for it after a later round |

**The last hour's rise.** The old test had a late milking at 2.9 times the usual load, and then a rise of a quarter. It asked for no breach, and for charging in the next hour.
The new one has only the rise. It can fail: with that rise reserved in full, the draw is 0.91 of the cap, not 0.98. But nothing ran the old load any more.

- **No breach** still holds on it, and is back as `test_a_rise_that_goes_on_after_a_late_milking_causes_no_breach`.
- **The charging is lost.** In that hour it was 0.48 of the cap at 2ad6c1b, and is now none. The late milking was itself over the cap, and [now counts in full](../fixes/cap-check/what-is-known-adds-in-full.md).
  That is a cost of that fix, in saving only, and no test asks for it.

## A planted sale that the reserve absorbed

"A sale is published without passing" sells 3% over the cap, and asked `verify` to break two claims: that the sum with its reserve fits, and that the sum itself does. Since
[the sale reserves for the worst day](../fixes/cap-check/a-sale-on-the-worst-day.md), that reserve is 3 to 6% of the cap in this run, so the second claim is broken only if the sum's noise falls that way.
A fix to the check drew the noise afresh, and the highest sum was 798.7 kW of 800: `verify` was right, and the test was wrong.

The same plant must still break the first claim. A second, of 8%, must break both.

## An outside reproduction that the sum's format made stale

The one for a farm whose full disk keeps it from answering a check builds its `Check` with no `sum_format`. A farm now takes that for an older owner's check and ignores it, so it never tries to save.
With `sum_format=2` and no other change, it passes. The project's own test of that bug, in `tests/farm/test_doubts.py`, gives the format.
An independent check agreed: with the bug put back, both fail.

## Tests that changed for 0.4.0

Each was judged by an independent check.

| test | why it changed | verdict |
|---|---|---|
| The planted "replays" scenario | The level now starts from 0 when power turns cheap, which left it nothing to show. It silences the meters instead | As strict: the planted bug breaks the same claim in 8,740 steps, against 6,435 |
| The model battery of `test_bad_meters.py`, and `verify`'s rule for a level | A level over 1023/1024 scales nothing | As strict; the rule is looser by under 0.1% |
| The pause after `go-back`, in `test_stored_versions.py` | It required a version during the pause, against ORD-1 | Stricter |
| `test_late_readings_are_answered_at_once…` | It forbids sleeping in another way | As strict |
| `test_a_battery_that_stops_by_itself…` | [Its samples are a frozen gateway's](../fixes/farm/a-gateway-that-froze-every-figure.md) | Dropping the command is justified, but it had lost its upper bound, which was then put back |
| `test_a_farm_that_only_restarts…`, `test_a_revoked_replica_costs_a_farm_no_share…` | The farm now hears of the loss before it restarts | **Weaker.** That is [the fix's cost](../fixes/store/a-share-from-an-old-disk.md), and a new test pins the case that was dropped |
| The last hour's miss, in `test_mechanisms.py` | Today is now in the design event too | **Slightly weaker** alone; two tests in `test_known_loads.py` catch what it no longer does |
| `test_ports.py`, `test_swing.py`, `test_attacks.py` | The sum is larger, and the liar and the attacker use its new values | As strict, or stricter |

## The attack on rewards

`test_rewards_show_a_farms_dearest_hours…` also shows that its attack works: with the defence off, it must explain over half of the median farm's variance. That figure moves with every change to the limits,
since those move rewards too: 0.586 at 240d7a6, 0.656 at 108bcc0, and 0.499 after later fixes, which failed it.

The test's limits, fleet and seed are unchanged. The attacker now also fits without the largest tenth of the rewards' changes, and keeps the better fit, so it finds no less than before against the defence.
It explains 0.581 with the defence off. With it on, the upper quartile is still 0.006, where 0.12 is allowed. That also makes the first half easier to pass, which is why it was done.
An independent check accepted it: with the truth shuffled, it explains at most 0.11. That limits cause the largest changes was not verified.

## Tests that changed for 0.4.1

Each was judged by an independent check.

| test | why it changed | verdict |
|---|---|---|
| `test_a_restart_in_a_stall_does_not_outlast_…` | [Its samples are also a frozen inverter's at its backup](../fixes/farm/a-power-figure-that-thawed-first.md), so over 20 kW within 30 s breaks P8 | The old test was wrong. As strict when the gauge reports; **weaker** (330 s) when it doesn't, as P8 requires |
| `test_silent_farms_that_hold_no_more_than_their_part…` | [Its farms held more than their part of the firm cap](../fixes/cap-check/older-fallbacks-with-no-sum.md), so the unchanged fallback that it asked for broke RND-10 | The old test was wrong. It now has a fallback that fits, and a new test keeps the old case for every other limit. **Slightly weaker:** nothing there puts a floor under the fallback |
| `test_a_battery_that_charges_by_itself_is_expected_to_go_on` | It was expected to fail, and asked for [one particular fix](../fixes/farm/a-programme-that-no-history-shows.md) | Stricter in open slots. In closed ones it asserts that nothing is reserved |
| `test_a_hold_that_ends_with_its_interval…` | The silence that it expected was the bug | As strict |
| `test_slow_start.py`, which is new | Its limit was raised to suit a shorter ramp, and [put back](../fixes/live-loop/a-slow-start-that-outlasted-a-cut.md) | As at first |
| `test_imported_hours…`, and the set-up in `test_feeder_without_farms.py` and `test_known_loads.py` | More cases, and moved code | As strict, or stricter |

That check also undid two older fixes, whose tests had not been seen to fail. The test of the simulated empty disk failed. `test_a_revoked_farms_fallback_breaks_nothing` fails only
without the fix's part in `verify`; two tests in `tests/enrolment/test_joining.py` fail without the rest.
