"""What every machine of a run must agree on. Each makes the same fleet from it."""

import dataclasses
from pathlib import Path

import msgspec

from lowmere.core.grid.site import INTERVALS_PER_HOUR
from lowmere.core.grid.time import INTERVAL_S
from lowmere.core.protocol.settings import Settings, Timings
from lowmere.lab.fleet.faults import Chances
from lowmere.lab.fleet.folder import HISTORY, Fleet
from lowmere.lab.fleet.synthetic import generate
from lowmere.provision.folders import Server
from lowmere.provision.keys import CoopKeys

CONGESTED_HOUR = 21  # Cheap power begins, so every battery wants to charge.


class Plan(msgspec.Struct, frozen=True):
    farms: int
    feeders: int
    servers: tuple[Server, ...]
    farm_parts: int
    rounds: int
    round_s: float
    chances: Chances
    seed: int
    uplink_mbit_s: float | None = None  # of each farm
    paused: int = 0  # how many replicas stand still, from the second round's deadline until the third

    def save(self, folder: Path) -> None:
        CoopKeys.create().save(folder / "keys")
        (folder / "plan.json").write_bytes(msgspec.json.encode(self))


class Run:
    """The plan in `folder`, with round 1 at this Unix time."""

    def __init__(self, folder: Path, start_s: float) -> None:
        self.plan = plan = msgspec.json.decode((folder / "plan.json").read_bytes(), type=Plan)
        self.keys = CoopKeys.load(folder / "keys")
        self.settings = Settings(start_s, plan.round_s, timings=Timings.for_round(plan.round_s))
        self.start_s, self.end_s = start_s, start_s + plan.rounds * plan.round_s

    def fleet(self) -> Fleet:
        """With no meters, and with its traces moved so that the run starts in the congested hour."""
        fleet = generate(self.plan.farms, self.plan.feeders, days=9, seed=self.plan.seed)
        first = int(self.start_s // INTERVAL_S) - HISTORY - CONGESTED_HOUR * INTERVALS_PER_HOUR
        return dataclasses.replace(fleet, first_interval=first)


def short_digest(sha256: str) -> int:
    """As much of a policy's digest as the records' numbers hold exactly."""
    return int(sha256[:6], 16)
