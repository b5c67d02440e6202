# A failover dropped the farms that were named for a bad message

Date: 2027-01-09. Area: store. Test: `tests/coordinator/test_named_farms.py`.

**How it showed.** Found by an independent check of the core. A farm sent an update with NaN, the worker was killed, and no round named it.

**Cause.** Only the owner's memory held them.

**Fix.** The owner stores them as it sends the rejection, and the next owner reads them before it decides. An entry in the round's log was turned down: a farm could then make rounds wait for its writes.

**Test.** `tests/coordinator/test_named_farms.py`.

**Cost.** At most one write for each such farm in a round, and one read at a takeover.

**Left.** A name is still lost if the owner dies before that write has left it, or if the message came while an outcome was being stored and the owner dies in the next round.
