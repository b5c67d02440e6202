# "Why this allowance?" had a table that disagreed with its sentence

Date: 2027-01-09. Area: cap-check. Test: `tests/page/test_terms.py`.

**How it showed.** An independent check of the pages read 1,866 kW over the cap, above a table with 607 to spare.

**Cause.** The sentence is about the week's worst day, which closed the quarter-hour. The table had only the check that is left once it is closed.

**Fix.** A closed quarter-hour has a column for the worst day.

**Test.** `tests/page/test_terms.py`.
