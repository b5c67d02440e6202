# A thief's bar on rises in shares never ended

Date: 2027-01-05. Area: keys. Test: `tests/enrolment/test_kept_gap.py`.

**How it showed.** An independent check stored NaN as the time until which no share may rise. The confirmation kept it, and no time is later than NaN,
so no farm would ever have been told of a higher share, and one that joined would have had none.

**Cause.** `min` gives its first argument when the two can't be compared.

**Fix.** The latest time that a true recovery could have set comes first.

**Test.** `tests/enrolment/test_kept_gap.py`.

**Cost.** None.
