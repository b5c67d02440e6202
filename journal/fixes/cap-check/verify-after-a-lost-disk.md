# `lowmere verify` accused a farm that had lost its disk

Date: 2027-01-10. Area: cap-check. Test: `tests/verify/test_records.py`, `tests/cluster/test_replica_faults.py`.

**Problem.** A farm now sums only its readings, and states its connection beside them for any time of day that it has not metered. The checker still expected that connection inside the sum.
So a sound run with one emptied disk broke two claims: the farm's draw was out by 122 kW, and so was the sum. The test of crashed farms showed it in three runs of three. It was never released.

**Change.** The checker expects 0 in the farm's values. It works out the stated connection from the traces by itself, and adds that to the sum, so an owner that left it out is still caught.
