# Caps, through a replica whose clock is a little ahead

Date: 2027-01-06. Area: store. Test: `tests/deployment/test_sudden_caps.py`.

**How it showed.** An independent check of the promises set one replica 100 s ahead, which is too little to be outvoted. In the last 100 s of a quarter-hour, cancelling a later cap through it
also dropped the one that ended with that quarter-hour. A cap from "now" began only with the next (OPS-9).

**Cause.** Both went by that replica's own clock, though the owner's may be up to two minutes behind it.

**Fix.** Cancelling keeps every cap that such an owner may have in force. A cap from now starts by the slowest clock that the heartbeats show, of those that are not outvoted.

**Tests.** `test_a_replica_that_is_ahead_drops_no_cap…` in `tests/deployment/test_sudden_caps.py`, and the one after it.

**Cost.** A replica that has just stopped looks like a slow clock. A cap that is added in the next two minutes may then be listed from the quarter-hour before.
