# The report counted no breach of a branch for the rivals

Date: 2027-01-09. Area: pages. Test: `tests/report/test_every_cap.py`.

**How it showed.** An independent check of studies and reports saw uncoordinated batteries draw 662 kW through a branch of 300, with 0 breaches.

**Cause.** The table and the headline used a count that knew only the feeder's import cap.

**Fix.** `Accounting.caps` lists every cap, and `breaches` is the only count. Rivals get a perfect limiter under an export cap, and scale their shares by a branch's temporary cap.

**Test.** `test_the_report_counts_the_rivals_breaches_of_a_branch` in `tests/report/test_every_cap.py`.
