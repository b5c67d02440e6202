# An independent check of the fixes to the live loop, devices and tariffs

Date: 2027-01-10. Area: farm. Test: `tests/drivers/test_endings.py`, `tests/tariffs/test_odd_peaks.py`, `tests/coordinator/test_small_branch_alarms.py`, `tests/coordinator/test_removed_feeders.py`.

An independent check ran the real programs of 077b0f0d as separate processes, with loads, batteries and meters played over MQTT, on three busy cores. Demand charges were run in `lowmere study`. Five set-ups were too slow for their first round, and gave no result.

## Finds

| find | at 077b0f0d | without the trigger | 0.7.0 | after its fix |
|---|---|---|---|---|
| [An export share grew with its connection](../fixes/export/a-share-grew-with-its-connection.md), under a cap of 1,000 kW | 1,137 kW, in one run | not run | 0 kW | 844 kW |
| [A heavy day that returned was not shaved](../fixes/farm/a-heavy-day-that-returned-was-not-shaved.md) | a peak of 61 kW, twice | 37 kW | 37 kW | 37 kW |
| [The neighbours' solar hid an overload](../fixes/pages/solar-next-door-hid-an-overload.md) of 165 kW on 100 | only a notice, in one run | no result | not even a notice | `over_cap` |
| [A paused relay called a new feeder removed](../fixes/farm/a-stale-relay-called-a-feeder-removed.md) | one run of two | not run | not run | not in one run |
| [Joining had no words in `farm status`](../fixes/pages/joining-was-put-down-to-another-release.md) | every farm | | | only its test was run |

Each fix has a test that fails without it, though the last was not seen to. The first and third each leave a case open, which is in the known issues.

## What held

| what was tried | result |
|---|---|
| Two meters, five steered batteries, two sites with none and two in shadow mode | The draw settled at 591 of 600 kW, with no alarm and no silent farm. The other four sent no value |
| The same with eight steered batteries, and both meters a quarter low | `meter_reads_low` within four minutes. But the probe exited with 1: while the meters were still being tested, the last 100 s had a mean of 906 of 800 kW, and all five minutes about 785. The run ended there, and 0.7.0 was not run, so the quarter-hour is not known to have held |
| Removing a feeder while its batteries charged | Charging stopped within 10 s, and `farm status` said why. A farm then joined its new feeder |
| Making a feeder again while its old farm dialled | The farm was no longer told of a removal, and connected once it had joined again |
| Timed caps on export that the shares fit, and don't | The first cost no solar. The second was held, also with no replica, though a farm had refused its listing and so no lease was given |
| Earlier probes: a low meter left alone on import and on export, charging ahead of a cut, an export cap shown as held, curtailment on a small branch and at a site's limit, the draw in the signal, a field missing from `--sent` | All eight exited with 0. Their controls were not run |
| After the fix for heavy days: one odd day in May, and weekend load under a weekday charge | Both exited with 0, at 26 and 17 kW as before. The two fleets of [the decision](../decisions/demand-charges.md#odd-days) were not run again |

The Huawei, the meters' status, Home Assistant's read-back, totals in meter files, currencies, the floors and a lost meter's offset were only read. No rolling upgrade was run.

## The tests that those changes altered

All are as strict, but for two that changed with cause.

- `tariffs/test_likely_mistakes.py` asks for a doubt, where the open test asked for a refusal of every such factor. The test on a cluster shows that the doubt refuses the terms without `--insist`.
- `drivers/test_endings.py` now expects a Huawei to charge, and adds that it stops once its computer has failed.

The test that replaced the one on the sum of charging is stricter: it checks that no sum opens, also in shadow mode. Two tests of removed feeders now run the relay's watch for three beats, with the same assertions.

## Leads, from reading only

- A sound SunSpec meter that always gives 0 Hz would count as lost whenever the grid reads exactly 0 W. So may any meter in a power cut.
- A lone meter that reads a third of the truth, after its partner is lost, is taken at its word in the verdict once the true draw passes twice the cap.
- The farmer's page counts requests for the weather among its "messages to the co-op".
