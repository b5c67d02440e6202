"""Feeders with random trees, whose batteries and panels could pass every one of their caps."""

import random
from functools import cache

from msgspec.structs import replace

from lowmere.core.grid.site import Battery, Branch, Feeder, Site
from tests.schedules import workload

RANDOM_TREE = "random tree"  # and its seed, as a kind of feeder
SUNNY_EXPORT_KW, PUMPS_IMPORT_KW = 80.0, 110.0  # `plant.usual_kw` knows such farms by their connections.
LOAD_KW, PUMPS_KW, SURPLUS_KW = 25.0, 75.0, 50.0  # the most of one farm's usual load; and its usual export


@cache
def random_tree(kind: str) -> Feeder:
    """Most farms of an odd seed have panels, and hardly any of an even one, so each way has caps that bind.

    Two in three have no summed branch, so that two meters can steer. One in four has pumps beside panels.
    """
    rng, is_sunny = random.Random(kind), int(kind.rpartition(" ")[2]) % 2
    places = ["spur"] * 10 + [""] * 8 if rng.random() < 1 / 3 else [""] * 12
    parents, first, trunk = {"spur": ""} if "spur" in places else {}, 0, places[0]
    for name in ("pole", "mill")[: rng.randint(1, 2)]:
        size, parents[name] = rng.randint(2, 3), rng.choice([trunk, "pole" if first else trunk])
        places[first : first + size], first = [name] * size, first + size
    has_pumps, sites = rng.random() < 0.25, []
    for n, place in enumerate(places):
        is_pumps = has_pumps and n == 1
        has_sun = (n == 0 and has_pumps) or (is_sunny and not is_pumps and rng.random() < 0.9)
        connection_kw = PUMPS_IMPORT_KW if is_pumps else workload.IMPORT_KW, SUNNY_EXPORT_KW * has_sun
        battery = Battery(100, rng.choice((30, 50, 70)), 0.95, 0.03)
        sites.append(Site(f"farm-{n:02}", 25, battery, *connection_kw, 10.0, branch_id=place))
    branches = tuple(Branch(name, 1.0, parent_id=parents[name]) for name in sorted(parents))
    feeder, meters = (
        Feeder(workload.FEEDER_ID, 1.0, tuple(sites), branches=branches),
        rng.choice((0, 1, 2, 2, 2)),
    )

    def caps(name: str) -> dict[str, float | None]:
        load_kw, surplus_kw = loads_kw(under := feeder.sites_under(name))
        times = rng.uniform(1.15, 1.5) if name in ("", "spur") else rng.uniform(2, 3.5)
        times = 0.6 if name == "pole" and has_pumps else times
        has_export_cap = surplus_kw and rng.random() < (0.4 if name else 0.7)
        export_kw = round(rng.uniform(0.5, 0.8) * surplus_kw) if has_export_cap else None
        return {"cap_kw": max(round(times * load_kw), 25 * len(under)), "export_cap_kw": export_kw}

    branches = tuple(replace(each, **caps(each.branch_id)) for each in branches)
    return replace(feeder, branches=branches, metered=meters > 0, meters=meters or 2, **caps(""))


def loads_kw(sites: tuple[Site, ...]) -> tuple[float, float]:
    """About their summed demand, and what the sunny ones would export."""
    load_kw = sum(PUMPS_KW if site.import_kw == PUMPS_IMPORT_KW else LOAD_KW for site in sites)
    return load_kw, SURPLUS_KW * sum(site.export_kw > 0 for site in sites)
