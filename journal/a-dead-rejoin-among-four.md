# Among four replicas, one that dies in its rejoin holds up another's restart

**How it showed.** Found by an independent check, from reading the code, and shown on the start policy alone. The dead replica leaves three voters. If one of those
restarts, it waits for the dead one for good, though three replicas are running. The other two keep the quorum, and no write is lost.

**Cause.** A restarted replica must leave the voters and catch up, and only one may be outside them at a time. Among three or five, the dead one is first put back as
a voter that is down. Among four, that would raise the quorum to three, with two running.

**Still open.** No fix was built. Letting it leave all the same would make two voters of four replicas, but a restart without a quorum counts on all but one being voters.
Starting it on its own disk would trust a disk that may be stale. Start the dead replica, or replace it.

**Test.** `test_among_four_a_replica_restarts_though_another_died_in_its_rejoin` in `tests/store/test_gate.py`, which is expected to fail.
