"""What the store still holds when a run ends, after every fault, for `lowmere verify`."""

import zlib
from collections.abc import Iterable

from msgspec import Struct

from lowmere.lab.run.history import name_of
from lowmere.protocol.codec import decode
from lowmere.protocol.records import Evidence, Head
from lowmere.store.client import Client, Get
from lowmere.store.layout import LAST, FeederKeys

PAGE = 20  # rounds of evidence in one answer


class FinalStoreState(Struct, frozen=True):
    """One feeder's log head, versions and evidence, as the store held them at the end."""

    head: Head | None
    versions: dict[int, str]  # each one's policy_sha256
    evidence: dict[int, str]  # by round: the name of its encoding


async def last_look(client: Client, feeder_ids: Iterable[str]) -> dict[str, FinalStoreState]:
    """What the store holds now, by feeder."""
    return {feeder_id: await _stored(client, FeederKeys(feeder_id)) for feeder_id in feeder_ids}


async def _stored(client: Client, keys: FeederKeys) -> FinalStoreState:
    heads, versions = await client.read(Get(keys.head), Get(keys.version(0), keys.version(LAST)))
    evidence: dict[int, str] = {}
    while items := (
        await client.read(Get(keys.evidence(max(evidence, default=0) + 1), keys.evidence(LAST), PAGE))
    )[0]:
        for data in (zlib.decompress(item.value) for item in items):
            evidence[decode(data, Evidence).round] = name_of(data)
    return FinalStoreState(
        decode(heads[0].value, Head) if heads else None,
        {int(item.key.rpartition("/")[2]): item.value.hex() for item in versions},
        evidence,
    )
