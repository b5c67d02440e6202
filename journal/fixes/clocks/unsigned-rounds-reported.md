# Reporting a round that is unsigned

Date: 2027-01-05. Area: clocks. Test: `tests/coordinator/test_stored_versions.py`.

**How it showed.** Farms and `status` had version 3. `why` said "Round 4 was published ... Version 4 is active" and exited with 0; `rounds` agreed, and `go-back` took it.
Two rounds later `round_unsigned` gave way to `clock_wrong`, and `caps add` was refused, with sound clocks. An outcome that the replicas refused to sign raised no alarm at all.
It was already on record when an independent review of 2ad6c1b listed it as a bug.

**Cause.** The API went by the evidence, which is stored before it is signed. The clock was judged by the last round that had opened. The alarm counted a refusal as a vote.

**Fix.** A round is published if the next round's base shows that, or for the last round, if a majority has signed it. Otherwise it is `unsigned`, or [still waiting](../keys/a-round-that-has-not-ended.md), and `why` exits with 1. No evidence is
rewritten, so older stores are read rightly too. The owner's progress names the round that waits to open, and the clock is judged by that. Any last outcome that stays unsigned is an alarm.

**Tests.** `tests/coordinator/test_stored_versions.py`, and `test_an_outcome_that_every_replica_refused_to_sign_is_an_alarm` in `test_monitor.py`.

**Cost.** `outcome` has a third value in the API. A read waits up to 2 s for the last round's signatures.
