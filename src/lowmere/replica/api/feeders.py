"""Reading the settings, feeder or farm that a request is about. A later `commit` depends on what is read."""

from lowmere.core.grid.site import Feeder
from lowmere.core.protocol.codec import decode, encode
from lowmere.core.protocol.settings import Settings
from lowmere.replica.api.routes import NotFound, RequestContext, Transaction
from lowmere.store import layout
from lowmere.store.client import Client, Get, Put
from lowmere.store.credentials import Register, read_register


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


async def home_of(call: RequestContext, site_id: str) -> Register:
    """The register of a farm's feeder. Raises NotFound."""
    if not (register := await call.homes.find(call.client, site_id)):
        raise NotFound(f"there is no farm {site_id}")
    call.conditions.extend(register.unchanged())
    return register


def put_roster(feeder: Feeder) -> Put:
    """The write that stores a feeder's roster."""
    return Put(layout.FeederKeys(feeder.feeder_id).roster, encode(feeder))
