# Readings were confirmed on a feeder that is not metered

Date: 2027-01-06. Area: clocks. Test: `tests/hostile/test_a_replicas_wrong_clock.py`.

**How it showed.** After `feeders set-loop --not-metered`, a control system's posts got 200, though the owner drops them (SIG-5).
Suspected by an independent check of the clients and connectors, and reproduced by the test.

**Cause.** The API looked only at the meter's token.

**Fix.** Such a post gets 409, which says why.

**Cost.** One more read of the store for each post. It returns the roster only if that has changed.

**Test.** `test_a_reading_is_not_confirmed_while_its_feeder_is_not_metered` in `tests/hostile/test_a_replicas_wrong_clock.py`.
