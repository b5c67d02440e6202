"""Replicas' signing keys, and lists of them."""

import hashlib
from collections.abc import Iterable

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from lowmere.core.protocol.replica_list import Credentials, ListedReplica, ReplicaList, sign_list
from lowmere.core.secagg.mask_keys import public_key


def credentials(cluster_key: bytes, names: Iterable[str], number: int = 1) -> list[Credentials]:
    """Each replica's, under one list. A name always has the same key."""
    keys = {name: hashlib.sha256(name.encode()).digest() for name in names}
    listed = tuple(
        ListedReplica(name, 1, public_key(key), bytes(32), bytes(32)) for name, key in keys.items()
    )
    replica_list = sign_list(ReplicaList(number, listed), cluster_key)
    return [
        Credentials(Ed25519PrivateKey.from_private_bytes(key), public_key(cluster_key), replica_list)
        for key in keys.values()
    ]
