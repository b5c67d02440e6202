# Solar and export columns were dropped in silence

Date: 2027-01-09. Area: inputs. Test: `tests/farm/test_import_unread.py`.

**How it showed.** An independent check of the trial gave `Demand (kW)` beside `PV`, `Export (kW)`, two arrays or a misspelling. Each farm lost its solar.

**Cause.** Beside a known demand column, anything unclear was taken for nothing.

**Fix.** Every column is accounted for. Numbered arrays add up, and a plain export is read. An unread column that has figures, and resembles a flow that the result would miss, refuses the file. The others are named.

**Test.** `test_a_column_like_solar_or_export_is_read_or_refused` in `tests/farm/test_import_unread.py`.
