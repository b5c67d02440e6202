# `lowmere.research` left curtailment out

Date: 2027-01-09. Area: export. Test: `tests/report/test_every_cap.py`.

**How it showed.** An independent check of studies and reports got 21 breaches from Python for a run with none.

**Cause.** Curtailment was an optional argument.

**Fix.** A dispatch is one `Powers`, with no defaults.

**Test.** `test_research_counts_curtailment_as_the_summary_does` in `tests/report/test_every_cap.py`.
