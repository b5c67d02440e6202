"""Which feeder each farm is on, so that a request about one farm reads only that feeder's register."""

import asyncio
from collections.abc import Set

from lowmere.core.grid.site import Feeder
from lowmere.core.protocol.codec import decode
from lowmere.store import layout
from lowmere.store.client import Client, Get, Item, unchanged, value_of
from lowmere.store.credentials import Register, read_register
from lowmere.store.tables import Table, refresh


class Homes:
    """Keeps the site_ids of every roster, and reads only the rosters that have changed."""

    def __init__(self) -> None:
        self._site_ids, self._refreshing = Table(layout.ROSTERS, _site_ids_in), asyncio.Lock()

    async def find(self, client: Client, site_id: str) -> Register | None:
        """The register of a farm's feeder, if any has the farm. No commit depends on this read."""
        while True:
            (sizes,) = await client.read(Get(layout.FEEDERS))
            listed = value_of(sizes, dict[str, int], {})
            if register := await self._known_home(client, site_id, listed):
                return register
            async with self._refreshing:
                await refresh(client, self._site_ids)
            if not any(site_id in each for each in self._site_ids.rows.values()):
                return None
            if register := await self._known_home(client, site_id, listed):
                return register
            # A roster had it a moment ago. It may have been moved since the feeders were listed.
            if (await client.txn([unchanged(layout.FEEDERS, sizes)], ())).succeeded:
                return None

    async def any_listed(
        self, client: Client, site_ids: Set[str], feeder_ids: Set[str]
    ) -> tuple[str, str] | None:
        """One of these farms that is on one of these feeders, and its feeder. No commit depends on this."""
        async with self._refreshing:
            await refresh(client, self._site_ids)
        for feeder_id, listed in self._site_ids.rows.items():
            if feeder_id in feeder_ids and (found := listed & site_ids):
                return min(found), feeder_id
        return None

    async def _known_home(self, client: Client, site_id: str, listed: dict[str, int]) -> Register | None:
        homes = [
            each for each, site_ids in self._site_ids.rows.items() if site_id in site_ids and each in listed
        ]
        for feeder_id in sorted(homes):
            if (register := await read_register(client, feeder_id)) and site_id in register.sites:
                return register
        return None


def _site_ids_in(roster: Item) -> frozenset[str]:
    return frozenset(site.site_id for site in decode(roster.value, Feeder).sites)
