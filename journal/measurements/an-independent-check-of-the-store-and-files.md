# An independent check of the store and files

Date: 2027-01-08. Area: keys. Test: `tests/farm/test_import.py`.

It looked for wrong answers, lost data and leaks in what is new since 0.4.1, from the code and the user docs alone.

## Finds

| promise | what happened | the rule now |
|---|---|---|
| USR-2 | An old `data` was put back under a running replica. A clean stop then vouched for it, and it voted. So did one that was put back before etcd was killed, if it had all that the supervisor last saw | Only the log's folder that etcd ran on, held open meanwhile, is resumed or vouched for, and only if its log is as long as was seen |
| USR-2, OPS-6 | With the share of `outside_copy` not mounted, the bare mount point passed for "no copy yet". A rolled-back lone replica let a removed login in | The disk notes that it has written a copy, and a missing one is then an error. Comparing devices was rejected: `data` may be on a volume of its own |
| OPS-1 | A restore into a store that was behind kept that store's cancelled cap as a "later" one. A lone replica does such a restore by itself | A store with no change of its own has no later caps |
| FRM-5 | `Heat pump load`, `Gas consumption`, `Max demand` and `Grid consumption` were taken for demand, and irradiance for solar | A column is guessed only if every word of its name is known. The list of forbidden words could never be whole |
| FRM-5 | Negative export raised demand. A battery's flows stayed in import and export. `PV (kW)` beside `Demand (kW)` was dropped. `period ending`, `Time (UTC)` and a last row at `00:00` moved times. `00:00-00:15` was an offset | Each is read rightly, or refused |
| OPS-8 | A cap from 01/03/2026 to 01/04/2026 in `caps.csv` ran from 3 to 4 January. A feeder's id in another case escaped the review of caps | Only a series is expected to have consecutive days |
| | A traceback for a file with 30 empty lines. Refusals of `time,local time,demand_kw`, which 0.4.1 read, and of a `#` note that a spreadsheet had padded | Fixed |
| P8 | With no reserve in the inverter, each restart behind a stuck gauge discharges further: 29 kWh were left of a backup of 40 | **Open.** It had been called a limit, but restarts are in the fault model |

Two cases are left. A copy under half a second old that overwrites a running etcd's files in place is not seen. Nor is an unmounted share, by a disk from before the first copy.

## Changed checks

| change | as strict as before? |
|---|---|
| [The battery's tests](replaced-tests-battery.md) | With a reserve, yes. **With none, no**, as that list says: 0.4.1 kept the backup behind frozen power and charge, and through restarts behind a stuck gauge. MQTT has no reserve by default. The second had no test, and now has one that is expected to fail. The SunSpec tests are as strict |
| [Keys and clocks](replaced-tests-keys-and-clocks.md) | Yes, but for one: rotated keys that a thief put back were shut out by the confirmation, and now only when the farm next connects. The inverted tests of clocks ask for a refusal where they asked for a success, and then for the success too. Of the twelve older tests, only `test_member.py` was compared |
| `tests/store` | Yes. The deadline of `test_member.py` is tighter, and a killed etcd now rightly keeps its id. Three tests that were expected to fail are gone, and not fixed by default: one is inverted, and two pass only with `outside_copy`. `docs/limits.md` states them |
| `tests/farm/test_import.py` | Yes. Two marks of open bugs are gone. A change of step was refused, and now has its values checked. One rising file needs `--insist`, with the same assertion |
| The outside probes' runner | Yes. Only import paths differ |

## Tried without success

By reading, not by running:

- Proofs that are delayed, claimed twice, left with a paused holder, or kept through a rejoin or `recover`.
- A bound token at another replica, its public key as an old token, and a cookie as a token.
- A fork forged by a stranger or another farm. Keys from before the last eight rotations do revoke the farm, as the code says.
- Reused round numbers, and a thief's version trusted again, after `skip-rounds`.
- New records that go through the converters of format 1.
- Late, retained and mixed MQTT messages, and the proof of SunSpec's timer.

Files laid out like Enphase's, SolarEdge's and Octopus's gave the right draw. Compact and dotted times are refused.
