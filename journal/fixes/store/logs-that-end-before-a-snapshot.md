# The store waited for a person if the other logs ended before the best one's snapshot

Date: 2027-01-10. Area: store. Test: `tests/store/test_unattended_restarts.py`.

**How it showed.** An independent check of the known issues found it [left open](the-longest-log-on-a-failing-etcd.md): after a power cut, the best log's etcd keeps failing, and the others are over a snapshot behind.

**Cause.** Stopped members could copy only entries, and those before a snapshot are gone.

**Fix.** They first fetch that snapshot and the database, check both, and leave them as etcd does when a leader sends one. Only the last write to their log makes it count. The sender cuts the database short if its etcd wrote to it meanwhile.

**Cost.** Two more requests between supervisors. A database that takes longer to send than its failing etcd stays stopped, about 10 s, may never arrive if each start writes to it. The store then waits as before.
