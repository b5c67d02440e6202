# A lone replica that was rolled back forgot the version that it had just published

**How it showed.** Found by an independent check of the rounds. It crashed 0.3 s after version 6, and came back on an old disk. `status` showed version 5 until the next round, and round 6 was unknown for good.

**Cause.** Only changes waited for the copy. Rounds reached it up to 5 s late.

**Fix.** A lone signer first stores its vote where only the copy reads it, and waits up to 30 s for the copy, unless that is failing. At first it went on if the store had no note of a copy, as just after a start; the test caught that on busy cores. Waiting after the vote is too late, since the vote is what publishes. A copy of the outcome alone is not enough either: a restored signer can't tell that it may sign that.

A second check still saw the version before, for 2 s. A store that had lost only rounds got the head back without its votes. It now gets both, and loses the old disk's digest, which would make the signer replace its vote. Deleting that digest alone made it worse: the signer could then not sign again.

**Test.** `test_a_lone_replica_that_is_rolled_back_just_after_a_round_still_has_that_round`, in `tests/deployment/test_outside_copy.py`.

**Cost.** On a lone replica, each version waits for a whole backup to be written. At first refusals waited too, eight feeders at a time, and 110 feeders with rounds of 10 s never caught up. Now all feeders share a write.

**Left.** A refusal can still be lost in that way, and so can a version while the copy is failing: rounds go on, with an alarm. Several replicas don't wait, since that would be added to every round's turnaround. If all are rolled back within 5 s of a round, farms hand its version back, but its evidence is lost.
