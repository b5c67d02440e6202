# The journal

Each entry records a problem, the options that were tried with their numbers, and what failed. Entries stay as they were written, so
older ones describe designs and files that have since been replaced. [The manual](../docs/README.md) describes what is built now.

| folder | what it holds |
|---|---|
| [decisions](decisions/README.md) | designs with a real trade-off; the key ones are below |
| [measurements](measurements/README.md) | timings, savings and independent checks |
| fixes, by area | [live loop](fixes/live-loop/README.md), [export](fixes/export/README.md), [cap check](fixes/cap-check/README.md), [clocks](fixes/clocks/README.md), [store](fixes/store/README.md), [farm](fixes/farm/README.md), [drivers](fixes/drivers/README.md), [inputs](fixes/inputs/README.md), [keys](fixes/keys/README.md), [pages](fixes/pages/README.md), [tests](fixes/tests/README.md) |

An entry starts with its title, and a line with its date, area, test and any later entry that supersedes it.
After adding one, run `.venv/bin/python scripts/journal.py index`. `make lint` checks the links.

## Key decisions

| decision | entries |
|---|---|
| Every feeder is steered by one signal, whose grants fit measured room | [one signal](decisions/one-signal.md), [a takeover in mid-rise](decisions/a-takeover-in-mid-rise.md), [cuts that chased noise](decisions/cuts-that-chased-noise.md), [a battery that starts late](decisions/a-battery-that-starts-late.md), [gain check](decisions/gain-check.md), [pooled probes](decisions/pooling-the-meters-probes.md), [two meters](decisions/two-meters.md) |
| One loop steers every cap, from one record that a new owner takes over whole | [one loop and one record](decisions/one-loop-and-one-record.md) |
| No replica holds anything that a tick needs | [carried shares](decisions/farms-carry-the-replicas-shares.md), [sealed datagrams](decisions/sealed-datagrams.md), [a light load](decisions/a-light-load.md), [the first runs at scale](decisions/a-load-that-does-not-collapse.md) |
| A replica's work follows what changed | [many feeders](decisions/many-feeders.md), [the copy as a log](decisions/the-copy-as-a-log.md), [history leaves the store](decisions/history-leaves-the-store.md), [the round's turnaround](decisions/the-rounds-turnaround.md), [the extra CPU](decisions/where-the-extra-cpu-went.md), [the upgrade gate](decisions/the-upgrade-gate.md) |
| Meters win back what caution costs | [one meter vouches](decisions/one-meter-vouches.md), [room beyond the awards](decisions/room-beyond-the-awards.md), [absent farms as a group](decisions/absent-farms-as-a-group.md) |
| A farm sets its battery in one place, and holds its own timed limits | [one decide](decisions/one-decide-at-a-farm.md), [demand counts once it is proved](decisions/demand-counts-once-it-is-proved.md), [timed caps](decisions/timed-caps-in-both-directions.md) |
| With no meters, farms add up their own draws under proved one-time pads | [the live sum](decisions/the-live-sum.md) |
| A small hourly check allows a fallback allowance and awards, and what can't be seen is reserved for | [a small check](decisions/a-small-check.md), [the guard](decisions/the-guard.md), [one farm's word](decisions/one-farms-word.md), [a weeks fallback](decisions/a-weeks-fallback.md) |
| Each farm has its own tariff, and a co-op can try it on its own files | [tariffs](decisions/tariffs.md), [their changed tests](decisions/replaced-tests-tariffs.md), [the trial](decisions/trial-on-meter-files.md) |
| A price shares out scarce power | [bids](decisions/bids.md), [unused awards](decisions/awards-that-go-unused.md), [light and heavy days](decisions/light-and-heavy-days.md), [passing them on, which was taken out](decisions/passing-awards-on.md), [fairness](decisions/a-fair-share-of-the-room.md) |
| A round is a fenced log in etcd: store first, then speak | [round log](decisions/round-log.md), [failover](decisions/failover.md), [ownership and connections](decisions/ownership-and-connections.md) |
| Relays hold farms' connections and add up their shares | [relays that add](decisions/relays-that-add.md), [100,000 farms](decisions/a-hundred-thousand-farms-live.md), [reconnection storms](decisions/reconnection-storms.md), [fewer wake-ups](decisions/fewer-wake-ups.md), [memory](decisions/a-relays-memory.md), [the tests that changed](decisions/replaced-tests-relays.md) |
| A replica votes only on a disk that is known to be current | [start gate](decisions/start-gate.md), [resuming on a proved disk](decisions/resuming-on-a-proved-disk.md), [damaged disks](decisions/damaged-disks.md), [an outside copy](decisions/an-outside-copy.md) |
| A farm obeys only what a majority signed | [majority signatures](decisions/majority-signatures.md), [signers repeat the inequality](decisions/signers-repeat-the-inequality.md), [what a cheat keeps](decisions/what-a-cheating-replica-keeps.md), [revoking replicas](decisions/revoking-replicas.md), [a token for each replica](decisions/a-token-for-each-replica.md) |
| A version bears the number of its hour | [wrong clocks](decisions/wrong-clocks.md), [restore](decisions/restore.md) |
| Farms hold the masks, and every value is proved in range | [private sum](decisions/private-sum.md), [range proofs](decisions/range-proofs.md), [privacy attacks](decisions/privacy-attacks.md), [cheating replicas](decisions/cheating-replicas.md) |
| Relays add up their farms' shares, and a check does not wait for the last | [partial sums](decisions/partial-sums.md), [the last farm](decisions/the-last-farm.md), [after the deadline](decisions/after-the-deadline.md), [the round's rooflines](decisions/the-rounds-rooflines.md), [pacing the deals](decisions/pacing-the-deals.md), [100,000 farms again](decisions/a-hundred-thousand-farms-again.md), [compiling at install](decisions/compiling-at-install.md), [their changed tests](decisions/replaced-tests-rounds-and-sums.md) |
| A farm hides just the time that the live sum lacked it | [three subtractions](decisions/three-subtractions.md) |
| Learning cannot widen a limit | [limits control learning](decisions/limits-control-learning.md), [merge rules](decisions/merge-rules.md), [liars](decisions/liars.md) |
| Plans carry leftover value, the price is learned, and a step weighs what it gains | [a better planner](decisions/a-better-planner.md), [learning the price](decisions/learning-the-price.md), [what it lacked](decisions/what-the-price-lacked.md), [the tests that this changed](decisions/replaced-tests-the-price.md), [its changed tests](decisions/replaced-tests-weights.md) |
| The inverter enforces the hard limits | [the inverter keeps the backup](decisions/the-inverter-keeps-the-backup.md), [drivers that prove what they rely on](decisions/drivers-that-prove-what-they-rely-on.md) |
| With no known reserve, a battery does not discharge | [a reserve that is seen to hold](decisions/a-reserve-that-was-only-read-back.md), and before it, [discharge as a lease](decisions/discharge-as-a-lease.md), [its changed tests](decisions/replaced-tests-backup-lease.md) |
| Devices are data, and the farmer has a page | [batteries that farms own](decisions/batteries-that-farms-own.md), [the farmer's page](decisions/the-farmers-page.md) |
| Branches and export are constraints like the feeder's cap | [branches and export](decisions/branches-and-export.md), [exports in the live sum](decisions/exports-in-the-live-sum.md), [export shares and branches](decisions/export-shares-and-branches.md), [branch meters](decisions/branch-meters.md), [curtailing less](decisions/curtailing-less.md) |
| The network operator sends caps, and gets a signed record | [OpenADR](decisions/openadr.md), [version 3](decisions/openadr-3.md), [the month's proof](decisions/the-months-proof.md) |
| Real and simulated farms run one controller | [one battery controller](decisions/one-battery-controller.md), [lockstep by counting messages](decisions/lockstep-by-counting-messages.md) |
| Histories are checked by code that shares nothing with the product's decisions | [history check](decisions/history-check.md), [schedules](decisions/schedules.md), [whole nodes](decisions/whole-nodes.md), [checking the closed loop](decisions/checking-the-closed-loop.md) |
| The manual is short, and leaves internal rules to the code | [a shorter manual](decisions/a-shorter-manual.md) |
| Stored data is converted as it is read, and input files have one reader | [stored format 2](decisions/stored-format-2.md), [one reader for tables](decisions/one-reader-for-tables.md) |
