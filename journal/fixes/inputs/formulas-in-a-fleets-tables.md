# A name that began with `=` was written as a formula

Date: 2027-01-09. Area: inputs. Test: `tests/fleet/test_importer.py`.

**How it showed.** An independent check of the studies found such cells in `sites.csv` and `compare.csv`.

**Cause.** Three writers of tables did not escape text.

**Fix.** They share one writer that does, and rosters are read with the apostrophe taken off. Refusing such names would have shut existing folders.

**Test.** `test_a_name_that_a_spreadsheet_would_run_is_written_as_text_and_read_back` in `tests/fleet/test_importer.py`.
