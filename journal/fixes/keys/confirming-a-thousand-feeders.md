# With 1,000 feeders a theft could not be confirmed

Date: 2027-01-10. Area: keys. Test: `tests/hostile/test_trips_to_the_store.py`.

**Found by** an independent check of the limits. With replicas 6 ms apart, `replicas confirm` timed out at every replica, so charging never resumed. At 20 ms `replicas replace` failed too.

**Cause.** Both went through the feeders one by one, with up to six witnessed reads for each. So did `farms rotate --all`, `caps load`, and each replica's look for disputed keys.

**Fix.** They all [read feeders together](../../decisions/reading-all-feeders.md), as do the lists, `pause` and the savings. The confirmation has a restore's patience, and checks signatures on threads, so that the API goes on answering.

With 99,200 joined farms, the registers that it rewrites were 16.3 MB, where the store takes 16.8 MB in one write. So it stores them in parts of 4 MB, and ends the hold with the last. The parts only shut keys out, and any other change between them starts it again.

**Cost.** `farms rotate --all` has one audit entry for each 10,000 farms, and not for each feeder. A confirmation that is cut off between its parts must be reviewed again.
