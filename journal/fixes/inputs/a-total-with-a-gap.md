# A running total with one gap was imported as demand

Date: 2027-01-05. Area: inputs. Test: `tests/farm/test_import.py`.

**How it showed.** An independent check left one reading out of a total that is reset every hour. `farm import` stored the rest as demand, with exit code 0.

**Cause.** [The rule](totals-that-were-imported.md) asks that all falls come at the same minute. If the first reading after a reset is missing, the fall shows a row later.

**Fix.** A fall across a gap may have come at any minute in it. A first fix left such falls out, which let in a total with a gap beside most of its resets.
The second refused sound hourly readings among empty quarter-hours, whose every fall is across a gap. So the step is now the column's own. **Cost.** None.

**Tests.** `test_hourly_readings_among_empty_rows_are_no_running_total`, and three new cases of `test_a_bad_file_is_refused_whole_and_the_row_is_named`, in `tests/farm/test_import.py`.
