# Rules that `verify` skipped

Date: 2027-01-05. Area: tests.

**How it showed.** After any change of roster, a version that no checked candidate bounds passed as "not judged". With one farm's history lost, so did a sale with no reserve at all.
Found by an independent review of 2ad6c1b.

**Cause.** The first rule needs the batteries' kWh, and `verify` knew only the fleet folder's. The two rules on a sale's unchecked farms stood after the return for a sum
that can't be recomputed, though they don't need it.

**Fix.** A run records the batteries with each change of roster, and a round is judged by the smallest that it may have used. The two rules are judged without the sum.

**Cost.** The record of operators' actions has one more field. In an older record, a version must still be a candidate, or be raised from an open one.

**Tests.** `test_a_version_is_held_to_its_candidates_after_a_battery_has_changed` and `test_a_sales_reserve_is_judged_though_a_history_is_lost`, in `tests/verify`.
