# A time column's name was not heeded

Date: 2027-01-09. Area: inputs. Test: `tests/farm/test_import_unread.py`.

**How it showed.** Found by an independent check of the import. With `--timezone Europe/Dublin`, a file headed `Time (GMT)` was read an hour early all summer, so a trial gave a peak of 368 kW for a true 408. So were `Time (UTC+01:00)` and a column of zones that held `UTC`. Rows under `Time to` or `Period ended` were dated by their start.

**Cause.** Only the bare word `utc` stated a zone, and only `end` or `ending` an end.

**Fix.** GMT, UTC and an offset are read from the time columns' names, or from a column of zones with one value. `--timezone` does not fit a file if its offset differs at any row. A name with a word for local time, such as `GMT/BST`, or a place after its offset, such as `(UTC+01:00) Bern`, still needs the option.
At first any other word did, so an independent check had `Time (GMT/UTC)` and `Reading time (GMT)` overruled.

**Tests.** `test_a_zone_that_the_file_states_is_used_and_not_overruled` and the two after it, in `tests/farm/test_import_unread.py`.

**Cost.** A file that says GMT and holds summer time must have its column renamed.
