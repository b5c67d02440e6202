"""Reading the settings, feeder or farm that a request is about. A later `commit` depends on what is read."""

import dataclasses
from collections.abc import Awaitable, Callable, Mapping
from typing import TypeVar

from lowmere.core.grid.site import Feeder
from lowmere.core.protocol.codec import decode, encode
from lowmere.core.protocol.settings import Settings
from lowmere.replica.api.routes import NotFound, RequestContext, Stale, Transaction
from lowmere.store import layout
from lowmere.store.all_feeders import for_all
from lowmere.store.client import Client, Get, Item, Put
from lowmere.store.credentials import Register, read_register

T = TypeVar("T")


async def read_settings(call: Transaction) -> Settings:
    """The cluster's settings."""
    ((item,),) = await call.read(layout.SETTINGS)
    return decode(item.value, Settings)


async def read_sizes(call: RequestContext) -> dict[str, int]:
    """How many farms each feeder has."""
    ((item,),) = await call.read(layout.FEEDERS)
    return decode(item.value, dict[str, int])


async def named_feeders(client: Client, feeder_id: str | None) -> dict[str, int]:
    """How many farms that feeder has, or with None each one. Raises NotFound. No commit depends on this."""
    ((item,),) = await client.read(Get(layout.FEEDERS))
    return chosen(decode(item.value, dict[str, int]), feeder_id)


def chosen(sizes: Mapping[str, int], feeder_id: str | None) -> dict[str, int]:
    """That feeder's entry, or with None all of them in order. Raises NotFound."""
    if feeder_id is not None and feeder_id not in sizes:
        raise NotFound(f"there is no feeder {feeder_id}; there are {', '.join(sorted(sizes)[:10])}")
    return dict(sorted(sizes.items())) if feeder_id is None else {feeder_id: sizes[feeder_id]}


async def for_feeders(
    call: RequestContext, sizes: Mapping[str, int], work: Callable[[RequestContext, str], Awaitable[T]]
) -> dict[str, T]:
    """Each feeder's result, in a few round trips. If one has gone since `read_sizes`, it raises Stale."""
    listing = [each for each in call.conditions if each.key == layout.FEEDERS]
    try:
        return await for_all(
            call.client, sizes, lambda client, each: work(dataclasses.replace(call, client=client), each)
        )
    except NotFound:
        if listing and not (await call.client.txn(listing, ())).succeeded:
            raise Stale from None
        raise


async def register_of(call: RequestContext, feeder_id: str) -> Register:
    """A feeder's roster and enrolments. Raises NotFound."""
    if not (register := await read_register(call.client, feeder_id)):
        raise NotFound(f"there is no feeder {feeder_id}")
    call.conditions.extend(register.unchanged())
    return register


async def roster_and_caps(call: RequestContext, feeder_id: str) -> tuple[Feeder, list[Item]]:
    """A feeder's roster, and what a read of its caps found at the same revision. Raises NotFound."""
    keys = layout.FeederKeys(feeder_id)
    rosters, caps = await call.read(keys.roster, keys.caps)
    if not rosters:
        raise NotFound(f"there is no feeder {feeder_id}")
    return decode(rosters[0].value, Feeder), caps


async def rosters_of(call: RequestContext) -> dict[str, Feeder]:
    """Every feeder's roster, by feeder_id."""
    found = await for_feeders(
        call, await read_sizes(call), lambda call, each: call.read(layout.FeederKeys(each).roster)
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
