# A gap in one column was imported as 0

Date: 2027-01-09. Area: inputs. Test: `tests/farm/test_import_unread.py`.

**How it showed.** An independent check of the connectors made one of two summed columns `unavailable` for three days. They were stored as 20 kW, for 80.

**Cause.** A missing part of a sum counted as 0, for the sake of day and night rates, and of inverters that sleep.

**Fix.** An empty cell is 0 only among columns that never overlap. Where demand is worked out from solar, a missing figure is a gap unless it looks like a night: under 20 hours, with little sun on either side. Making every such row a gap would lose each night of an ordinary file.

**Test.** `test_a_gap_in_one_of_the_columns_that_add_up_is_a_gap`, and the two after it, in `tests/farm/test_import_unread.py`.

**What an independent check of the fix found.** Rates that meet in one row were taken for columns with gaps, and an array that was built later emptied the first one's sun. An empty export, and solar beside demand, were still 0. So columns now take turns if each is often alone, and every column of solar or export is judged by itself.
A second check found that this took `unavailable` for an idle column. Except from solar, it is now always a gap.
