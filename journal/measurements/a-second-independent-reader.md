# A second independent reader

Date: 2027-01-08. Area: cap-check.

After the manual was rewritten, a model that had seen neither the code nor the journal used Lowmere from a fresh clone, on one core of a busy machine.
It read the README, the changelog, the manual's written pages, the alarms and the commands' help, but not the generated settings, API or metrics pages.

## Three explanations, from the manual alone

**The round.** Once an hour, the worker that owns a feeder announces the current policy, the prices and a deadline. Each farm
replays yesterday twice, and sends a step in six parameters with its scores. The owner stores the updates, closes the set, and merges
them into a candidate. Farms then send last week's load and their bids under masks, and keepers let the owner unmask only the total.
From that total the owner sizes two limits: a fallback allowance that fits the worst day, and awards that fit the mean day. If load
alone is over the cap, or fewer than 8 farms answer, the round is refused and the old version stays, with new limits. Either outcome
is stored, signed by a majority of replicas, and saved by each farm before it is used. Every step is stored first, so a new owner continues it.

**Why a grant is safe.** A grant is what the battery already draws, plus earlier increments that no reading shows yet, plus its part of the
new increment. The owner's reading holds the first, it subtracts the second, and the third is the room that is left, divided by rated kW.
So all grants together fit the measured room, less the reserves for what the sum can't see. A farm can't save room up, since its base
follows its measured power. A grant lapses in 25 seconds and the battery's command by 30, so silence ends in the fallback allowance.

**What a replica can't see.** It can't see one farm's readings, charge, plan, bids or award. They leave the farm only under three masks, each held by
a different group of keepers, who release only noisy totals over at least 8 farms. It does see each farm's listing, six steps, scores,
seven rounded peaks and faults, and the totals, which over weeks show the usual day of a farm that stands out. All this holds only
for replicas that follow the protocol: an owner that cheats can read one farm's draw.

**Against the code.** All three agree with `core/control/grant.py`, the docstrings of the round, the check and the regulator, and the messages that `farm status` lists.
The manual's formula for a grant is an upper bound: the code also holds the base to the last setpoint, and ignores an increment that is over 12 seconds old.

## What worked

| step | result |
|---|---|
| `make demo` | It published 24 of 24 rounds, with no breach and 94% of the optimum. It took 6 min 50 s, sharing its core. `verify` then ran on it. |
| The tutorial's co-op | On a second try, every step did what the page says. On the first, the port was in use, and the page's loop hid the error. |
| A merge rule, the trimmed mean | It ran at the first try, and scored 0.940 against the default's 0.937 on 30 farms, in one two-day study. |
| A Modbus profile, on a mock written for it | It passed `farm check` at the first try, with float32, a reversed setpoint and a timeout in tenths of a second. A wrong sign and a dead timeout each failed, with the right advice. |
| A trial on nine made-up files, across a clock change | Six were read as saved: ESB's, ESB's as a spreadsheet saves it, separate dates and times, semicolons with decimal commas, start and end columns, and American times. Three needed editing. The study and its report then ran. |

`make test`, the tutorial's 13-day study and the deployment guide were not run.

## Faults of the product, as found

None gave a wrong result.

1. `fleet import` advises `--demand-column` for a column named `Power (W)` or `kWh`. That option applies to every file, so the other files are then refused.
2. It refuses times like `18-Oct-25 00:00`, and a last row of totals, for which it advises `--time-format`. It doesn't find `Croft.CSV` for the site `croft`.
3. It says nothing of gaps that are under 5% of a file.
4. `status` says that reserves "take at most 276 kW", with a guard of 250, while it shows a guard of 258 kW, and 619 kW in all once a farm is absent.
5. Where the fallback allowance is 0, `why` shows a guard of 0 and 210 kW spare, and then says that the check is 355 kW over the cap. Two paragraphs are needed to undo the table.
6. `--help` shows flags as `--go-live <bool>`, though they take no value.

## The sentences

Each of these was rewritten, or had the missing fact added, except that the one in `CONTRIBUTING.md` was only reported.

