"""What the operator has set for each feeder, read again only after a change."""

from collections import Counter
from typing import NamedTuple

from lowmere.core.grid.site import Feeder
from lowmere.core.protocol.caps import TemporaryCap
from lowmere.core.protocol.codec import decode
from lowmere.replica.monitoring.limit_tree import ListedLimit, limits_of
from lowmere.replica.monitoring.price_coverage import read_coverage
from lowmere.replica.monitoring.room import UnseenRoom
from lowmere.replica.monitoring.roster_room import unseen_room
from lowmere.replica.monitoring.tariffs import TariffCoverage
from lowmere.store import layout
from lowmere.store.client import Client, Item
from lowmere.store.credentials import Enrolment
from lowmere.store.tables import Table, refresh


class Listing(NamedTuple):
    """What the operator has set for one feeder."""

    roster_revision: int = 0
    nominal_kw: float = 0.0
    uninstalled: int = 0  # sites
    metered: bool = False
    unseen: UnseenRoom | None = None
    temporary: tuple[TemporaryCap, ...] = ()
    limits: tuple[ListedLimit, ...] = ()


class _Roster(NamedTuple):
    """What is kept of a roster."""

    listing: Listing
    farms_by_tariff: dict[str, int]
    installed: frozenset[str]

    @classmethod
    def of(cls, item: Item) -> "_Roster":
        feeder = decode(item.value, Feeder)
        installed = frozenset(site.site_id for site in feeder.installed_sites)
        uninstalled = len(feeder.sites) - len(installed)
        listing = Listing(item.revision, feeder.cap_kw, uninstalled, feeder.metered, unseen_room(feeder))
        return cls(listing._replace(limits=limits_of(feeder)), feeder.farms_by_tariff, installed)


def _revoked_in(register: Item) -> set[str]:
    return {site_id for site_id, each in decode(register.value, dict[str, Enrolment]).items() if each.revoked}


class Listings:
    """Keeps each feeder's caps, its roster's totals, and how far its farms' tariffs run."""

    def __init__(self) -> None:
        self.by_feeder: dict[str, Listing] = {}
        self.revoked: dict[str, int] = {}  # how many of each feeder's installed farms
        self._notice = -1  # the operator's last change when they were read
        self._rosters, self._revoked = Table(layout.ROSTERS, _Roster.of), Table(layout.REGISTERS, _revoked_in)
        self._sizes = Table.of(layout.FEEDERS, dict[str, int])
        self._caps = Table.of(layout.CAPS, tuple[TemporaryCap, ...])
        self._coverage: tuple[tuple[int, int], tuple[TariffCoverage, ...]] | None = None

    async def refresh(self, client: Client, sizes: dict[str, int], notice: int) -> dict[str, int]:
        """Read whatever the operator has changed. Returns the feeders' sizes, as of those rosters."""
        if notice == self._notice and sizes.keys() <= self.by_feeder.keys():
            return sizes
        await refresh(client, self._sizes, self._rosters, self._revoked, self._caps)
        sizes = self._sizes.rows.get(layout.feeder_of(layout.FEEDERS), sizes)
        for feeder_id in sizes:
            listing, _, installed = self._rosters.rows.get(feeder_id) or _Roster(Listing(), {}, frozenset())
            self.by_feeder[feeder_id] = listing._replace(temporary=self._caps.rows.get(feeder_id, ()))
            self.revoked[feeder_id] = len(installed.intersection(self._revoked.rows.get(feeder_id, ())))
        self._notice = notice
        return sizes

    async def tariffs(
        self, client: Client, sizes: dict[str, int], interval: int, notice: int
    ) -> tuple[TariffCoverage, ...]:
        """How far each tariff in use runs on from this interval. Call `refresh` first."""
        if not self._coverage or self._coverage[0] != (interval, notice):
            farms = Counter[str]()
            for roster in filter(None, map(self._rosters.rows.get, sizes)):
                farms.update(roster.farms_by_tariff)
            self._coverage = (interval, notice), await read_coverage(client, interval, farms)
        return self._coverage[1]
