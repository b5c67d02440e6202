# A new machine wrote its outside copy on a bare mount point

Date: 2027-01-10. Area: store. Test: `tests/store/test_catching_up.py`.

**How it showed.** In an independent check of the operator's tools, three replicas got new machines in turn, with their shares not mounted. Each made a new copy on the mount point, with no alarm. When the machines were lost, no share had a confirmed cap. Machines that all went back to before their first start likewise founded the co-op again.

**Cause.** Among several replicas, only marks on the machine showed that a copy had been written.

**Fix.** A named copy must exist, and may be empty, as it already had to for a lone replica. This closes what [the earlier fix](a-copy-that-must-exist.md) left.

**Cost.** One `touch` for each new named copy, in a container too. Until then that replica has `outside_copy_failing`, and a new cluster with no such file waits, and says why.
