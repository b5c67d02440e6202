"""Finding the feeder or the farm that a request names."""

from lowmere.admin.api.routes import NotFound, RequestContext
from lowmere.protocol.codec import decode
from lowmere.store import layout
from lowmere.store.client import Client, Get, RevisionIs
from lowmere.store.credentials import Register, read_register


async def read_sizes(client: Client) -> tuple[dict[str, int], RevisionIs]:
    """How many farms each feeder has, and the condition that this still holds."""
    ((item,),) = await client.read(Get(layout.FEEDERS))
    return decode(item.value, dict[str, int]), RevisionIs(item.key, item.revision)


async def named_feeders(client: Client, feeder_id: str | None) -> list[str]:
    """That one, if it exists; or with None, all of them."""
    known = sorted((await read_sizes(client))[0])
    if feeder_id is not None and feeder_id not in known:
        raise NotFound(f"there is no feeder {feeder_id}; there are {', '.join(known[:10])}")
    return known if feeder_id is None else [feeder_id]


async def register_of(call: RequestContext, feeder_id: str) -> Register:
    if register := await read_register(call.client, feeder_id):
        return register
    raise NotFound(f"there is no feeder {feeder_id}")


async def home_of(call: RequestContext, site_id: str) -> Register:
    if register := await find_home(call, site_id):
        return register
    raise NotFound(f"there is no farm {site_id}")


async def find_home(call: RequestContext, site_id: str) -> Register | None:
    for feeder_id in (await read_sizes(call.client))[0]:
        if site_id in (register := await register_of(call, feeder_id)).sites:
            return register
    return None
