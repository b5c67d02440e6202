"""Feeders with trees of branches, and a co-op whose farms keep the last outlook that they heard."""

import numpy as np
from msgspec.structs import replace

from lowmere.core.grid.site import Battery, Branch, Feeder, Site
from lowmere.core.limits.branch_parts import Links, for_farms, may_be_signalled
from lowmere.core.limits.envelope import binding_limits
from lowmere.core.protocol.caps import with_other_caps
from tests.limits.coop import FEEDER, Coop

SITE = Site("", 1.0, Battery(160.0, 40.0, 1, 0), 150.0, 150.0)


def random_tree(rng, limits=9, farms=100):
    """Up to four deep, with very uneven branches. Every cap, either way, is 80 kW for each farm under it."""
    parents, depths = {}, {"": 0}
    for name in (f"b{n}" for n in rng.permutation(limits)):
        parents[name] = parent = str(rng.choice([each for each, depth in depths.items() if depth < 4]))
        depths[name] = depths[parent] + 1
    weights = rng.lognormal(0, 1, len(depths)) * np.where(np.isin([*depths], [*parents.values()]), 0.3, 1)
    places = rng.choice([*depths], farms, p=weights / weights.sum()).tolist()
    sites = tuple(replace(SITE, site_id=f"{n:05}", branch_id=place) for n, place in enumerate(places))
    branches = tuple(Branch(name, 1.0, parent_id=parents[name]) for name in sorted(parents))
    feeder = Feeder("f", 80.0 * farms, sites, losses=0.0, branches=branches, export_cap_kw=80.0 * farms)
    caps_kw = {name: 80.0 * max(len(feeder.sites_under(name)), 1) for name in parents}
    return replace(
        feeder,
        branches=tuple(
            replace(each, cap_kw=caps_kw[each.branch_id], export_cap_kw=caps_kw[each.branch_id])
            for each in branches
        ),
    )


def with_tree(*branches, feeder=FEEDER):
    """Each is a branch and how many sites are directly on it. They take the feeder's sites in turn."""
    places = [branch.branch_id for branch, count in branches for _ in range(count)] + [""] * len(feeder.sites)
    sites = tuple(replace(site, branch_id=place) for site, place in zip(feeder.sites, places, strict=False))
    return replace(
        feeder, sites=sites, branches=tuple(sorted((b for b, _ in branches), key=lambda b: b.branch_id))
    )


class TreeCoop(Coop):
    """A farm that is `away` keeps its last outlook."""

    def __init__(self, *given, **named):
        super().__init__(*given, **named)
        self.heard, self._opened = {}, None

    def run(self, feeder=None, hours=1, away=(), **faults):
        self.feeder = feeder or self.feeder
        for _ in range(hours):
            self._opened = self.revised(self.now + 4, away=away)
            for row, site in enumerate(self.feeder.sites):
                if row not in away:
                    self.heard[row] = self._opened.for_farm(site.site_id)
            super().run(away=away, **faults)
        return self

    def revised(self, now=None, feeder=None, away=()):
        """The owner's outlook under the present caps."""
        feeder, was, self.now = feeder or self.feeder, self.now, now or self.now
        outlook, self.now = with_other_caps(super().outlook, feeder, self.caps, self.now), was
        outlook = replace(outlook, branches=tuple((each.branch_id, each.cap_kw) for each in feeder.branches))
        connected = {site.site_id for row, site in enumerate(feeder.sites) if row not in away}
        return for_farms(outlook, feeder, self.state, Links(connected))

    @property
    def outlook(self):
        return self._opened

    def active(self, row, **changes):
        found, heard = super().active(row), self.heard[row]
        limit = found.limit and binding_limits(self.held[row][1], self.farms[row].site.branch_id, heard)[0]
        return found._replace(**{"limit": limit, "outlook": heard} | changes)

    def signalled(self, feeder=None, opened=None):
        """The rows of the farms that the live loop may signal now."""
        may = may_be_signalled(feeder or self.feeder, self.state, self.revised(feeder=feeder), opened)
        return set(np.flatnonzero(may[self.slot]).tolist())

    def draw_kw(self, rows, which=1, **active):
        """With every battery charging all that it may: by its allowance if `which` is 0, or by its award."""
        return sum(self.load_kw(row) + self.charging_kw(row, **active)[which] for row in rows)
