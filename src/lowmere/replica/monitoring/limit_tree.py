"""A feeder's tree of limits, from its roster and its temporary caps."""

import math
from collections import Counter, defaultdict
from collections.abc import Iterator, Sequence
from typing import NamedTuple

from lowmere.alarms import Alarm
from lowmere.core.grid.cap_schedule import Direction
from lowmere.core.grid.site import Feeder
from lowmere.core.grid.time import CAP_STEP_S
from lowmere.core.grid.tree import HEAD
from lowmere.core.live.status import constraint_name
from lowmere.core.protocol.caps import TemporaryCap, lowest_by_target_kw
from lowmere.replica.monitoring.health import LimitNow


class ListedLimit(NamedTuple):
    """The feeder or one of its branches, as the roster has it."""

    branch_id: str
    depth: int
    farms: int
    import_kw: float
    export_kw: float | None
    is_summed: bool
    site_ids: frozenset[str]  # directly on it


def limits_of(feeder: Feeder) -> tuple[ListedLimit, ...]:
    """The feeder and its branches, each before those inside it."""
    tree, sites = feeder.tree, defaultdict[str, set[str]](set)
    for site in feeder.sites:
        sites[site.branch_id].add(site.site_id)
    caps_kw = {each.branch_id: (each.cap_kw, each.export_cap_kw) for each in feeder.branches}
    caps_kw[HEAD] = feeder.cap_kw, feeder.export_cap_kw
    return tuple(
        ListedLimit(
            name,
            len(tree.path(name)),
            len(feeder.sites_under(name)),
            *caps_kw[name],
            name in (HEAD, *tree.summed),
            frozenset(sites[name]),
        )
        for name in sorted(caps_kw, key=lambda name: tree.path(name)[::-1])
    )


def limits_now(
    limits: Sequence[ListedLimit], caps: Sequence[TemporaryCap], now_s: float
) -> tuple[LimitNow, ...]:
    """Each cap that is in force, in either direction."""
    timed_kw = lowest_by_target_kw(int(now_s // CAP_STEP_S), caps)
    places = {site_id: each.branch_id for each in limits for site_id in each.site_ids}
    limited = Counter((direction, places.get(site_id)) for direction, _, site_id in timed_kw if site_id)

    def of(limit: ListedLimit) -> Iterator[LimitNow]:
        usual: tuple[tuple[Direction, float | None], ...] = (
            ("import", limit.import_kw),
            ("export", limit.export_kw),
        )
        for direction, usual_kw in usual:
            cap_kw = timed_kw.get((direction, limit.branch_id, ""), math.inf)
            if (cap_kw := cap_kw if usual_kw is None else min(cap_kw, usual_kw)) < math.inf:
                kind = "branch" if limit.branch_id and direction == "import" else direction
                place = direction, limit.branch_id, limit.depth, limit.farms
                name = constraint_name(kind, limit.branch_id)
                sites = limited[direction, limit.branch_id]
                yield LimitNow(name, *place, cap_kw, usual_kw, limit.is_summed, sites)

    return tuple(each for limit in limits for each in of(limit))


def alarmed_branches(limits: Sequence[ListedLimit], alarms: Sequence[Alarm]) -> tuple[str, ...]:
    """The branches that these alarms are about."""
    texts = [each.text for each in alarms if each.text.startswith("on branch ")]
    names = (each.branch_id for each in limits[1:] if texts)
    return tuple(name for name in names if any(text.startswith(f"on branch {name}, ") for text in texts))
