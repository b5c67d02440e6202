# A clock that was set just after a start overwrote readings

Date: 2027-01-09. Area: clocks. Test: `tests/farm/test_records.py`.

**How it showed.** A row of 1.8 kWh became one of 0.28. Found by an independent check of the farm and its drivers.

**Cause.** A row was taken up only at the start, by the wrong clock. A longer record then replaced it.

**Fix.** A row is the sum of parts, one for each run and pass (`farm/measured.py`). Naming a part by its first sample's time failed, when a clock
started at the same time twice, so it has its run's name too. The logbook keeps its format, and gains a table at its first write.

**Test.** `tests/farm/test_records.py`. On the real programs, 1.76 kWh grew to 2.01.

**Cost.** One more small row for each quarter-hour, for 60 days.
