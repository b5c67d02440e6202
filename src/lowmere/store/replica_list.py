"""The replica list in the store, through which replicas learn of a newer one.

Any replica can write to the store, so a value counts only if the cluster key signed it.
"""

import contextlib

from lowmere.protocol.codec import Malformed, decode, encode
from lowmere.protocol.messages import SignedReplicaList
from lowmere.protocol.replica_list import verify_list
from lowmere.store import layout
from lowmere.store.client import Client, Get, Put, unchanged


async def exchange_replica_list(
    client: Client, ours: SignedReplicaList, cluster_key: bytes
) -> SignedReplicaList:
    """The higher of our list and the store's. Ours is stored, unless the store's is valid and as high."""
    number = verify_list(ours, cluster_key).number
    while True:
        (items,) = await client.read(Get(layout.REPLICA_LIST))
        with contextlib.suppress(Malformed):
            stored = decode(items[0].value if items else b"", SignedReplicaList)
            if verify_list(stored, cluster_key).number >= number:
                return stored
        write = Put(layout.REPLICA_LIST, encode(ours))
        if (await client.txn([unchanged(layout.REPLICA_LIST, items)], [write])).succeeded:
            return ours
