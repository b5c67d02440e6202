# Commands gave their token to a revoked replica

Date: 2027-01-05. Area: keys. Test: `tests/deployment/test_revoked_keys.py`.

**How it showed.** After `replicas replace --stolen`, with the stolen certificate at an address in `operator.toml`, `replicas list` and
`operators add` sent it the bearer token, which gives full control.
Found by an independent review of 2ad6c1b.

**Cause.** Only `replicas confirm` looked at the replica list. A colleague, who has only `operator.toml`, had no list to look at.

**Fix.** [`cli/revoked_keys.py`](../../../src/lowmere/cli/revoked_keys.py). `/healthz` now carries the signed list in a header. Before a command shows its
token it asks every address for that, all at once, checks the lists by the new `cluster_key` in `operator.toml`, and keeps the highest beside that file.
The co-op's own `keys/replica-list` counts too. Handing colleagues a copy of the list was turned down: it would be stale at the very moment that it matters.

An older `operator.toml` has no `cluster_key`. Beside `keys/` it needs none. Elsewhere a key must be in every list that is heard, so a forged
list can stop the command, with a message that names the missing key, but can't win the token.

**A thief that answers alone.** An independent check showed that a command which had never heard of the revocation, and reached only the thief, still gave it the token.
Now the token is shown only once most replicas have answered, each with a key of its own: most of the addresses, or of the known list if that is shorter. With fewer, the command
sends only the token's digest, which lets nobody in. A lone survivor tells of its lost quorum for that, so `status` and `replicas list` work as before.
The co-op's folder is exempt, since it signs every revocation itself.

**What is left.** Browsers and Prometheus know nothing of the list, and can be told only by a new authority, which was not built. That has a test that is expected to fail.
A command can still miss a revocation if it runs in an old copy of the co-op's folder, if its `operator.toml` has only the thief's address, or if all the others that answer have missed it too.

**Test.** `tests/deployment/test_revoked_keys.py`, and the last in `tests/hostile/test_removed_logins.py`.

**Cost.** One more connection to each replica for each request. A replica that hangs adds 0.25 s, and a majority that hangs 3 s. Anyone who can reach the
API can read the replicas' names and public keys. An older `lowmere` refuses an `operator.toml` that has `cluster_key`, and names that key.
A colleague who reaches only a minority of a sound cluster can run no command, not even `to-share`, and is told why. Whoever has a login's digest, as from a backup, can read the replicas' states during an outage.
