# The report listed faults that never struck, and left out some that did

Date: 2027-01-09. Area: pages. Test: `tests/report/test_every_cap.py`.

**How it showed.** An independent check of studies and reports saw lost keepers and a crash listed for a study that applied neither. An independent check of the pages saw 90% of farms deaf under "No fault was injected".

**Cause.** The run recorded what was asked for, and the report read only part of that.

**Fix.** A study applies lost keepers, records only what it applies, and names what it skips. The report has deafness, and any unusual error of the meters.

**Test.** `test_a_study_applies_lost_keepers_and_names_the_faults_that_it_cannot_apply` in `tests/report/test_every_cap.py`.
