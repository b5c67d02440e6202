# Stored formats 2 and 3 had data but no test

Date: 2027-01-09. Area: tests.

**How it showed.** A review of the tests found that they had been taken out.

**Cause.** Another test imported a function that their change had removed.

**Fix.** The tests are back, and that import is mended. They passed unchanged.

**Test.** `tests/upgrade/`.