| file | it said | the trouble |
|---|---|---|
| `README.md` | This is the share of the best possible saving that the farms got, in one simulation each, with late and cut-off farms. | "Best possible" was not explained, and "share" has another meaning. |
| `README.md` | That costs a small feeder much of its saving, and a sum needs 8 farms. | It read as if feeders with meters needed fewer. |
| `tutorial.md` | Planning alone, each inside its farm's share, they still breach it, because a farm with an empty battery draws what it must. | Read twice; "share" was not yet defined. |
| `tutorial.md` | its *share*, its fixed part of the cap, until | It hid that shares shrink with the cap. |
| `tutorial.md` | do sleep 1; done | With a port in use, the loop waited for ever in silence. |
| `tutorial.md` | The file runs two days ahead, and the import leaves out what is "in future". | Which file, and why ahead? |
| `concepts/architecture.md` | Each farm's part is its *grant*, which lapses within 30 seconds. | Nothing tied a grant to an award. |
| `concepts/architecture.md` | and holds that against the cap. | No step said where the limits come from. |
| `concepts/architecture.md` | repeats the check's last inequality, and signs. | No inequality had been shown yet. |
| `concepts/cap-check.md` | absent farms' charging the last week's highest allowance the same | Which allowance? |
| `concepts/cap-check.md` | its mean draw in each coming quarter-hour, if its bid at each price won | I could not tell what 10 × 6 counted. |
| `concepts/cap-check.md` | If the mean load in it, with absent farms', is over the cap even so, the round is refused. | Read twice. |
| `concepts/bids.md` | A farm's *even share* is | The table's four prices of 0, its pace and its ceiling were not explained. |
| `concepts/live-loop.md` | After a shortfall, it lets the draw pass the aim by up to 1%. | A shortfall of what? |
| `concepts/live-loop.md` | any one of those farms the rest of its connection | It read as a second reserve for each farm. |
| `concepts/live-loop.md` | no farm can report less than its connection minus the guard, so none can hide more. | A step of the argument was missing. |
| `concepts/live-loop.md` | A slower battery loses increments, which is safe. | Why is it safe? |
| `concepts/live-sum.md` | in three groups of three. They change daily. | Nine keepers can't be found among eight farms. |
| `concepts/live-sum.md` | If a tenth of the farms were accomplices, that would happen in about one choice of keepers in 50. | Read twice. |
| `concepts/live-sum.md` | A lone meter, or any on a feeder with branches, keeps its readings, and says | "Keeps" read as "stores". |
| `concepts/security.md` | It can give the other farms ranges of no width in the live sum, and poll until the noise averages out. | No page had said that the owner sets ranges. |
| `concepts/security.md` | Keys of a majority of replicas can fork a version, and revoked keys count if one of the others is current. | "Fork" and "the others" stopped me. |
| `concepts/merge.md` | so under 15% of the farms can't move a parameter alone, and one that nobody votes for returns to zero. | "One" read as a farm. |
| `glossary.md` | keeper | The glossary used "the hourly sale" without defining it. |
| `glossary.md` | share | The glossary lacked "shadow mode". |
| `limits.md` | No quarter-hour's mean draw goes over a cap through batteries, under any of these together: | Read twice. |
| `limits.md` | show if they are most of its feeder's, by feeder meters or under `guard = declared`. | Read twice. |
| `limits.md` | If all stood still, invitations last that much longer. | All what, and how much? |
| `known-issues.md` | charges nothing, but discharges only to its old share, against ENR-1. | "Against ENR-1" stopped me. |
| `deployment.md` | List farms with no battery too, with 0 and 0. | Which columns? |
| `deployment.md` | Ask the network operator for a short event in one. They back off within seconds, and these show the cap, and write | "One", "they" and "these" each stopped me. |
| `how-to/enrolment.md` | After a much lower `set-cap`, farms still insist on the old noise in their sums. To free that room, | What room? |
| `how-to/rolling-out.md` | With none, their whole | With no what? |
| `how-to/branches-and-export.md` | Earlier tokens insist on the whole feeder's noise, which takes room on a branch. | How can a token insist? |
| `how-to/operating.md` | since the allowance is raised until it fills the cap. | The tutorial's co-op showed 210 kW spare, with an allowance of 0. |
| `how-to/page.md` | Money saved The farms' total saving up to yesterday, with the secure sum's noise | The panel had two rows. |
| `how-to/backup.md` | That needs `--force` if it would undo others. | Other what? |
| `how-to/updating-farms.md` | Then update them, or put back all that run a version: | Read twice. |
| `how-to/feeder-meter.md` | and agreeing to 4%. | Read twice. |
| `how-to/proof.md` | the draw by the lower meter, or less what the live sum may overstate | Read twice. |
| `how-to/farmer.md` | so go on only on your own network. | Read twice. |
| `how-to/drivers.md` | One that can't is held at that fallback. | Read twice. |
| `how-to/farm.md` | One bad row refuses the whole file, and so does an implausible size, unless you give `--peak-kw`. | "Size" read as the file's, and `--peak-kw` seemed to excuse bad rows. |
| `how-to/adding-a-modbus-device.md` | Then run it without `--read-only`, which [moves the battery](../fixes/drivers/drivers.md#before-going-live) and tests its timeout. | As written, it ended with `NOT CHECKED` in a script. |
| `how-to/writing-a-rule.md` | That writes a table and a plot. | The table's rows with breaches were a surprise. |
| `how-to/trial.md` | A column `meter_file` or `mprn` in `sites.csv` can name another file | The example's folder did not match the table, and `mprn` was not explained. |
| `how-to/trial.md` | A feeder needs at least 8 farms. | Nothing said how to import files of mixed kinds. |
| `how-to/trial.md` | The payback is `--battery-price`, per kWh, over a year's fall in bills, with nothing taken off for wear, interest or upkeep. | Read twice. |
| `CONTRIBUTING.md` | one for every four cores | The Makefile says otherwise. |
| `CHANGELOG.md` | For a new farm's protection, add that key above the first table: 1.5% of the feeder's cap, and at most 200. | It read as a step for new farms. |
| `CHANGELOG.md` | so shorten the battery's, or set | The battery's what? |
| `cli/farm.py` | the controller is running: stop it first (sudo systemctl stop lowmere-farm) | Wrong: it was a second check in the same folder. |
| `cli/farm.py` | The charge on the battery's own display. Nothing is then asked. | A fragment that did not say what the option is. |
| `cli/farm.py` | By default a quarter of the battery's, within the farm's share. | A fragment that did not say what the option is. |
| `cli/farm.py` | By default, the one named like a time. | A fragment that did not say what the option is. |
| `cli/farm.py` | All that the farm used, sun included. Several are added up. | A fragment that did not say what the option is. |
| `cli/farm.py` | If not ISO 8601: '%d/%m/%Y %H:%M'... | Wrong: that form needs no option. |
| `cli/backup.py` | Even if it undoes later changes. | A fragment that did not say what the option is. |
| `cli/feeders.py` | Reset the least noise in sums. A farm that demands more refuses checks. | A fragment that did not say what the option is. |
| `cli/feeders.py` | No temporary cap on it will be lower. | A fragment that did not say what the option is. |
| `cli/init.py` | By whose clock the farms work: Europe/Dublin... | A fragment that did not say what the option is. |
| `cli/init.py` | Of prices and battery wear: EUR... | A fragment that did not say what the option is. |
| `cli/init.py` | By default it follows the length of a round. | A fragment that did not say what the option is. |
| `cli/tariff.py` | By whose clock the farms work: Europe/Dublin... | A fragment that did not say what the option is. |
| `cli/tariff.py` | Of prices and battery wear: EUR... | A fragment that did not say what the option is. |
| `cli/operators.py` | Print, for each replica, a form of your token that only it takes: for the page, or for a program. | Read twice. |
| `cli/proof.py` | Of the month and its times, if not the co-op's. | A fragment that did not say what the option is. |
| `cli/replicas.py` | Even if it still answers. No farm | A fragment that did not say what the option is. |
| `cli/replicas.py` | To grow from one: no copy of it will ever be started. | A fragment that did not say what the option is. |
| `cli/replicas.py` | By default, as many as it had. | A fragment that did not say what the option is. |
| `cli/replicas.py` | Of caps and rosters that you have already reviewed; it then asks nothing. | A fragment that did not say what the option is. |
| `cli/rounds.py` | Send every farm to its share, at once. | Wrong for farms that are cut off. |
| `cli/simulate.py` | For the farms' own randomness. | A fragment that did not say what the option is. |
| `cli/simulate.py` | Without it, the rule publishes whatever it likes. | A fragment that did not say what the option is. |
| `cli/status.py` | The runbook has an entry for each kind, given in brackets. | Wrong: the entries are in the list of alarms. |
| `cli/farm.py` | After the checks before going live, set `shadow = false` and restart it. | It told installers to go live by hand, where the manual uses `--go-live`. |
