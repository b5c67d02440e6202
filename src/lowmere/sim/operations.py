"""What an operator did to a running simulation, which its fleet folder can't tell `lowmere verify`."""

from collections.abc import Iterable
from typing import Literal

from msgspec import Struct

from lowmere.protocol.codec import decode
from lowmere.protocol.orders import Orders
from lowmere.store import layout
from lowmere.store.changes import Change
from lowmere.store.client import Client, Get, under

Fact = Literal["caps", "roster"]


class Operations(Struct, frozen=True):
    changes: tuple[str, ...] = ()  # in words, oldest first
    changed: frozenset[Fact] = frozenset()  # and so no longer as the fleet folder has them
    sent_back: frozenset[str] = frozenset()  # feeders, to an earlier version


async def read_operations(client: Client, feeder_ids: Iterable[str], known: Operations) -> Operations:
    """The run's own caps and rosters are stored before any change, so a later revision is an operator's."""
    records, gap = await client.read(under(layout.CHANGES), Get(layout.GAP))
    if len(records) == len(known.changes):
        return known
    first = min((item.revision for item in records), default=0)
    changed, sent_back = set(known.changed), set(known.sent_back)
    if gap:  # A restore may put back either.
        changed.update(("caps", "roster"))
    for feeder_id in feeder_ids:
        keys = layout.FeederKeys(feeder_id)
        caps, roster, orders = await client.read(Get(keys.caps), Get(keys.roster), Get(keys.orders))
        if any(item.revision >= first for item in caps):
            changed.add("caps")
        if any(item.revision >= first for item in roster):
            changed.add("roster")
        if any(decode(item.value, Orders).go_back for item in orders):
            sent_back.add(feeder_id)
    changes = tuple(decode(item.value, Change).what for item in records)
    return Operations(changes, frozenset(changed), frozenset(sent_back))
