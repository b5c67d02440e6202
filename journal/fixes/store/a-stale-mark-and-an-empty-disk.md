# An empty replica ended a quorum that had come back

Date: 2027-01-05. Area: store. Test: `tests/store/test_gate.py`.

**How it showed.** By reading. r0 is marked as leaving, and before it is removed, r2 loses its disk. r0 and r1 restart the store. Then r2 removed r0, which left
two voters, one of them without a log, and rounds stopped until `lowmere recover`.
Who found it was not recorded.

**Cause.** A rejoin first finishes any marked removal, without asking what is left.

**Fix.** Of three voters, one that has lost its log does not remove another. It waits and says what to do, and rounds go on with two.
The mark can't be moved instead, since a removal that was sent long ago may still arrive.

**Test.** `test_an_empty_replica_removes_no_voter_that_the_quorum_needs` in `tests/store/test_gate.py`. It was not run on real members.

**Cost.** None. The third replica still needs a recovery to come back, as [known issues](../../../docs/known-issues.md) says of a disk that is lost during a rejoin, but the operator chooses when.
