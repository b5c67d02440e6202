"""What the operator has set for each feeder, read again only after a change."""

from collections import Counter
from typing import NamedTuple

from lowmere.core.grid.site import Feeder
from lowmere.core.protocol.caps import TemporaryCap
from lowmere.core.protocol.codec import decode
from lowmere.replica.monitoring.each_feeder import by_feeder, for_each
from lowmere.replica.monitoring.price_coverage import read_coverage
from lowmere.replica.monitoring.room import UnseenRoom
from lowmere.replica.monitoring.roster_room import unseen_room
from lowmere.replica.monitoring.tariffs import TariffCoverage
from lowmere.store import layout
from lowmere.store.client import Client, Get, RevisionIs, under
from lowmere.store.credentials import Enrolment


class Listing(NamedTuple):
    """What the operator has set for one feeder."""

    roster_revision: int = 0
    nominal_kw: float = 0.0
    uninstalled: int = 0  # sites
    metered: bool = False
    unseen: UnseenRoom | None = None
    temporary: tuple[TemporaryCap, ...] = ()


class Revoked(NamedTuple):
    """How many of a feeder's farms are revoked, as of one revision of its register."""

    revision: int = 0
    farms: int = 0


class Listings:
    """Keeps each feeder's caps, its roster's totals, and how far its farms' tariffs run."""

    def __init__(self) -> None:
        self.by_feeder: dict[str, Listing] = {}
        self.revoked: dict[str, Revoked] = {}
        self._notice = -1  # the operator's last change when they were read
        self._farms_by_tariff: dict[str, dict[str, int]] = {}  # by feeder
        self._installed: dict[str, set[str]] = {}  # by feeder
        self._coverage: tuple[tuple[int, int], tuple[TariffCoverage, ...]] | None = None

    async def refresh(self, client: Client, sizes: dict[str, int], notice: int) -> None:
        """Read the caps again if the operator has changed anything. A roster is read only if it changed."""
        if notice == self._notice and sizes.keys() <= self.by_feeder.keys():
            return
        (items,) = await client.read(under(layout.CAPS))
        temporary = by_feeder(items, tuple[TemporaryCap, ...])

        async def refresh(feeder_id: str) -> None:
            key, known = layout.FeederKeys(feeder_id).roster, self.by_feeder.get(feeder_id, Listing())
            found = await client.txn([RevisionIs(key, known.roster_revision)], (), [Get(key)])
            for roster in () if found.succeeded else found.items[0]:
                feeder = decode(roster.value, Feeder)
                self._farms_by_tariff[feeder_id] = feeder.farms_by_tariff
                self._installed[feeder_id] = {site.site_id for site in feeder.installed_sites}
                self.revoked.pop(feeder_id, None)
                uninstalled = len(feeder.sites) - len(feeder.installed_sites)
                known = Listing(
                    roster.revision, feeder.cap_kw, uninstalled, feeder.metered, unseen_room(feeder)
                )
            self.by_feeder[feeder_id] = known._replace(temporary=temporary.get(feeder_id, ()))
            await self._count_revoked(client, feeder_id)

        await for_each(sizes, refresh)
        self._notice = notice

    async def _count_revoked(self, client: Client, feeder_id: str) -> None:
        key, known = layout.FeederKeys(feeder_id).register, self.revoked.setdefault(feeder_id, Revoked())
        found = await client.txn([RevisionIs(key, known.revision)], (), [Get(key)])
        for register in () if found.succeeded else found.items[0]:
            enrolments = decode(register.value, dict[str, Enrolment])
            revoked = {site_id for site_id, each in enrolments.items() if each.revoked}
            self.revoked[feeder_id] = Revoked(register.revision, len(revoked & self._installed[feeder_id]))

    async def tariffs(
        self, client: Client, sizes: dict[str, int], interval: int, notice: int
    ) -> tuple[TariffCoverage, ...]:
        """How far each tariff in use runs on from this interval. Call `refresh` first."""
        if not self._coverage or self._coverage[0] != (interval, notice):
            farms = Counter[str]()
            for feeder_id in sizes:
                farms.update(self._farms_by_tariff.get(feeder_id, {}))
            self._coverage = (interval, notice), await read_coverage(client, interval, farms)
        return self._coverage[1]
