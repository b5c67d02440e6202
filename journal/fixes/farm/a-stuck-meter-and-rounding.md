# A farm missed its own rule for a stuck meter

Date: 2027-01-05. Area: farm. Test: `tests/farm/test_records.py`.

**How it showed.** A farm read 0.13 kW five times running, far under its usual, and went on charging. `lowmere verify`, which has the exact traces, called P8 broken.
Found by an independent review of 2ad6c1b.

**Cause.** The rule asked for exactly equal readings. A reading is a mean of the meter less the battery, so it differs in its last bits.

**Fix.** Readings within a millionth of a kW are equal.

**Test.** `test_a_stuck_meter_is_found_though_the_means_of_its_samples_differ_by_rounding` in `tests/farm/test_records.py`.

**Cost.** None.
