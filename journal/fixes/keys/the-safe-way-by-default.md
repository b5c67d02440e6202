# Revoked keys and logins that still counted

Date: 2027-01-10. Area: keys. Test: `tests/enrolment/test_earlier_claims.py`.

Each was on the project's own record. An independent check grouped them: the safe way was an option.

| fault | rule now | test |
|---|---|---|
| Two revoked keys made a proof | `check-proof` needs the co-op's countersignature, or `--replica-list` | `protocol/test_proof_signatures.py` |
| An unbound token worked at every replica | Replicas refuse it, and name `lowmere tokens` | `hostile/test_bound_tokens.py` |
| A farm's old keys were put back before another replica saw the rotation | A write of its claim that a replica did not see disputes that invitation's keys. So does a later invitation | `enrolment/test_earlier_claims.py` |
| A replacement with no quorum had no date | `replicas list --wait` dates it, once the cluster goes by that list | `deployment/test_replicas.py` |
| A forced restore could bring back a thief's logins | Only the login that confirmed comes back; failing that the caller's, or a new one | `enrolment/test_restored_logins.py` |

**Turned down.**

- *Shutting out the farms that have not connected since the theft.* The thief can connect with the old keys, and every sound farm that is offline would need a visit.
- *Allowing as many writes as a claim has rotations.* A thief can rotate any number of times in one write.
- *Dating a replacement at once.* The old machine may come back and publish true versions, which the date would disown.
- *Holding all charging after every such replacement.* A confirmation also revokes every meter and login, though nothing was stolen.
- *Refusing unbound tokens on loopback too.* There all replicas are on one machine, and a thief of one has them all.

**Cost.** A replica that was down through two changes of one farm's keys disputes them. That costs a new invitation, and only after a theft.

**Left.**

- A token is the seed of its bound forms. So the refusal keeps programs from sending it, but one that was sent to a thief must be removed.
- Unbound tokens are taken where commands can't see the replica's key: with an API certificate from elsewhere, or with `unbound_tokens`. Tokens of 0.4.1 can't be bound.
- A stolen owner can welcome a farm's new keys and never store them. The old keys then work until the farm reaches another replica.
- Between a replacement with no quorum and the next `replicas list --wait`, the old keys still count beside a stolen current one.
