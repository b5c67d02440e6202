# Narrower ranges showed a large farm's import

Date: 2027-01-09. Area: export. Test: `tests/live_loop/test_export.py`.

**How it showed.** A reading of the limits against P5 found it.

**Cause.** Near an export cap, the widest ranges of the live sum were cut from the top. What those farms drew above that left the sum, and came back as a step.

**Fix.** [The narrowing](../../decisions/curtailing-less.md) is deleted. It bought only money.

**Test.** `test_a_large_farms_import_stays_in_the_sum_while_export_is_near_its_cap` in `tests/live_loop/test_export.py`.

**Cost.** With no meters, more sun is curtailed. These are all of this release's changes to export together, against 5aab0686: 50 farms, three days, 8% late or reconnecting, and an export cap of 55% of the idle peak. One study each; none had a breach.

| sun | seed | meters | of the optimum, before and after | curtailed kWh, before and after |
|---|---|---|---|---|
| as generated | 11 | none | 0.875, 0.875 | 60, 337 |
| | 12 | none | 0.841, 0.842 | 120, 790 |
| | 11 | two | 0.965, 0.966 | 35, 34 |
| | 12 | two | 0.950, 0.950 | 61, 36 |
| tripled | 11 | none | 0.975, 0.976 | 941, 1,439 |
| | 12 | none | 0.957, 0.958 | 1,288, 2,169 |
| | 11 | two | 0.982, 0.982 | 455, 184 |
| | 12 | two | 0.968, 0.968 | 391, 190 |

The part of the optimum values all sun as sold, so it does not show that loss.
