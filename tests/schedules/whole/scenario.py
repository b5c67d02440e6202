"""What a run is made of: a feeder, its timings and a list of faults. It is drawn, or written out."""

import random
from typing import NamedTuple

from lowmere.core.grid.time import CAP_STEP_S, INTERVAL_S
from tests.schedules.whole import plant

REPLICAS = "a", "b", "c"
PROGRAMS = "worker", "relay", "signer", "api"
ENTRIES = "Opened", "Accepted", "Sealed", "Proposed", "Attempted", "Summed", "Verified", "Decided"
DISKS = "same", "old", "empty"
# Each names a method of `Faults`, with the details that a seed may choose from.
REPLICA_FAULTS = {
    "kill": PROGRAMS,
    "pause": ("", "", *PROGRAMS),
    "power_cut": DISKS,
    "partition": ("everything", "replicas", "relays", "farms"),
    "reset_connections": ("",),
    "wrong_clock": (-86400 * 30, -600, 600, 86400 * 30),
}
FARM_FAULTS = {
    "restart": ("",),
    "pause": ("",),
    "power_cut": DISKS,
    "partition": ("everything",),
    "reset_connections": ("",),
    "stall_battery": ("",),
}
FEEDER_FAULTS = {
    "lose_packets": (0.02, 0.2),
    "slow_store": (0.3, 1.5),
    "raise_load": (1.1, 1.25),  # within the design rise, since another fault may hide it
    "cap": (0.8, 0.9),
    "order": ("pause", "to-share"),
    "go_back": (0,),
}


class Step(NamedTuple):
    """A timed cap, between two 5-minute steps of the run's first whole quarter-hour."""

    name: str  # as in the proof; or `import limit FARM` or `export limit FARM`
    first: int
    end: int
    cap_kw: float

    @property
    def start_s(self) -> float:
        return plant.LEAD_S + CAP_STEP_S * self.first

    @property
    def end_s(self) -> float:
        return plant.LEAD_S + CAP_STEP_S * self.end


class Fault(NamedTuple):
    at_s: float
    kind: str
    target: str = ""  # the start of machines' names; or "owner", "bystander" or "replicas"
    detail: str | float | Step = ""
    spell_s: float = 1.0  # If infinite, it is never mended, and all must become well in spite of it.
    after: str = ""  # If given, it waits from `at_s` until the owner stores an entry of this kind.


class Scenario(NamedTuple):
    faults: tuple[Fault, ...] = ()
    kind: str = "no meter"
    round_s: float = 60.0
    beat_s: float = 1.0
    late_s: float = 0.0  # with which the slowest battery answers
    least_s: float = 0.0  # It runs this long at least, and until all is well again.
    seed: int = 0
    lost_rounds: tuple[int, ...] | None = None  # If given, exactly these publish no version.
    stored_kwh: tuple[float, float] | None = None  # If given, each battery starts within this range.


def drawn(seed: int, is_short: bool = False, kind: str = "") -> Scenario:
    """A whole quarter-hour, and faults for most of it. Each seed has a few kinds, so none hides the rest."""
    rng, kind = random.Random(seed), kind or plant.KINDS[seed % len(plant.KINDS)]
    round_s, stormy_s = rng.choice((60.0, 90.0, 120.0)), 200 if is_short else 750
    farms = [site.site_id for site in plant.feeder_of(kind).sites]
    menu = [(each, ("owner",) * 4 + REPLICAS + ("replicas",)) for each in REPLICA_FAULTS.items()] * 2
    menu += [(each, (*farms[:6], "farm")) for each in FARM_FAULTS.items()]
    menu += [(each, ("",)) for each in FEEDER_FAULTS.items()]
    menu += [(("pause", ("",)), (f"meter-{each}",)) for each in plant.meters_of(kind)]
    menu, faults = rng.sample(menu, rng.randint(3, 9)), []
    for _ in range(rng.randint(5, 20)):
        (name, details), targets = rng.choice(menu)
        target = REPLICAS[seed % 3] if name == "wrong_clock" else rng.choice(targets)
        at_s, after = round(rng.uniform(20, stormy_s), 2), rng.choice(ENTRIES) * (rng.random() < 0.5)
        spell_s = round(min(10 ** rng.uniform(-0.3, 2.4), stormy_s + 1 - at_s), 2)
        faults.append(Fault(at_s, name, target, rng.choice(details), spell_s, after))
    faults.sort(key=lambda each: each.at_s)
    beat_s, late_s = rng.choice((0.5, 1.0, 2.0)), rng.choice((0.0, 0.0, 5.0, 30.0))
    least_s = 0 if is_short else plant.LEAD_S + INTERVAL_S + 1
    return Scenario(tuple(faults), kind, round_s, beat_s, late_s, least_s, seed)
