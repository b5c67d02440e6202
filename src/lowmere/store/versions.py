"""Versions' digests, which are kept for ever. etcd holds every key in memory, so old ones are packed.

A pack is written once, under a name that its content gives it. So a restore can only add to what a store
holds, and a digest may be in several packs, or have its own key too.
"""

import asyncio
import contextlib
import hashlib
from collections.abc import Mapping
from typing import NoReturn

from lowmere.core.protocol.codec import Malformed, decode, encode
from lowmere.store import layout
from lowmere.store.client import (
    BadRequest,
    Client,
    Condition,
    Delete,
    Get,
    NoneNewer,
    Put,
    RevisionIs,
    StoreUnavailable,
    value_of,
)
from lowmere.store.layout import FeederKeys

PACK = 24  # versions; at least as many of the latest keep their own keys
PACK_EVERY_S = 3600.0


def digests_in(values: Mapping[str, bytes]) -> dict[int, bytes]:
    """The digests by version, given all the values from `version(0)` to `version(LAST)` of one feeder."""
    found: dict[int, bytes] = {}
    for key, value in values.items():
        is_pack = layout.is_pack(key)
        found |= decode(value, dict[int, bytes]) if is_pack else {int(key.rpartition("/")[2]): value}
    return found


async def pack_oldest(client: Client, keys: FeederKeys) -> bool:
    """Puts a feeder's oldest digests into one key, if there are enough. Returns whether it did."""
    found = await client.txn((), [Get(keys.version(0), keys.packs, 2 * PACK)])
    if len(found.items[0]) < 2 * PACK:
        return False
    oldest = found.items[0][:PACK]
    span, pack = (
        (oldest[0].key, oldest[-1].key + "\0"),
        encode(digests_in({each.key: each.value for each in oldest})),
    )
    key = keys.packs + hashlib.sha256(pack).hexdigest()[:32]
    conditions: list[Condition] = [
        NoneNewer(*span, found.revision),
        RevisionIs(oldest[0].key, oldest[0].revision),
    ]
    return (await client.txn(conditions, [Put(key, pack), Delete(*span)])).succeeded


async def keep_packed(client: Client) -> NoReturn:
    """Packs every feeder's old digests, until cancelled. Any number of replicas may do so at once."""
    while True:
        await asyncio.sleep(PACK_EVERY_S)
        # Whatever a thief has stored, the API must go on.
        with contextlib.suppress(StoreUnavailable, BadRequest, Malformed, ValueError, OverflowError):
            for feeder_id in value_of((await client.read(Get(layout.FEEDERS)))[0], dict[str, int], ()):
                while await pack_oldest(client, FeederKeys(feeder_id)):
                    pass
