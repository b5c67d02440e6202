# Shadow mode filed a battery's own charging as demand

Date: 2027-01-09. Area: farm. Test: `tests/farm/test_records.py`.

**How it showed.** A farm that used 20 kW had 80 in its statement. Found by an independent check of the farm and its drivers.

**Cause.** The cap check must count that charging, and the same figure was filed.

**Fix.** It is kept apart, [as assumed sun is](sun-that-never-shone.md). Older rows stay as they are.

**Test.** `tests/farm/test_records.py`.

**Cost.** None known.
