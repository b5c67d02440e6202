# Counting the charge

Date: 2027-01-08. Area: farm. Test: `tests/farm/test_gauge.py`.

No real hardware was tried. The battery is the tests': 200 kWh, 50 kW, a backup of 40, and an inverter with no reserve.

## The problem

[The lease](a-trial-for-the-gauge.md) was renewed in full by any move of the charge figure that did not look like flicker. Two rules for telling flicker were each broken
by the next check, and a dead figure that wandered over 1.2% ran the battery empty with no alarm (P8). The fault was of one kind: a figure could create permission.

## The rule

**The battery never discharges more than was counted into it.** The count starts at the first figure and follows the power figure, or the commands where those are more. It is saved, rounded down.
No later figure replaces it, so it doesn't matter what a dead gauge shows. Both flicker rules are deleted.

The lease stays, for a first figure that is dead already. It now grows only by twice the fall to a new low, or twice a rise that charging explains.

A count drifts, so the gauge has two small powers. It may lower the count by a tenth of the discharge and 1% an hour. And once it has followed a net discharge of four
gauge errors (26 kWh), it may raise the count by a tenth of the discharge since it last disagreed. So while the controller runs, the one sequence that still gains is a figure that follows the energy to within a tenth,
and that is just what a more efficient battery shows.

## Results

`tests/farm/test_gauge.py` drives the guard through random spells of charge and discharge, with a crash after three in ten. These are its loads on more seeds.

| dead gauge; 40 days each | backup spent, before | now | least charge now, kWh |
|---|---|---|---|
| stuck, after a jump up | 2 | 0 | 44.8 |
| flickering, by 0.1 to 100 kWh | 18 | 0 | 43.1 |
| a random walk | 21 | 0 | 43.4 |
| a sine | 16 | 0 | 43.6 |
| a falling sawtooth | 13 | 0 | 43.4 |
| any figure at all | 39 | 0 | 43.0 |

| sound gauge; 20 runs of two days, efficiency 0.92 to 0.98 where 0.95 is listed | kWh discharged, before | now | runs with a false alarm, before | now |
|---|---|---|---|---|
| prompt | 8,982 | 8,979 | 0 | 1 |
| in steps of 1% | 8,984 | 8,978 | 0 | 1 |
| 290 s late | 8,733 | 9,004 | 14 | 1 |
| both | 8,720 | 9,010 | 12 | 2 |

The one run in every row has a battery with under half its listed losses, which stays near its backup, so that the count falls 8 kWh behind. The other alarm was raised
inside the margin, where no discharge is wanted, and that has since been stopped.

## Options

| option | result |
|---|---|
| The lease alone, paid by net falls | Not built. A sound gauge needs some tolerance, and a dead one collects that in every cycle of charging |
| The count alone, never raised | Not built. A battery that is 1% better than listed each way loses 3 kWh of use in every full cycle |
| Set the count to any lower figure at once | Not built. One false zero would lock a full battery for good |
| Win back a tenth of the long stretch only | 4 of 5 runs at an efficiency of 0.98 raised an alarm, since short cycles drift too. Now 1 of 5 |
| Save no more lease than a trial, and forget recent charging in a crash | 9 of 12 runs with a late gauge raised a false alarm |

## An independent check

| finding | outcome |
|---|---|
| The inverter filled the battery during an outage, and the gauge's first figure afterwards was an old one. The battery stayed full for good | Fixed: the outage is settled only at the gauge's next report |
| A power figure with an offset of -0.3 kW emptied the count in three idle weeks | Fixed: under 0.5 kW of discharge that was not commanded is not counted |
| A dead figure that swung upwards during outages of ten minutes was believed, and the charge fell to 39 kWh | A stated limit, with a test that is expected to fail. An inverter that charged by itself gives the same first figure, and doubting it is the first row's bug |

A count that is far too low under a full battery can't recover by itself: there is an alarm, and the manual says how to start it again. Believing a figure that stays
at 100% would end that, but a gauge that dies at 100% would then spend the backup.

## What is left

- With an empty disk, or after over six minutes without samples from a gauge that had been sound, the figure is believed. The inverter may have charged by itself meanwhile. This is a stated limit.
- A gauge that is recalibrated upwards is believed only at a tenth of each cycle.
- The count is written every 0.25% of the battery and every five minutes: about 900 small writes on a day with a full cycle. Farms with a reserve, or with no backup, write none.
