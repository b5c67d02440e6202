# Data of release 0.3.0, copied into a new join, brought back an old share

Date: 2027-01-06. Area: keys. Test: `tests/enrolment/test_greeting.py`.

**How it showed.** An independent check of the fixes to shares removed a farm with a share of 90 kW, added it again with 10, and gave the rest to another. It joined, and copied over the `data/` that 0.3.0 had written.
In an outage before any owner had admitted it, it went by 90: shares of 960 kW under a cap of 900 (ENR-1).

**Cause.** A state of 0.3.0 [does not say which join it is from](old-data-after-a-new-join.md). With the same farm and feeder in it, it looked like that of a farm that had only been upgraded.

**Fix.** A join now leaves an empty file, `joined`, beside the farm's keys. If that is there, a state that has an outcome but names no join is taken to be from an earlier one. A key in `farm.toml` would have stopped 0.3.0 from starting on that folder.

In a rerun on real processes the farm had no share in the outage, and 10 kW after it. The shares added up to 870 kW.

**Cost.** A farm that joins, is put back to 0.3.0 and is upgraded again has no share until it reaches an owner. [Two cases that the mark misses](../live-loop/a-share-from-an-unknown-join.md) were fixed later.

**Test.** `test_but_not_its_share_if_the_farm_has_joined_again…` in `tests/enrolment/test_greeting.py`. The first test in `tests/enrolment/test_joining.py` checks that a join leaves the mark.
