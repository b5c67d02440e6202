# A gauge at 100.4% idled a full battery

Date: 2027-01-09. Area: farm. Test: `tests/drivers/test_kinds.py`.

**How it showed.** The battery counted as silent, and so stayed full. Found by an independent check that tried other projects' public bug reports.

**Cause.** Percent had no tolerance, and SunSpec had its own copy of the rule.

**Fix.** `stored_kwh` takes from -5% to 120% as empty or full, for every unit and driver.

**Test.** `tests/drivers/test_kinds.py`.

**Cost.** None known.
