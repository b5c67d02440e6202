# A run's checks missed an operator's cap on a branch

Date: 2027-01-09. Area: pages. Test: `tests/report/test_every_cap.py`.

**How it showed.** An independent check of studies and reports capped a cut-off branch during a simulation. It drew 351 of 70 kW. The report said "No breaches", and `verify` passed.

**Cause.** A change whose target was not a feeder's id was skipped. Changes of branches and of the export cap were not read at all.

**Fix.** Branches' temporary caps are read, and each action records its feeder's branches and export cap as data. `verify` counts a breach even after the roster has changed. The report now has 4 breaches, and `verify` exits with 1.

**Test.** The first three in `tests/report/test_every_cap.py`.
