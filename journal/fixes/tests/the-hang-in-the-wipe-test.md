# A hang in the test that wipes a replica: not reproduced

Date: 2027-01-06. Area: tests.

**How it showed.** Once, by 2131048, which recorded no log, no stack and not even the test's name. Its author saw it. It gave no wrong answer.
The likeliest test is `test_a_replica_that_lost_writes_catches_up_before_it_votes[wipe]`.

**What was tried.**

| trial | hangs |
|---|---|
| An independent check ran that test 24 times, each of two others that wipe a replica 33 times, and 90 stops by SIGTERM | none |
| That test on one core: 5 times on 2131048, and 4 times on this code | none |
| Its faults on real supervisors, 53 times, three clusters to a core. Half the stops were orderly, and single processes were frozen for up to 2.5 s throughout the rejoin | none. Two were not whole within 60 s, but their logs show the rejoin going on between freezes |
| Founding a cluster under such freezes, 97 times | none: all voted within 6 s of the last |
| 9,924 tasks cancelled in mid-request, to see whether a lost cancellation could hold up a test's end | none was lost |

**What it may have been.** Two bugs of that time could keep such a test waiting, and are fixed: [a wait for a reused process id](../live-loop/a-reused-process-id.md)
after each kill, and [handshakes that never finished](../store/handshakes-that-never-finished.md). Nothing shows that it was either, so it stays in the known issues.

## Later: taken off the list of open bugs

It has no log, no reproduction in 249 tries, and no effect that a user could see or avoid. Nothing can be written as a failing test. The test itself runs in CI under a deadline, so a second hang would fail there and leave its logs.
