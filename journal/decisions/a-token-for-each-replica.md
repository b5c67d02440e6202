# A token that only one replica takes

Date: 2027-01-08. Area: keys. Test: `tests/hostile/test_bound_tokens.py`.

**Problem.** One token worked at every replica. A revoked replica's certificate stays valid, so its thief could collect tokens at the old address
from browsers, Prometheus, control systems, and commands that had missed the revocation. See [the earlier patch](../fixes/keys/tokens-and-revoked-keys.md).

| option | why not |
|---|---|
| Client certificates | `Authorization: Bearer` is released, and browsers and control systems take certificates badly |
| HMAC of the replica's key under the token's stored digest | Every replica and backup holds that digest, so a thief could make any replica's token |
| A stored digest for each login and replica | A new replica needs every token again, and nobody has them all |
| One value with a part encrypted to each replica | The thief replays the whole value |
| Binding in the page's script | The thief serves the script. The bound form must be what is typed |
| Registering a key for an old login at first use | The token is shown once more, and a thief can ask for that |
| **The token seeds a signing key, which signs a replica's TLS key** | chosen |

The stored digest is now that key's fingerprint, so the stored type gains no field. The token's length tells the two kinds apart at the client, where a
thief can't ask for the old kind. The cookie is an HMAC under the replica's own key, and its stored digest is gone.

A control system's readings used to reach the owner under a TLS key made from the token, which a bound token doesn't give. The API now uses its own
replica's key, and workers take a listed replica's for meters that post. That gives a current replica nothing new: it saw those tokens, and can write the store.

**A wrong guess.** The check of the replica list in commands was expected to go. But it also keeps a thief from answering "done" to an emergency cap, so it stays.
What went: the header with the token's digest, and believing unverified lists.

**Left.** A token that a program sends as it is, one from 0.4.1, and an API whose certificate is from elsewhere, where a proxy may hide the replica's key.

**Tests.** `tests/hostile/test_bound_tokens.py`, and the control system in `tests/meter/test_cluster.py`.
