# A `resume` that had timed out undid a later `to-share`

Date: 2027-01-05. Area: store. Test: `tests/hostile/test_late_requests.py`.

**How it showed.** A replica was paused in the middle of a `resume`, and the command gave up. The operator then gave
`to-share`, which another replica confirmed. The first woke, and stored its `resume`.
Found by an independent review of 2ad6c1b.

**Cause.** When a transaction's conditions failed, the handler was run again on the new state, however long ago its
caller had gone. A restore had no such conditions at all.

**Fix.** A command first reads the store's revision, and sends it with the change. The replica refuses, with 412, a
change that rests on anything stored after that revision; a command that is still waiting then sends it again. This
needs no clock, so it holds for a request that was held up in the network, and for a frozen machine. Every key that a
change writes is now among its conditions. A restore begins only if no cap or tariff is newer, and a forced one only if
nothing is.

Other programs need not send a revision. For them the replica checks, after its reads and before its transaction, that
the caller has not hung up and that 30 s have not passed. A pause after that check is harmless, since a later change
then fails the transaction's conditions. Without a revision, a request that is held up before it reaches the replica
can't be told from a new one.

A 503 now says when nothing can have been stored, and a command then asks again. A restore that was interrupted had
answered 400, which means that nothing was changed; it answers 503.

**Test.** `tests/hostile/test_late_requests.py` pauses a request before each of its transactions in turn.

**Cost.** One new route and header. A command that collides with another
takes two more round trips.
