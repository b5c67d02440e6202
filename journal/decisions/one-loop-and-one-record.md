# One live loop over a list of constraints, and one record

Date: 2027-01-10. Area: live-loop. Test: `tests/live_loop/test_every_constraint.py`.

**Problem.** Import, branches and export were three programs. `FeederLoop` was a `FeederController`, held one for each branch, and had 36 fields. Export had a controller of its own, with a fixed cap. A new owner got only what a dozen `inherit` methods picked by hand, and each field that they missed was a bug. The test rigs built the parent class, so they ran neither branches nor export.

**Step 1: the same decisions.** A `Constraint` has members, a direction, a parent and a cap by time. The meters and the checked live sum are two sources, each with `flow` (a least and a most) and `measure`. `decide.py` has a whole tick. All eight reference traces matched, once one quirk was put back: the urgent signal after an order skipped the farms on branches. That was a bug, and step 2 removed it.

**Step 2: the whole record.** The state is a tree of msgspec structs, stored as it is. Three ways were weighed, and only the last was built.

| option | |
|---|---|
| Keep `inherit`, and a test that lists each field | A new field is lost by default |
| Save everything | The meter checks hold arrays by farm, which must not be stored (P5). An old reading could release awards under a new owner's clock |
| Save every field. Leases, sources' readings and alarms' timers are plain attributes | A new field is kept by default. A takeover is a gap in the readings, and shares its code with a clock that was set back |

Until the cluster is upgraded, the record is written as format 4, with the whole state under a key that 0.6.0 skips. What the `inherit` methods knew about old records is now in `core/formats/draw_record.py`.

**What the whole record broke at first.** Keeping everything is not always stricter.

- The regulator's last low reading earned 20 s of credit over a gap that the meters' own mean also covered. An existing test caught it.
- Idle time that a fast clock had dated in this quarter-hour paid for a later surge. Found by reading. All credit is now dropped after a takeover, a gap or a change of clock.

**What the property test found.** It runs a continuing owner beside a new one, and the same flows under each kind of cap. It has 6 seeds, and was run on 60.

- A meter's finding of `lower` faded when it had no other meter to compare with, as at each takeover.
- A checking meter's last "over the cap" was not handed over, which cost one step towards a confirmed overload.
- Each takeover lost one step of the quarter-hour's mean. It now loses none if the next reading comes within 15 s of the last one stored.
- An absent farm's carried report could raise an alarm on export, but not on import.

Two differences between the directions remain, and the test leaves them out. A checking meter vouches only for import. A meter that reads over twice the cap is left out for import, while export goes by the worst meter.

**Figures,** on a busy machine.

| | 0.6.0 | before | after |
|---|---|---|---|
| lines in `core/live/` | 3,352 | 3,701 | 3,644 |
| fields of `FeederLoop` | 36 | 36 | 14 |
| stored record, with one and with two constraints | 1.4 to 1.6 kB, 2.3 to 2.6 kB | | 2.3 to 2.5 kB, 4.0 to 4.7 kB |
| a tick with its status, 12 farms, five kinds of feeder, two runs | 0.13 to 0.59 ms | | 0.22 to 0.68 ms |
| share of the optimum, 30 homes, seed 5: no meter, two meters, a hostile farm | 0.721, 0.912, 0.700 | | 0.721, 0.916, 0.700 |

Those studies have no takeover, and ran with the same day's other changes. Of 33 harsh seeds of whole nodes, 31 kept every promise. Seeds 107 and 215 fail at a farm, and did so before.

Owners of 0.6.0 and of this release took each other's records, in eight cases of faulty meters. Given the same record of 0.6.0 and the same readings, both decided the same in 12 of 15 runs. The other three had late meters, for which this release allows 10 s more and spreads its cut.

**What failed: the size.** The goal was under 3,352 lines. Step 1 made the package longer, and step 2 won back a little more than that. The rest is behaviour, and these deletions were weighed but not tried:

| | lines | why it stays |
|---|---|---|
| `SignDispute` | 55 | If one meter says import and the other export, either fixed choice breaches a cap under one faulty meter |
| `UnlistedExport`, for the import's blunter rule | 60 | That rule lapses every 15 minutes, and under a small export cap one lapse could be a breach |
| The meters' backfilled mean, merged into the readings' | 28 | It counts a meter's missing time as at the cap, which is no bound for the proof |

`MeasuredMean` and `CapBreach` are fields of the API, and `Measured` and `RecordedDraw` are stored, so those shapes of a quarter-hour stay too. A breach now has one rule, `is_breach`, which follows from the verdict. Export with no cap of its own uses it as well.
