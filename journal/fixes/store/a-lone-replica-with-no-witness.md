# With default settings, a lone replica answered from an old disk

Date: 2027-01-09. Area: store. Test: `tests/store/test_catching_up.py`.

**How it showed.** It was on the project's own record, and an independent review listed it as a bug. Confirmed changes were gone, and a removed login worked. So it was with a disk from before the first copy, if the share was not mounted; and with one from before the cluster grew.

**Cause.** `outside_copy` was off by default, and the mark that a copy exists was on the disk that it vouched for.

**Fix.** A lone replica always has a copy.

- One that serves other machines doesn't start without `outside_copy`, and the file must exist, though it may be empty. So a bare mount point never passes for a new place.
- One on loopback keeps it in the user's state folder. All its clients are on that machine, so nothing that has seen a change is further off.
- A copy whose replica list names several replicas keeps a lone disk waiting.

Letting farms and the operator's folder witness the newest change was turned down: a removed login that asks first would still be let in.

**Test.** Those of a lone replica in `tests/store/test_catching_up.py`, and the rollbacks with no settings in `tests/deployment/test_outside_copy.py`. The very last shows what is left, and is expected to fail.

**Cost.** A step at the upgrade of a lone replica. Each of its changes waits for a whole backup to be written.

**Left.** On loopback, with a path of the operator's own, a first image still takes a bare mount point for a new place. A copy under half a second old that overwrites a running etcd's files passes every checksum, and is found only at the next start, if the outside copy has not been set aside by then.
