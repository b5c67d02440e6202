# A small step back of the clock lost unwritten readings

Date: 2027-01-06. Area: clocks. Test: `tests/farm/test_records.py`.

**How it showed.** The clock was set back 15 s, just after a quarter-hour began. What the logbook had yet to write of the last one was lost: up to three minutes, or all of it while the disk fails (FRM-5).
Suspected by an independent check of the clients and connectors, and reproduced by the test.

**Cause.** In memory, any record of an interval replaced the one before. Only the logbook refused a shorter one.

**Fix.** Records in memory follow the logbook's rule.

**Cost.** None.

**Test.** `test_a_small_step_back_across_a_quarter_hour_loses_no_unwritten_reading` in `tests/farm/test_records.py`.
