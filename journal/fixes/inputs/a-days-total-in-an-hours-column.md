# Home Assistant's total for a day was taken for an hour's

Date: 2027-01-09. Area: inputs. Test: `tests/farm/test_import_unread.py`.

**How it showed.** An independent check of others' bug reports imported a month's download, and got 92.5 kW for 2.5.

**Cause.** A figure's length came from the header, and empty cells were gaps.

**Fix.** A sensor with a figure in every few columns, up to an hour apart, has it shared out. A figure beside a gap refuses the file if it is over twice the highest that is not. Dropping every figure beside a gap is simpler, but loses sound readings.

**Test.** `test_a_days_total_in_home_assistants_download_is_not_taken_for_an_hours` in `tests/farm/test_import_unread.py`.
