"""The feeders, branches and sites that an event's targets can name."""

from collections import defaultdict
from collections.abc import Iterable, Mapping
from typing import NamedTuple

from lowmere.core.grid.cap_schedule import Direction
from lowmere.core.grid.site import Feeder
from lowmere.core.protocol.caps import usual_cap_kw
from lowmere.replica.api.cap_holders import Holders, holders_of
from lowmere.replica.owner.status_records.farm_reports import Report


class Place(NamedTuple):
    """A feeder, one of its branches or one of its sites, with its usual limits."""

    feeder_id: str
    branch_id: str
    site_id: str
    import_kw: float
    export_kw: float | None  # None for a feeder with no export cap. Elsewhere connections stand in for one.
    is_installed: bool = True  # False for a site that has no controller
    holders: Holders = Holders()

    @property
    def name(self) -> str:
        """Its own id."""
        return self.site_id or self.branch_id or self.feeder_id

    @property
    def is_feeder(self) -> bool:
        """Whether it is a whole feeder."""
        return not (self.branch_id or self.site_id)

    def usual_kw(self, direction: Direction) -> float | None:
        """Its limit while it has no temporary one."""
        return self.import_kw if direction == "import" else self.export_kw


def places_of(feeder: Feeder, unable: Mapping[str, Report] | None = None) -> tuple[Place, ...]:
    """The feeder, its branches and its sites. `unable` is as from `unable_farms`."""
    name, unable = feeder.feeder_id, unable or {}
    caps_kw: dict[str, tuple[float, float | None]] = {"": (feeder.cap_kw, feeder.export_cap_kw)} | {
        each.branch_id: (each.cap_kw, usual_cap_kw(feeder, "export", each.branch_id, ""))
        for each in feeder.branches
    }
    return (
        *(Place(name, at, "", *kw, holders=holders_of(feeder, at, "", unable)) for at, kw in caps_kw.items()),
        *(
            Place(
                name, "", each.site_id, *each.connection_kw, each.installed, Holders.of([each], unable, True)
            )
            for each in feeder.sites
        ),
    )


class Network:
    """Finds places by the network operator's names for them."""

    def __init__(self, places: Iterable[Place], resources: Mapping[str, str]) -> None:
        """`resources` gives some of those names a place: its id, or FEEDER/ID."""
        self._resources, self._by_id = resources, defaultdict[str, list[Place]](list)
        for place in places:
            self._by_id[place.name].append(place)
        self.feeders = [each for same in self._by_id.values() for each in same if each.is_feeder]

    @property
    def inner_ids(self) -> list[str]:
        """Those of its branches and sites."""
        return [name for name, same in self._by_id.items() if not any(each.is_feeder for each in same)]

    def named(self, resource: str) -> list[Place]:
        """Each place that this may mean. A feeder's id means only that feeder."""
        same = self._by_id.get(name := self._resources.get(resource, resource), [])
        return [each for each in same if each.is_feeder] or same or self._within_a_feeder(name)

    def _within_a_feeder(self, name: str) -> list[Place]:
        splits = ((name[:at], name[at + 1 :]) for at, character in enumerate(name) if character == "/")
        return [
            each
            for feeder_id, own_id in splits
            for each in self._by_id.get(own_id, ())
            if each.feeder_id == feeder_id and not each.is_feeder
        ]

    def misnamed(self) -> tuple[str, ...]:
        """A sentence for each of the `resources` that is not one place."""
        return tuple(
            f"`openadr.resources.{resource}`: found {name!r}; expected one feeder, branch or site"
            for resource, name in self._resources.items()
            if len(self.named(resource)) != 1
        )
