# `--demand-column`, given for one file, dropped the others' solar

Date: 2027-01-09. Area: inputs. Test: `tests/farm/test_import_unread.py`.

**How it showed.** An independent check of the trial got a saving of 0 a year, for 48,600.

**Cause.** No solar column was guessed beside a chosen column, since that may be net of the sun.

**Fix.** If the chosen column's name says that it is demand, solar is read as it is with no option. Otherwise [the file is refused](solar-columns-left-unread.md) until an option settles it.

**Test.** `test_solar_is_read_beside_a_chosen_column_that_is_named_as_demand` in `tests/farm/test_import_unread.py`.
