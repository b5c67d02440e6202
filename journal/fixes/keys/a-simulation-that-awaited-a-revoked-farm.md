# A simulation waited for a farm that the operator had revoked

Date: 2027-01-06. Area: keys. Test: `tests/verify/test_operated.py`.

**How it showed.** An independent check of the operator's tools revoked a farm in a running simulation. Each later round took 80 s instead of one, and noted that a farm had not connected.

**Cause.** The runner waited for every farm that the faults file had not cut off.

**Fix.** At the start of each round it reads the rosters, and waits for no farm that is revoked or removed.

**Test.** `test_a_farm_that_is_revoked_or_removed_is_not_waited_for` in `tests/verify/test_operated.py`.
