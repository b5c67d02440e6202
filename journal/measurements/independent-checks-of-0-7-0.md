# Three independent checks of 0.7.0

Date: 2027-01-10. Area: tests. Test: `tests/store/test_open_slow_storage.py`, `tests/hostile/test_open_keys.py`.

Three checks tried to make 15875472 lose confirmed data or answer wrongly: one of the core, one of the clients and connectors, and one of the operator's tools. Each ran the unchanged programs as separate processes, with stand-ins for devices. A find counted once it had repeated, and a control without its trigger had passed.

They made 23 finds, of which two were the same fault. Each that was fixed has its entry in `journal/fixes/`. The checks' scripts were not kept, and the figures here are theirs. Paths are under `src/lowmere/`.

## What they ran, and what held

### The core

A record of clients' calls was checked against the promises, with an earlier check's load and checker, and new faults. No confirmed data was lost.

| run | faults | result |
|---|---|---|
| 4,094 calls | one disk's syncs at 0.4 s, at 1.2 s and hung; a hung outside copy; one and all disks full; 150 flipped bits in a running database, twice | no rule broken |
| 2,799 calls, with changing rosters | replicas replaced, added, killed, removed and paused | no rule of safety broken. Rounds stalled twice, on cores that were overloaded, which proves nothing |
| 1,898 calls | five kinds of wrong clocks, split or common | one find, [since fixed](../fixes/clocks/caps-hidden-by-a-slow-clock.md). The checker had to stop trusting the times of audit entries |
| 17 real farms, 9 minutes | extreme but valid caps, trees, tariffs and farms, and killed workers | no 5xx, traceback or stall |
| 3 confirmed changes | every disk full, until the quorum was lost | it healed, and lost nothing |
| 20 orders | the first replica's syncs at 0.15 to 0.5 s | all were taken, in up to 11 s |

P5 and P7 through takeovers were only read.

### The clients and connectors

Most runs had one replica and short rounds.

- One farm of ten had syncs of 0.7, 2.5, 6 and 400 s, in one run. Every round was published, and the farm kept to each new limit and showed its faults. At the two shorter delays it missed one check. The others paused for up to 10 s when a round of 60 s ran over 15 s.
- A farm's clock that was 135 s slow idled its battery, which healed when the clock was stepped.
- Absent farms as a group, 60 s timeouts, market prices, and a scoped login whose feeder is removed were only read. Nothing was found.

### The operator's tools

No run had a running farm. Shares were FUSE mounts.

- Five replicas had 18 faults in pairs, in one run: kills, pauses, cut ports, wiped disks, hung and unmounted shares, and full history folders. Then every disk was rolled back beside a hung share, and then all were lost and a copy restored. None of 216 confirmed changes or 159 rounds was lost, doubled or changed. But the changes were all of logins, and the rounds all refusals.
- With the first replica's share hung, changes through it exited with 3 after 20 s, and the alarm rose. `farm join`, `backup` and restarts worked, and it healed by itself.
- Names such as `..`, `a/b`, `a%2Fb` and `a/../b` worked for logins, tariffs and feeders, through `export`, `apply`, `backup` and `restore`. A dangling branch or parent was refused.
- In two tries with no control, a farm did not rotate its keys while a lone replica's share was away.

## The finds that are still open

### One slow disk after a restart of all

**To reproduce.** Kill three replicas. Make each sync of the last leader's disk take 1 or 2 s, and start all three. They all answer, but `to-share` was not taken in 184 s at 1 s, or in 107 s at 2 s. At 0.5 s it healed after 38 s. If the disk turns slow only after the restart, the order is taken at once.

**Cause.** `_fill_majority` in `store/etcd/restart_policy.py` starts just a majority, chosen by their logs, and passes over a member only if its etcd exits. The sound third must rejoin through that pair. At 1 s the pair elected nobody. At 2 s each request to add the third passed its deadline of 1 s, took effect all the same, and was undone.

**To try.** If the pair makes no progress, level the logs and start the sound two. Let a rejoin's deadline grow. The test in `tests/store/test_open_slow_storage.py` shows only that the policy waits for ever, and runs no slow disk.

### Shares that work, but slowly

**To reproduce.** Restart three replicas whose shares each take 29 s to give their copy, as 6 MB does at 200 KB/s. After 240 s nothing was served, and each said "its storage did not answer in time". At 10 s a copy they served after 42 s. A copy of 250 MB would take 20 s at 100 Mbit/s.

**Cause.** `_read_unless_it_hangs` in `replica/start_gate.py` gives the whole read 20 s, drops its result, and begins again beside the abandoned thread.

**To try.** Keep one read going across tries, and give up only when it makes no progress. The test is in the same file.

### A lone replica on a hung share

**To reproduce.** Hang a lone replica's share, and start it. After 60 s its log is empty, and `status` tells the operator to start it. With the share unmounted, both give the reason.

**Cause, by reading.** `with_a_witness` in `replica/copy_place.py` resolves the copy's path before the supervisor starts.

**To try.** Do that in a thread with a limit, or at the start gate. The test is in the same file.

### A fifth rotation

**To reproduce.** Run `lowmere farms rotate` for one farm five times within 30 days. Four are done. After the fifth, `farms list` says "yet to rotate", and nothing says why.

**Cause.** `MAX_ASKED` in `farm/rotation.py` keeps a hostile owner from using up a farm's chain of keys. A farm can't tell the operator's request from such an owner's, and says nothing of one that it passes over. The test is in `tests/hostile/test_open_keys.py`.

