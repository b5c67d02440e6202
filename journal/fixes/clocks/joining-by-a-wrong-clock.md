# A replica with a wrong clock judged tokens, and dated certificates

Date: 2027-01-05. Area: clocks. Test: `tests/hostile/test_a_replicas_wrong_clock.py`.

**How it showed.** An independent check joined farms and meters through a replica whose clock the other two outvoted. With a slow clock, an expired token worked (ENR-2).
With a fast one, a good token was refused as expired, and no other replica was asked. Two days fast, the token was used up, for a certificate that no other replica accepts until the next day.

**Cause.** Only routes that need an operator had the clock checked. Joining needs no login.

**Fix.** Once the token is known to be genuine, a join is refused with 421 if the clock is outvoted, or far from every feeder's last round. `join` then asks the next replica.

**That kept an outage from ending by itself** on a feeder that too few farms had joined: rounds waited for farms' clocks, and joins for rounds (USR-4). So a clock that is later than the last round,
and not outvoted, now takes a token that is good by it. The certificate starts when the farms' authority does, so it works at once even if every replica's clock is ahead.

**That let an expired token in again,** at the slower of two survivors: later than the last round need not be ahead, and of two neither is outvoted. So unless another replica agrees with that clock,
the token must be good by every replica's.

**Still open.** If most clocks lost the same time in an outage, a token works for that much longer. They see just what they would after a shorter outage, and the newcomer's clock is its own word.
Refusing brings back the outage that never ends. So it is with any clock that is within two rounds of the last one and not outvoted: refusing then would let one fast survivor stop all joins.

**Cost.** After an outage, a survivor whose only peer is past the token's end takes it only once rounds go on, or the clock is confirmed. An older `join` stops at the 421, with its sentence. A certificate from clocks that are all ahead lasts longer by as much.

**Tests.** `test_a_replica_with_a_wrong_clock_judges_no_token`, `test_a_slow_survivor_takes_no_token_that_has_expired_by_the_others_clock` and `test_a_good_token_works_after_an_outage_and_so_does_its_certificate`, in `tests/hostile/test_a_replicas_wrong_clock.py`.

## Later: joins wait for a witness

The exception for a clock that is later than the last round is gone. A join now waits, as an invitation does, until farms' clocks have let a round open or the operator has confirmed the time.
A lone survivor's word is refused for a token that has expired by the other's, whatever the last round.

**Cost.** A co-op that has an outage of over a round before most of any feeder's farms run needs one `lowmere confirm-clock`, which the refusal names. Its rounds needed that already.
That is cheaper than a token that outlives its date. **Left:** clocks that all go on from where they stopped show no outage at all.
