# A battery's columns, and a row's end, were passed over

Date: 2027-01-09. Area: inputs. Test: `tests/farm/test_import_unread.py`.

**How it showed.** An independent check of others' files got a battery counted as demand, and a day's energy as one hour's.

**Cause.** Only the word "battery" was looked for, and a column of ends was dropped.

**Fix.** A column of discharge refuses a file of imports. A row whose end is over a minute from where the spacing puts it refuses the file too, except where a change of the clocks leaves that open.

**Test.** `test_a_row_whose_end_is_not_the_next_rows_start_is_refused` and `test_a_batterys_flows_are_not_taken_for_demand` in `tests/farm/test_import_unread.py`.
