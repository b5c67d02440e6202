# The promise check, repeated after the last fixes

Date: 2027-01-08. Area: tests.

A checker who wrote none of the code repeated the check at 2829bc55, with new seeds. The two runs went side by side on a busy machine, and each was run once.
**Neither lost data or gave a wrong answer. One broke a rule of USR-4, and a scripted trial broke P8.** [The results page](../../docs/results.md#the-promises) has each promise's verdict.

| check | seed | replicas, meters | ending | rounds, published | faults | calls | broken |
|---|---|---|---|---|---|---|---|
| `benchmarks/promises`, 6 minutes | 401 | 5, 0 | `recover` | 84, 49 | 29 | 15,088 | USR-4, in 7 of 978 cases |
| a checker that shares no code with the project, 5 minutes | 402 | 3, 2 | `restore` | 63, 52 | 33 | 9,248 | nothing |

Only the second exercised ORD-2 and BAK-3. Six minutes reached just seven of the first one's kinds of replica fault, and neither run had branches or changed the list of replicas.

## USR-4: two keepers of one group

The rule is that the draw is measured whenever a majority of replicas has been well for 30 s. Farms f02, f04 and f06 were one group of keepers.

| second | what happened |
|---|---|
| 201 | f06 was paused, and the other two carried on |
| 237 | f06 rebooted, so it no longer held the epoch |
| 240 | the last signal |
| 248 | f02 was cut off |
| 250, 260 | two ticks gave no sum |
| 253 to 258 | seven reads of `status` showed no draw |
| 261 | a new deal gave a signal |

Rounds went on, and no sound farm was left without a signal, so this cost only time. A supervisor was also paused, but not the owner's.
The owner leaves a group that is one keeper short as it is for some minutes, to save deals for real failures (`_needs_deal`). Dealing as soon as a keeper is known to have rebooted
should close this gap, at 15 KB a farm each time. That was not tried, and the rule was left as it is.

## P8: the flickering gauge (8638dee7)

These trials used the tests' farm: 200 kWh, a backup of 40 kWh, and no reserve in the inverter. The last drove the lease alone.

| gauge | result |
|---|---|
| stuck at 55 and 55.1 kWh in turn, with three restarts of any kind | the backup is kept |
| stuck at 55 and 57 kWh in turn, with the disk kept | **46.8, 40.4, 37.9 and 31.5 kWh** after none to three stops or crashes |
| the same, with the disk lost each time | 46.8, 40.0, 33.2 and 26.3 kWh |
| dead, and wandering over three values within 0.9% | the backup is kept |
| the same within 1.2% | **2.4 kWh**, with no alarm. The stated limit was 2% |
| sound, in steps of 1%, prompt or 297 s late; charged by 2 kWh from 49.9, 51.9 or 69.9, and then discharged | no alarm |
| the same from 47.9 kWh | **taken for stuck**; it was not before that commit |
| sound, in steps of 1%, going up and down by 3 kWh | **taken for stuck** after 3 cycles at 60 kWh, and 12 at 120; before, not in 59 |

Only one of the two remembered figures is saved, so a restart can earn a new lease. And a true return to the figure before counts as flicker, while charging pays back only part of the lease.

## Prices before the outcome (b87e928e)

A farm was booted with its own, an old and an empty disk, after a change of prices and cap in mid-round. Each had the new prices when it took the outcome, and nothing was worse than before.
It still goes back to the round's prices at the `Open`, until the next message. With an old or empty disk, the cut is also not in force from the outcome until that message. All four messages are sent together.

## The changed tests

| commit | as strict? |
|---|---|
| 23c737e4 | **No.** Every assertion and limit is kept, but following a cap and a pause are now tested before the clocks jump, and no longer after. The failure that this avoids was the product's: unequal grants |
| 2829bc55 | It only adds a test, which records that as an open bug. It fails for the stated reason, with 7 kW against 26 |
| 26fa3b81 | Nearly, by reading. `lowmere verify` now excuses a report that no history has, in sums from the run's end on. One that differs is still caught, and the schedules' checker is as it was. But it also excuses an older report that stands in within such a sum, and no test came with it |
