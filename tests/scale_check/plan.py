"""What every machine of a run must agree on. Each makes the same fleet from it."""

import dataclasses
import math
from pathlib import Path

import msgspec

from lowmere.core.grid.site import INTERVALS_PER_HOUR
from lowmere.core.grid.time import INTERVAL_S
from lowmere.core.protocol.codec import decode, encode
from lowmere.core.protocol.settings import Settings, Timings
from lowmere.lab.fleet.faults import Chances, Faults, MeterErrors
from lowmere.lab.fleet.folder import HISTORY, Fleet
from lowmere.lab.fleet.synthetic import generate
from lowmere.provision.folders import Server
from lowmere.provision.keys import CoopKeys
from lowmere.store.credentials import new_operator
from lowmere.store.logins import Operator

CONGESTED_HOUR = 21  # Cheap power begins, so every battery wants to charge.
SAMPLE_S = 10  # of the replicas' costs
QUIET_S = 6 * SAMPLE_S  # before the first round, over which the cost of ticks is measured
EMERGENCY_PART = 0.8  # of the usual cap
# It is ordered this long after the last deadline, and this long after its feeder's owner was killed.
EMERGENCY_AFTER_S, OWNER_LOST_S = 50.0, 10.0
EMERGENCY_S = 120.0  # for which farms are then watched


class Plan(msgspec.Struct, frozen=True):
    farms: int
    feeders: int
    servers: tuple[Server, ...]
    farm_parts: int
    rounds: int
    round_s: float
    chances: Chances
    seed: int
    whole_farms: int  # that run the whole controller. The others are light.
    warm_s: float  # from when farms begin to start until the first round
    history_days: int
    spread_s: float  # from the first feeder's deadline to the last's
    uplink_mbit_s: float | None = None  # of each farm
    paused: int = 0  # how many replicas stand still: see `Run.pause_s`
    has_operator: bool = False
    starting_s: float = 0.0  # over which farms start, since each process must do the handshakes of thousands
    follow_s: float = 0.0  # for which the last round is followed, if not to its end
    fault_every_s: float = 0.0

    def save(self, folder: Path) -> None:
        CoopKeys.create().save(folder / "keys")
        (folder / "operator").write_bytes(encode(new_operator("operator", "operator")))
        (folder / "plan.json").write_bytes(msgspec.json.encode(self))


class Run:
    """The plan in `folder`, with its first round at this Unix time.

    `failed_s` is when a fault from outside began, which then counts as the pause.
    """

    def __init__(self, folder: Path, start_s: float, failed_s: float | None = None) -> None:
        self.plan = plan = msgspec.json.decode((folder / "plan.json").read_bytes(), type=Plan)
        self.keys = CoopKeys.load(folder / "keys")
        self.operator, self.token = decode((folder / "operator").read_bytes(), tuple[Operator, str])
        timings = Timings.for_round(plan.round_s)
        self.settings = Settings(start_s, plan.round_s, timings=timings)
        self.faults = Faults(plan.seed, plan.chances, meter=MeterErrors(deaf=0.0))
        self.rounds = range(1, plan.rounds + 1)
        self.connect_s, self.start_s, self._failed_s = start_s - plan.warm_s, start_s, failed_s
        self.has_failure = bool(plan.paused or failed_s)
        # The last round is followed only until its latest feeder's check must have ended.
        self._last_due_s = timings.upload_window_s + plan.spread_s
        watched_s = (EMERGENCY_AFTER_S + EMERGENCY_S) * plan.has_operator
        last_s = self._last_due_s + max(timings.check_window_s, watched_s)
        self.end_s = self.settings.start_of(self.rounds[-1]) + min(plan.follow_s or last_s, plan.round_s)

    @property
    def samples_s(self) -> range:
        """When costs are sampled."""
        return range(math.ceil(self.connect_s / SAMPLE_S) * SAMPLE_S, math.ceil(self.end_s), SAMPLE_S)

    @property
    def emergency_s(self) -> float:
        """When an operator cuts the cap of the largest feeder, which is the first."""
        due_s = self.settings.start_of(self.rounds[-1]) + self._last_due_s
        return min(due_s + EMERGENCY_AFTER_S, self.end_s - OWNER_LOST_S)

    @property
    def paused_round(self) -> int:
        """The second round, or the only one."""
        return self.rounds[:2][-1]

    @property
    def pause_s(self) -> tuple[float, float]:
        """When replicas stand still: from the first deadline of `paused_round` until that round's end."""
        start_s = self.settings.start_of(self.paused_round)
        from_s = self._failed_s or start_s + self.settings.timings.upload_window_s
        return from_s, min(start_s + self.plan.round_s, self.end_s)

    def fleet(self) -> Fleet:
        """With no meters, and with its traces moved so that the run starts in the congested hour."""
        fleet = generate(self.plan.farms, self.plan.feeders, days=9, seed=self.plan.seed)
        first = int(self.start_s // INTERVAL_S) - HISTORY - CONGESTED_HOUR * INTERVALS_PER_HOUR
        return dataclasses.replace(fleet, first_interval=first)


def feeder_id(number: int) -> str:
    """The id that the fleet gives a feeder."""
    return f"feeder-{number:03}"


def number_in(name: str) -> int:
    """A feeder's number or a farm's row, given its id."""
    return int(name.rpartition("-")[2])


def short_digest(sha256: str) -> int:
    """As much of a policy's digest as the records' numbers hold exactly."""
    return int(sha256[:12], 16)
