# Export shares went to farms with no sun

Date: 2027-01-09. Area: export. Test: `tests/sim/test_constraints.py`.

**How it showed.** Once [the live sum's ranges were no longer narrowed](narrow-ranges-showed-a-large-farm.md), feeders with no meter curtailed 1.5 to 6.6 times as much.

**Cause.** Leases must leave room for one farm's false report, which can be more than the whole cap. Shares need no such room, but they were dealt to every farm with an export connection.

**Fix.** Without two meters, farms that have declared sun get their shares first. The tests' feeder with one large farm goes from 65% of its export cap to over 90%.

Curtailed kWh, on 50 farms for three days, with 8% late or reconnecting and a cap of 55% of the idle peak. Each farm's `export_kw` is at least its `import_kw`, as by default. One study each.

| sun | seed | with narrowing | without | sun first |
|---|---|---|---|---|
| as generated | 11 | 763 | 763 | 666 |
| | 12 | 1,864 | 1,879 | 1,493 |
| tripled | 11 | 2,397 | 4,182 | 2,426 |
| | 12 | 3,691 | 8,607 | 4,596 |

**It gains nothing where farms with no panels are already listed with no export.** The same fleets then curtail 337, 791, 1,296 and 1,999 kWh, against 44, 114, 800 and 995 with narrowing. Their widest range is 526 to 661 kW. A sum can't tell that farm's true import from a false one unless its range is cut, which is what showed its draw. A second sum of exports alone would show the first farm to export each morning. Two meters end the loss.

**Test.** `test_a_large_import_connection_hides_no_export_and_takes_no_farms_share` in `tests/sim/test_constraints.py`.
