# Among four replicas, one that dies in its rejoin holds up another's restart

Date: 2027-01-06. Area: store. Test: `tests/store/test_unattended_restarts.py`.

**How it showed.** Found by an independent check, from reading the code, and shown on the start policy alone. The dead replica leaves three voters. If one of those
restarts, it waits for the dead one for good, though three replicas are running. The other two keep the quorum, and no write is lost.

**Cause.** A restarted replica must leave the voters and catch up, and only one may be outside them at a time. Among three or five, the dead one is first put back as
a voter that is down. Among four, that would raise the quorum to three, with two running.

**Fix.** The dead one's learner is removed, and the restarted replica leaves all the same. I had turned that down, since it leaves two voters of four replicas. But the quorum of three voters was two as well,
so every write is on as many disks as before, and a restart still needs every replica's answer. A third may not leave.

**Test.** `test_among_four_a_replica_rejoins_though_another_died_in_its_rejoin` in `tests/store/test_unattended_restarts.py`, and `test_among_four_two_voters_always_stay` in `test_gate.py`.

**Cost.** None.
