"""What several subjects need to know of feeders."""

from lowmere.coordinator.api.routes import NotFound
from lowmere.protocol.codec import decode
from lowmere.store import layout
from lowmere.store.client import Client, Get


async def named_feeders(client: Client, feeder_id: str | None) -> list[str]:
    """That one, if it exists; or with None, all of them."""
    ((item,),) = await client.read(Get(layout.FEEDERS))
    known = sorted(decode(item.value, dict[str, int]))
    if feeder_id is not None and feeder_id not in known:
        raise NotFound(f"there is no feeder {feeder_id}; there are {', '.join(known[:10])}")
    return known if feeder_id is None else [feeder_id]
