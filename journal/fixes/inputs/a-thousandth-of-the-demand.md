# `farm import` still stored a thousandth of the demand

Date: 2027-01-05. Area: inputs. Test: `tests/farm/test_import.py`.

**How it showed.** An independent check imported `8,000` under `time,demand_w,status`, in rows with no status, and a column of kW named `Usage w solar`. Both were stored
a thousand times too low, with exit code 0.

**Cause.** Only a row that was wider than the header was doubted, and only a demand that was too high.

**Fix.** Between commas, every row must be as wide as the header. A mean under a 500th of the share, or of the battery's kW if that is more, is refused, however it came about.

**Test.** Three cases of `test_a_misleading_column_is_refused` in `tests/farm/test_import.py`.

**Cost.** A file whose rows leave out an unused last cell is refused, with the row. A farm that really uses so little gives `--peak-kw`.
Nothing in a file tells `8,5` kW from 8 kW and a status of 5, or a total that is reset every hour from real use: the printed mean is the check for those.
