# A new replica list restarted etcd unchecked

Date: 2027-01-05. Area: store. Test: `tests/store/test_list_change.py`.

**How it showed.** By reading. A new replica list restarts etcd without a rejoin, on the ground that its disk is the one of a moment ago.
But it also restarted an etcd that had died, checked no file, and started a founder as one, which founds a cluster if the disk is empty.
Found by an independent review of 2ad6c1b.

**Cause.** That step came first in a turn, before the supervisor looked at its member, and reused the first start's arguments.

**Fix.** It restarts only an etcd that it has just stopped itself, whose files pass their checks, and whose log still reaches the last
entry that it was seen to apply. Any other goes through the gate. It is started as new only while its disk is still marked so.

**Test.** `tests/store/test_list_change.py`.

**Cost.** Every member checks its files during each change of replicas, so the store is away for that much longer:
[3.8 s of CPU](../../decisions/damaged-disks.md) with five full log files.
