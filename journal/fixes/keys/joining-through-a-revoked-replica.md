# Joining through a revoked replica

Date: 2027-01-05. Area: keys. Test: `tests/deployment/test_revoked_keys.py`.

**How it showed.** By reading, and then in a test. `meter join` sent its secret to whoever had a replica's certificate at an address in its token. A thief at the old address
could use it first, and so be the meter. Every meter joins again after a theft, so that is just when it matters. A farm could be given its first listing and addresses in the same way.
Who found it was not recorded.

**Cause.** A token held the co-op's authority, and nothing of the replica list.

**Fix.** It now holds the list's number and TLS keys. A certificate for keys from that list or before is refused unless they are in it; later keys are accepted, so a token outlasts a
replacement. A token from before the theft needs nothing, since the confirmation cancels it.

**Test.** `tests/deployment/test_revoked_keys.py`, the last.

**Cost.** A token is about 45 characters longer for each replica. Older tokens are read, and refuse nobody; so do those made from an `operator.toml` with no `cluster_key`.
