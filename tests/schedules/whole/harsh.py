"""Scenarios whose plant shares few of the code's assumptions, and in which all kinds of cap meet."""

import random

from tests.schedules.whole import plant
from tests.schedules.whole.scenario import REPLICAS, Fault, Scenario, drawn


def drawn_harsh(seed: int, is_short: bool = False, kind: str = "") -> Scenario:
    """Some of a drawn scenario's faults, and overloads, deep cuts, poor devices and slightly wrong clocks.

    Only one farm's figures ever freeze, since the fault model has one wrong meter.
    """
    rng, kind = random.Random(f"harsh {seed}"), kind or plant.HARSH_KINDS[seed % len(plant.HARSH_KINDS)]
    scenario, feeder = drawn(seed, is_short, kind), plant.feeder_of(kind)
    farms = [site.site_id for site in feeder.sites]
    machines = *REPLICAS, *rng.sample(farms, 3), *(f"meter-{each}" for each in plant.meters_of(kind))
    menu = [
        *[("overload", ("",), (0.7, 0.95))] * 2,
        ("raise_load", ("",), (0.2,)),  # a fall, which raises the export
        ("pumps", ("",), (0.6, 0.95)),
        ("cloud", ("",), (0.1, 0.5)),
        ("cap", ("",), (0.5, 0.8)),
        *[("branch_cap", ("",), (0.6, 0.9))] * bool(feeder.branches),
        *[("pole_cap", ("",), (0.3, 0.7)), ("block_tls", farms[:6], ("",))] * 2 * (kind == plant.TREE),
        ("late_figure", (*farms[::3], "farm"), plant.FIGURES),
        ("frozen_figure", (rng.choice(farms),), plant.FIGURES),
        ("fail_writes", (*farms[::3], "farm"), ("",)),
        ("wrong_clock", machines, (-45, -8, 8, 45)),
    ]
    faults, stormy_s = (
        [each for each in scenario.faults[::2] if each.kind != "wrong_clock"],
        200 if is_short else 750,
    )
    for name, targets, details in rng.sample(menu, rng.randint(3, 6)):
        at_s = round(rng.uniform(20, stormy_s - 100), 2)
        spell_s = round(min(rng.uniform(30, 400), stormy_s - at_s), 2)
        faults.append(Fault(at_s, name, rng.choice(targets), rng.choice(details), spell_s))
    faults.sort(key=lambda each: each.at_s)
    return scenario._replace(faults=tuple(faults), stored_kwh=rng.choice(((10, 60), (10, 100), (97, 100))))


def with_timed_caps(scenario: Scenario) -> Scenario:
    """The scenario with limits on a few sites, and a cut in any export cap."""
    rng, feeder = random.Random(f"timed {scenario.seed}"), plant.feeder_of(scenario.kind)
    menu = [("export_cap", "", rng.choice((0.0, 0.3, 0.7)))] * (feeder.export_cap_kw is not None)
    for site in rng.sample(feeder.sites[:6], 3):
        kind = "export_limit" if site.export_kw == plant.SUNNY_EXPORT_KW else "import_limit"
        menu.append((kind, site.site_id, rng.choice((0.0, 10.0, 25.0))))
    end_s = rng.uniform(0.5, 1.0) * (scenario.least_s or 300)
    timed = [Fault(at_s := rng.uniform(20, end_s / 2), *each, end_s - at_s) for each in menu]
    return scenario._replace(faults=tuple(sorted((*scenario.faults, *timed), key=lambda each: each.at_s)))