### What is left of finds that were fixed

| find | what is left | to reproduce | cause | test |
|---|---|---|---|---|
| [A moved farm charged on](../fixes/farm/a-moved-farm-charged-on.md) | It still does if it never reaches its old owner | Give a feeder a firm cap. Move a charging farm with `apply` while it is cut off, or remove that feeder too, and don't join it again | Only an owner turns a farm away, and a removed feeder has none | `coordinator/test_removed_feeders.py` |
| [`go-back` was overtaken](../fixes/store/go-back-behind-a-stored-version.md) | The stored version still goes out first, and the answer names it | Pause a lone replica's signer for some seconds as a version is stored, and run `go-back` | A stored version can't be withdrawn (P1) | `hostile/test_reads_beside_changes.py` |
| [A fast clock held rounds](../fixes/clocks/a-fast-clock-held-rounds-after-a-restore.md) | It still does if only two replicas answer | Roll every disk back, and start two replicas, one of them a day fast | Of two clocks, `agreed_lead_s` takes the later | `store/test_open_slow_storage.py` |
| [A slow clock hid caps](../fixes/clocks/caps-hidden-by-a-slow-clock.md) | By reading, a fast one still can | Stop one replica of three, and ask `caps list` of one whose clock is past a cap's end | One other replica can't outvote a clock | none |
| [An export ended a wait](../fixes/inputs/export-ends-a-wait.md) | A change to the same feeder still does, and says so | Lower a silent farm's share, and apply another folder that changes its feeder | That folder's shares replace the asked ones | none |
| [A branch's meter sent readings](../fixes/live-loop/a-branchs-meter-sent-its-readings.md) | It would still obey an owner that asked | Only with an altered owner | The meter does not refuse by itself | none |

## Leads

None of these is a find. They come from reading, unless it says otherwise. Where a later change meets one, it is linked.

### The core

1. Under load, with the first replica's syncs at 0.4 s, one call ended in doubt after 21 s, though two replicas were well. It was seen once, and not when idle.
2. A slow disk under the store raises `outside_copy_failing`, though the copy's disk is sound.
3. `status` reads caps and orders at different revisions. 1,192 answers with no fault showed no impossible pair. Try it with a stopped signer.
4. With only two replicas running, `tariff load`, `tariff unload` and invitations may store by a wrong clock.
5. `signed.json` has no checksum. On a lone replica in a pause, one flipped bit should leave every refusal unsigned.
6. If a co-op removes its only feeder and waits two rounds, `feeders add` should get 421, and `confirm-clock` has nowhere to store its word.
7. Growing from one replica under load was not run.

### The clients and connectors

1. On a hung disk, `note_sent` waits with no limit inside the session's listener, and each try keeps one of a small computer's eight threads. [The farm's saves have since moved](../fixes/farm/a-control-loop-that-waited-for-its-disk.md), and this was not read again.
2. A farm with a slow clock refuses every `Open`, yet counts as holding the part of an export cap that one carried. [Parts are now acknowledged](../fixes/export/a-part-for-a-farm-that-never-heard-it.md).
3. A moved or never-heard farm that can pass an export cap alone raises only a notice.
4. Alarms showed the whole `openadr.url`, with any password. [That is fixed](../fixes/keys/a-password-in-the-openadr-address.md).
5. Moving an invited meter from a branch to the head leaves the branch's count of meters as it was.
6. Not run on real programs: absent groups, 60 s timeouts, a wrong clock under export caps, what joining again resets in `farm.toml`, a charge that is lost when broker and controller both restart, and a revoked replica that a full disk keeps across a restart.

### The operator's tools

1. A restore, or a catching up after a rollback, may bring back a `no` in the proof that `doubt_gain` had withdrawn. [One rule now chooses between records](../decisions/which-record-stands.md).
2. `mark_recovery` dates its gap by one worker's clock.
3. A restore puts back the head and evidence of rounds that `withdraw_future_rounds` deleted.
4. After exit 3 for a failing copy, a second `apply` or `invite --new` has nothing to send, and exits with 0 while the copy lacks the change.
5. The copy is not written during a restore, so a change that was stored just before one can be confirmed with no copy.
6. Of 48 odd names, two changed through the functions of `export` and `apply`: `'=y`, [since fixed](../fixes/inputs/quoted-formula-as-an-id.md), and a `tariff_id` that is not in NFC.
7. `tariff unload` misses prices that are over 1,000 days ahead. `tariff locale --currency` can add or remove a market's past prices.
8. Not tried: a damaged file of history in a restore, history that is lost for good, moving a running farm, and `replicas replace` among five.

## Small faults of the pages

An earlier check of 15875472, in Chromium, found these. No change since was aimed at them. Only the last has a test.

- Of nine faulty farms, five had a "since". On a phone, a silent farm is 2,900 px down.
- "Why this allowance?" gives branches' figures for other times than the one in its heading.
- The advice for `farms_not_curtailing` begins "The same.", and one message ends in "?.".
- A search for a farm or a branch is case-sensitive, and says "No feeder matches" until Enter.
- The page moved to another replica after 22 and 32 s, where the manual says 15.
- Keep full says "It is held back" at the battery's whole power. With the controller down, its form leads to the browser's error page.
- `farm status` and `farm keep-full` give UTC, and the page local time.
- The farmer's page and statement don't tell two demand charges apart.
- The report lists a meter's fault on a fleet with no meter neither as a fault nor as "Not applied". The note on payback has a stray sentence.
- A report on two meters advises fitting one.
