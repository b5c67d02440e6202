# The store's tests on a busy machine

Date: 2027-01-05. Area: tests. Test: `tests/store/test_member_list.py`.

**How it showed.** `test_two_of_five_go_back_to_when_they_were_a_majority_of_three` failed now and then with "r0 is not voting,
and a replica is added only while all the others are": 17 times of 24, with eight at once on one core.
Found by CI, and traced by an independent review of 2ad6c1b.

**Cause.** The test's. It surveyed the supervisors once, within 1 s, just after it had frozen two of them to copy their disks.
A read that the freeze caught times out afterwards, so that replica says `no_quorum` for a moment. The refusal is right.

**Fix.** The tests wait for a survey that every running replica has answered, and in which every member votes. The rule is then
asked once, as before, so no objection is retried away. Other requests that had one try of 1 s (a member's progress, a stored
change, the final read) are repeated until they are answered, and the property in `test_gate.py` has no deadline.
No assertion, fault or workload changed.

**Test.** `test_growing_waits_for_a_replica_that_is_slow_to_answer` in `tests/store/test_member_list.py`. **Cost.** None.
