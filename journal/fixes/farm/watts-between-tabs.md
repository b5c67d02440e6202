# Watts with a thousands point were imported from a file with tabs

Date: 2027-01-06. Area: farm. Test: `tests/farm/test_import.py`.

**How it showed.** `20.000` W was stored as 20 W, beside rows such as `950` (FRM-5).
Suspected by an independent check of the clients and connectors, and reproduced by the test.

**Cause.** Such a number was refused as doubtful only between semicolons.

**Fix.** It is refused between tabs too.

**Cost.** A file with tabs whose watts really have three decimals must be rounded first.

**Test.** `test_so_are_watts_that_may_have_a_thousands_point_between_tabs` in `tests/farm/test_import.py`.

A later independent check found that `+20.000` still got through, as 20 W. A plus sign is now allowed for, and the test has that case.
