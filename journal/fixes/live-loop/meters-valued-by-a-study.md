# The report's figure for what meters would add was a third out

Date: 2027-01-09. Area: live-loop. Test: `tests/report/test_every_cap.py`.

**How it showed.** An independent check of the report found 32,900 a year for a true 27,000. On four other fleets the figure was 17 to 38% low.

**Cause.** It was what the optimum loses to the reserves, times the part of the optimum that the run got. Meters also change the bids, the noise and the curtailment. Correcting the reserves that it used only brought it to 31,200.

**Fix.** The report studies the same fleet with meters, under the run's rule, seed and farms' faults, and gives the difference over the days after the first. A run of one day can show no gain, since its last charging is never used, and the report then says so.

**Test.** `test_what_the_report_says_that_meters_would_add_is_what_a_study_with_them_gains` in `tests/report/test_every_cap.py`.

**Cost.** A report with no meters takes one more study, or two for a simulation. Beyond 35,000 farm-hours, or with a custom rule or model, it gives no figure and says how to get one.
