# Replacing replicas with fewer workers stranded farms

Date: 2027-01-09. Area: store. Test: `tests/coordinator/test_former_workers.py`.

**How it showed.** Found by an independent check of the operator's tools. A farm that used the second worker's port reached no replica, even after a restart. Nor did one after eight replicas had been added and removed, since it learns only eight addresses.

**Cause.** Heartbeats were kept for ever, so owners went on offering that port, and a farm prefers one that it knows.

**Fix.** A replica's workers delete the heartbeats of those that it no longer has, and owners offer only listed replicas. Leaving out every dead worker was turned down: each crash would then move farms, and fill their short lists of addresses.

**Test.** `tests/coordinator/test_former_workers.py`.

**Cost.** None was found.
