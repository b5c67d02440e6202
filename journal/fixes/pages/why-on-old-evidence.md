# `why` failed on evidence from before the terms were stored

Date: 2027-01-05. Area: pages. Test: `tests/hostile/test_odd_requests.py`.

**How it showed.** For such a round, `lowmere why` and the page gave an internal error.
It was already on record when an independent review of 2ad6c1b listed it as a bug.

**Cause.** The breakdown took the missing allowance for one of no slots.

**Fix.** The round's outcome and reason are given, with a line that its terms were not stored. They can't be worked out
afterwards.

**Test.** `tests/hostile/test_odd_requests.py`.

**Cost.** In the API, `firm` is null for such a round.
