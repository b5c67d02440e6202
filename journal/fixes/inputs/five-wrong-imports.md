# `farm import` stored wrong figures from five kinds of file

Date: 2027-01-05. Area: inputs. Test: `tests/farm/test_import.py`.

**How it showed.** Each of these was imported with exit code 0, and set the farm's part of the checked sum for a week.
Found by an independent review of 2ad6c1b.

| file | stored | now |
|---|---|---|
| `Usage,solar_kw` with `--unit kWh` | 3 kW of solar as 12 | a name's unit wins; a `--unit` that fits no column is refused |
| a total that is reset at midnight | 388 kW for 8 | refused, if it rises four times as often as it falls |
| a stray `"` in an unused column | 51 rows of 672 | each line is parsed alone, strictly |
| watts as `8,000`, before an empty cell | 0.008 kW for 8 | between commas, a row that is wider than the header is refused |
| `Usage (kW h)`, `kW-h`, `w/o` | 2 kW for 8 | such a name gives no unit, so `--unit` is asked for |

**Cause.** Each rule in `farm/meter_file.py` was too lenient.

**Fix.** As in the table.

**Test.** New cases in `tests/farm/test_import.py`. Three older tests gave a `--unit` that contradicted the name `demand_kw`; their columns are renamed, and they assert the same.

**Cost.** Some harmless files are now refused, with the row: one with a trailing comma on every row but the header, or a quoted cell that spans lines.
