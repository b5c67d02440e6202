# An owner that could read nothing kept its feeder

Date: 2027-01-06. Area: store. Test: `tests/coordinator/test_no_witness.py`.

**How it showed.** A firewall let etcd's peer port through, but not its client port, between the owner's replica and the other two. With rounds of 6 s, no version reached a farm in 41 s,
and all 12 were in fallback. `status` said only that rounds were overdue. Found by an independent check.

**Cause.** [Every read needs a second voter](a-second-voter-for-each-read.md), on its client port. A heartbeat is a write, and needs only the peer port. So the worker stayed live, while its owner tried its reads for ever.

**Fix** (`coordinator/witness_check.py`). Each worker makes such a read every 2 s, and tries it again as an owner does. Once 20 of its heartbeats have been stored while one read has not been answered,
it logs that, and its heartbeats say that it lacks a witness. Such workers own feeders only if no other is fit to, so `status` raises `replica_has_no_worker`.
Counting heartbeats, and not seconds, means that a store that is down or slow for all moves nothing. Resigning was turned down: if no worker could read, they would take turns for ever.

The same cut then moved the feeder, and 8 versions reached farms in 45 s, with none in fallback (one run).

**Test.** `tests/coordinator/test_no_witness.py`. It also holds that a feeder stays where it is if no worker can read, or if reads are only late.

**Cost.** One small read every 2 s for each worker. The takeover comes 10 to 12 s after the cut, with the default heartbeat. The heartbeat has one more field, with a default.
