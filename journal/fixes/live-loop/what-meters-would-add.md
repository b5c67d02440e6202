# What meters would add is only an estimate

Date: 2027-01-09. Area: live-loop. Test: `tests/report/test_every_cap.py`.

**How it showed.** Independent checks of the report found it 10 to 46% high in four cases.

**Cause.** It was all that the optimum gains from the freed room, of which Lowmere gets only a part.

**Fix.** This is still open. The gain is now multiplied by the part of the optimum that the run got within its reserves. That took one case from 32,900 to 31,200 a year, against a true 27,000. On four other fleets, over three days, it was 17 to 38% low. So no factor mends it. Only a second study, with meters, gives the figure.

**Test.** `test_what_the_report_says_that_meters_would_add_is_what_a_study_with_them_gains` in `tests/report/test_every_cap.py` is expected to fail.
