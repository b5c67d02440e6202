"""Reading the settings, feeder or farm that a request is about. A later `commit` depends on what is read."""

from collections.abc import Collection

from lowmere.core.grid.site import Feeder
from lowmere.core.protocol.codec import decode, encode
from lowmere.core.protocol.settings import Settings
from lowmere.replica.api.routes import NotFound, RequestContext, Transaction
from lowmere.replica.monitoring.each_feeder import for_each
from lowmere.store import layout
from lowmere.store.client import Client, Get, Put
from lowmere.store.credentials import Register, read_register

ROSTERS_AT_ONCE = 16  # in one request to the store, though each may have 10,000 farms


async def read_settings(call: Transaction) -> Settings:
    """The cluster's settings."""
    ((item,),) = await call.read(layout.SETTINGS)
    return decode(item.value, Settings)


async def read_sizes(call: RequestContext) -> dict[str, int]:
    """How many farms each feeder has."""
    ((item,),) = await call.read(layout.FEEDERS)
    return decode(item.value, dict[str, int])


async def named_feeders(client: Client, feeder_id: str | None) -> list[str]:
    """That feeder's id, or with None every feeder's. Raises NotFound. No commit depends on this read."""
    ((item,),) = await client.read(Get(layout.FEEDERS))
    known = sorted(decode(item.value, dict[str, int]))
    if feeder_id is not None and feeder_id not in known:
        raise NotFound(f"there is no feeder {feeder_id}; there are {', '.join(known[:10])}")
    return known if feeder_id is None else [feeder_id]


async def register_of(call: RequestContext, feeder_id: str) -> Register:
    """A feeder's roster and enrolments. Raises NotFound."""
    if not (register := await read_register(call.client, feeder_id)):
        raise NotFound(f"there is no feeder {feeder_id}")
    call.conditions.extend(register.unchanged())
    return register


async def registers_of(call: RequestContext, feeder_ids: Collection[str]) -> dict[str, Register]:
    """As `register_of`, by feeder_id."""
    return await for_each(feeder_ids, lambda each: register_of(call, each), ROSTERS_AT_ONCE)


async def rosters_of(call: RequestContext) -> dict[str, Feeder]:
    """Every feeder's roster, by feeder_id."""
    found = await for_each(
        await read_sizes(call), lambda each: call.read(layout.FeederKeys(each).roster), ROSTERS_AT_ONCE
    )
    return {name: decode(item.value, Feeder) for name, (items,) in found.items() for item in items}


async def home_of(call: RequestContext, site_id: str) -> Register:
    """The register of a farm's feeder. Raises NotFound."""
    if not (register := await call.homes.find(call.client, site_id)):
        raise NotFound(f"there is no farm {site_id}")
    call.conditions.extend(register.unchanged())
    return register


def put_roster(feeder: Feeder) -> Put:
    """The write that stores a feeder's roster."""
    return Put(layout.FeederKeys(feeder.feeder_id).roster, encode(feeder))
