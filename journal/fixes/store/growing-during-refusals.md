# Growing from one replica during a pause or refusals

Date: 2027-01-05. Area: store. Test: `tests/coordinator/test_stored_versions.py`.

**How it showed.** `pause`, then `replicas add` twice. No farm heard an outcome for 12 rounds, and all fell back, while `status` said that rounds were running.
It was already on record when an independent review of 2ad6c1b listed it as a bug.

**Cause.** A replica signs a refusal only on proof that its version was signed, and one signature is no proof: a key that is stolen later could make it for any policy (P7). The lone
replica's last version had just one. For the same reason the newcomer could not sign the round in progress.

| option | |
|---|---|
| refuse to grow in a pause | not tried: the next round may be refused anyway |
| list each feeder's version and policy in the replica list | not tried: the list travels in an HTTP header, and would grow with the feeders |
| **the co-op's key vouches for one revision of the store** | chosen. It is three numbers, however many feeders there are |

**Fix.** The list that grows a cluster of one holds the revision of the last write of any digest, and is stored only if that still is the last. Owners store nothing more under the old list. The newcomer signs
each outcome that was named by then, so it has a true majority, and the usual rules go on from there. A thief who rewrites a digest gives it a later revision. The co-op takes the
lone replica's word for the revision, as it did for everything until then, and a list that revokes any replica drops it.

**Tests.** The two on growing from one in `tests/coordinator/test_stored_versions.py`, the last in `tests/protocol/test_signer.py`, and `tests/deployment/test_growing.py`.

**Cost.** The replica list has one more field, which older programs skip, and the API one more route. `replicas add` signs another list if a round ends just as it runs; an older command can't grow a cluster of one.

A restore loses the revision: see [a lone replica's backup](a-lone-backup-in-a-grown-cluster.md).
