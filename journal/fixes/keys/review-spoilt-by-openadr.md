# Each new OpenADR limit spoilt the review after a theft

Date: 2027-01-10. Area: keys. Test: `tests/hostile/test_trips_to_the_store.py`.

**Found by** an independent check of the limits, as a lead. With limits every few minutes, a long review could never be confirmed, so charging would stay on hold.

**Cause.** The digest covered every cap.

**Fix.** On a replica that follows an OpenADR server, it leaves out that server's caps. They are still shown, they can only lower a limit, and each poll makes them the server's again. Any other change still spoils the digest, since a thief's login could have made it; a login that keeps adding caps can be removed first.
