# `replicas list --wait` passed before a removal had ended

Date: 2027-01-09. Area: store. Test: `tests/deployment/test_ready_to_stop.py`.

**How it showed.** Found by an independent check of the operator's tools. One of the three that were left was killed, and the other two had no quorum.

**Cause.** It went by the member list, while etcd still had four voters.

**Fix.** Every replica's own etcd must have exactly the listed voters, with none about to leave.

**Test.** `tests/deployment/test_ready_to_stop.py`.

**Cost.** A connection to each member, for each listing that would otherwise pass.
