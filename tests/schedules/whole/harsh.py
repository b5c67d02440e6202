"""Scenarios whose plant shares few of the code's assumptions, and in which all kinds of cap meet."""

import random
from collections.abc import Iterator

from lowmere.core.grid.site import Feeder
from lowmere.core.grid.time import CAP_STEPS, INTERVAL_S
from tests.schedules.whole import plant
from tests.schedules.whole.scenario import REPLICAS, Fault, Scenario, Step, drawn
from tests.schedules.whole.trees import RANDOM_TREE, loads_kw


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


def drawn_tree(seed: int) -> Scenario:
    """A random tree under timed steps both ways, with wrong clocks, a faulty meter, hangs and takeovers.

    The steps lie within the quarter-hour that is judged, and are set at least a minute before they begin.
    """
    rng, kind = random.Random(f"tree {seed}"), f"{RANDOM_TREE} {seed}"
    feeder, end_s = plant.feeder_of(kind), plant.LEAD_S + INTERVAL_S
    faults = []
    for name, farms_under, most_kw in rng.sample(list(_targets(feeder)), rng.randint(3, 5)):
        first = rng.randrange(CAP_STEPS)
        step = Step(name, first, rng.randint(first + 1, CAP_STEPS), round(rng.uniform(0.7, 0.95) * most_kw))
        at_s = max(step.start_s - rng.choice((70, 200)), 20)
        faults.append(Fault(at_s, "step", "", step))
        farm = rng.choice(farms_under)
        if at_s > plant.LEAD_S and rng.random() < 0.5:  # It hangs before it can hear of the cap.
            faults.append(Fault(at_s - 10, "pause", farm, "", rng.uniform(100, end_s - at_s)))
        elif all(each.target != farm for each in faults):
            faults.append(Fault(0, "wrong_clock", farm, rng.choice((-1, 1)) * rng.uniform(30, 110), end_s))
    for _ in range(rng.randint(0, 2)):
        name, detail = rng.choice((("kill", "worker"), ("pause", ""), ("power_cut", "same")))
        faults.append(Fault(round(rng.uniform(100, end_s - 60)), name, "owner", detail, rng.uniform(10, 60)))
    if rng.random() < 0.3:
        faults.append(Fault(0, "wrong_clock", rng.choice(REPLICAS), rng.uniform(-110, 110), end_s))
    if (meters := plant.meters_of(kind)) and rng.random() < 0.7:
        at_s, meter = rng.uniform(20, end_s - 300), f"meter-{rng.choice(meters)}"
        name, detail = rng.choice((("wrong_gain", 0.67), ("wrong_gain", 1.3), ("pause", "")))
        faults.append(Fault(at_s, name, meter, detail, end_s - at_s))
    faults += [Fault(rng.uniform(100, 700), "cloud", "", rng.choice((0.3, 0.7)), 120)] * (rng.random() < 0.3)
    faults.sort(key=lambda each: each.at_s)
    late_s = rng.choice((0.0, 0.0, 5.0))
    return Scenario(tuple(faults), kind, 120.0, 2.0, late_s, end_s + 1, seed)


def _targets(feeder: Feeder) -> Iterator[tuple[str, list[str], float]]:
    """Each cap that can be lowered: its name, its farms, and the most that a cap which binds may be."""
    for at, cap_kw, export_kw in [
        ("", feeder.cap_kw, feeder.export_cap_kw),
        *((each.branch_id, each.cap_kw, each.export_cap_kw) for each in feeder.branches),
    ]:
        sites = feeder.sites_under(at)
        yield f"branch {at}" if at else "import", [site.site_id for site in sites], cap_kw
        if export_kw := export_kw or (at and loads_kw(sites)[1] / 2):
            yield (
                f"export branch {at}" if at else "export",
                [s.site_id for s in sites if s.export_kw],
                export_kw,
            )
    for site in feeder.sites[:1] + feeder.sites[-2:]:
        yield f"{'export' if site.export_kw else 'import'} limit {site.site_id}", [site.site_id], 40.0
