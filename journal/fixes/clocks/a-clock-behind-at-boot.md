# A clock that was behind at a boot ran the battery

Date: 2027-01-09. Area: clocks. Test: `tests/farm/test_records.py`.

**How it showed.** With the clock 400 days behind, keep full ended, the battery discharged, and readings were misdated. Found by an independent check
of the farm and its drivers.

**Cause.** The clock counted as right until a replica said otherwise, and TLS refused every replica.

**Fix.** Until a replica has been heard, a clock that is earlier than the saved outcome is wrong.

**Test.** `tests/farm/test_records.py`.

**Cost.** Such a farm's battery is idle, even over its share.
