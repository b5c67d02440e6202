# `tariff load` crashed on a time that has no date in UTC

Date: 2027-01-06. Area: inputs. Test: `tests/deployment/test_tariff.py`.

**How it showed.** An independent check of the clients gave it a time whose offset takes it out of the years 1 to 9999, and got a traceback. Nothing was loaded.

**Cause.** The time was only turned into a date in UTC after the file had been checked.

**Fix.** That is done as the cell is read, so the error names its row. It costs nothing.

**Test.** `test_a_time_that_has_no_date_in_utc_is_named` in `tests/deployment/test_tariff.py`.
