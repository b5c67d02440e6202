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
from lowmere.store.client import Client, Get, Item, revision_of
from lowmere.store.credentials import Enrolment
from lowmere.store.notices import NoticeLog
from lowmere.store.tables import Table, reads_for, refresh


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


def _rosters_of(feeder_ids: set[str]) -> list[Get]:
    keys = map(layout.FeederKeys, sorted(feeder_ids))
    return [Get(key, keys_only=True) for each in keys for key in (each.roster, each.register)]


class Listings:
    """Keeps each feeder's caps, its roster's totals, and how far its farms' tariffs run."""

    def __init__(self) -> None:
        self.by_feeder: dict[str, Listing] = {}
        self.revoked: dict[str, int] = {}  # how many of each feeder's installed farms
        self.notices = NoticeLog()
        self._notice = Item(layout.NOTICE, b"", -1)  # of the operator's last change when they were read
        self._marker = 0  # the revision of the recovery marker then
        self._rosters, self._revoked = Table(layout.ROSTERS, _Roster.of), Table(layout.REGISTERS, _revoked_in)
        self._sizes = Table.of(layout.FEEDERS, dict[str, int])
        self._caps = Table.of(layout.CAPS, tuple[TemporaryCap, ...])
        self._coverage: tuple[int, tuple[TariffCoverage, ...]] | None = None  # from an interval on

    @property
    def likely_reads(self) -> list[Get]:
        """What `refresh` reads if only caps have changed."""
        named = self.notices.named_after(self._notice) if self.by_feeder else set()
        return [*_rosters_of(named), *reads_for(self._caps)] if named else []

    async def refresh(
        self, client: Client, sizes: dict[str, int], notices: list[Item], marker: int
    ) -> dict[str, int]:
        """Read whatever the operator has changed. Returns the feeders' sizes, as of those rosters.

        `notices` is a read of `layout.NOTICE`, and `marker` the revision of `layout.GAP`.
        """
        notice = notices[0] if notices else Item(layout.NOTICE, b"", 0)
        are_listed = sizes.keys() <= self.by_feeder.keys()
        if notice.revision == self._notice.revision and are_listed:
            return sizes
        if are_listed and marker == self._marker and await self._are_rosters_unchanged(client, notice):
            await refresh(client, self._caps)
        else:
            await refresh(client, self._sizes, self._rosters, self._revoked, self._caps)
            sizes, self._coverage = self._sizes.rows.get(layout.feeder_of(layout.FEEDERS), sizes), None
        for feeder_id in sizes:
            listing, _, installed = self._rosters.rows.get(feeder_id) or _Roster(Listing(), {}, frozenset())
            self.by_feeder[feeder_id] = listing._replace(temporary=self._caps.rows.get(feeder_id, ()))
            self.revoked[feeder_id] = len(installed.intersection(self._revoked.rows.get(feeder_id, ())))
        self._notice, self._marker = notice, marker
        return sizes

    async def _are_rosters_unchanged(self, client: Client, notice: Item) -> bool:
        """Whether the notices show that. To look for itself, etcd would load every roster and register."""
        if (changed := self.notices.changed_between(self._notice, notice)) is None:
            return False
        tables = self._rosters, self._revoked
        known = [table.revisions.get(each, 0) for each in sorted(changed) for table in tables]
        return not changed or list(map(revision_of, await client.read(*_rosters_of(changed)))) == known

    async def tariffs(
        self, client: Client, sizes: dict[str, int], interval: int
    ) -> tuple[TariffCoverage, ...]:
        """How far each tariff in use runs on from this interval. Call `refresh` first."""
        if not self._coverage or self._coverage[0] != interval:
            farms = Counter[str]()
            for roster in filter(None, map(self._rosters.rows.get, sizes)):
                farms.update(roster.farms_by_tariff)
            self._coverage = interval, await read_coverage(client, interval, farms)
        return self._coverage[1]
