"""What farms' histories say about a feeder's rounds, in a form that adds up across farms."""

from collections import defaultdict
from dataclasses import dataclass, field

import numpy as np

from lowmere.core.grid.arrays import Floats
from lowmere.core.grid.site import DAY
from lowmere.core.protocol.messages import Update
from lowmere.core.protocol.signal_messages import Signal
from lowmere.lab.checker.live_reports import EpochObservations, Epochs
from lowmere.lab.checker.unmasking import IntegerArray


@dataclass(slots=True)
class Upload:
    """One farm's updates for one round, and the answers to them."""

    in_time: list[Update] = field(default_factory=list)  # distinct; sent before it knew the set was sealed
    sent: int = 0
    rejected: int = 0
    was_late: bool = False  # by an owner's word
    receipts: tuple[bytes, ...] = ()  # distinct digests


@dataclass
class Subtotal:
    """Some farms' opened draws in one attempt, added up."""

    seeds: dict[str, tuple[bytes, ...]] = field(default_factory=dict)  # by farm, and then by group
    values_kw: Floats = field(default_factory=lambda: np.zeros(1))  # as the farms rounded them
    true_kw: Floats = field(default_factory=lambda: np.zeros(1))  # by the traces, cut to the connections
    shares: IntegerArray = field(default_factory=lambda: np.zeros(1, np.int64))  # group x value
    steps_kw: Floats = field(default_factory=lambda: np.zeros(1))  # between the levels of each value
    squared_steps: Floats = field(default_factory=lambda: np.zeros(1))
    risen_kw: Floats = field(default_factory=lambda: np.zeros(1))  # day x slot: demand, with the design rise

    def add(self, other: "Subtotal") -> None:
        """Adds other farms' draws to these."""
        self.seeds |= other.seeds
        self.values_kw = self.values_kw + other.values_kw
        self.true_kw = self.true_kw + other.true_kw
        self.shares = self.shares + other.shares
        self.steps_kw = self.steps_kw + other.steps_kw
        self.squared_steps = self.squared_steps + other.squared_steps
        self.risen_kw = self.risen_kw + other.risen_kw


@dataclass
class RoundObservations:
    """What farms saw of one round."""

    outcomes: set[str] = field(default_factory=set)  # names of large messages
    openings: set[tuple[int, bytes]] = field(default_factory=set)  # base version, and a hash of the outlook
    checks: set[tuple[int, str]] = field(default_factory=set)  # attempt, and the name of the message
    uploads: dict[str, Upload] = field(default_factory=dict)
    out_of_range: set[tuple[int, str]] = field(default_factory=set)  # attempt, and the farm that drew so
    # What keepers were asked and answered, by attempt.
    queries: set[str] = field(default_factory=set)  # names of large messages
    challenges: set[tuple[int, int]] = field(default_factory=set)
    queried: defaultdict[int, set[str]] = field(default_factory=lambda: defaultdict(set))  # farms
    sets: set[tuple[int, tuple[str, ...], int]] = field(default_factory=set)  # who is left out; how many stay
    totals: dict[tuple[int, str], bytes] = field(default_factory=dict)  # and by keeper
    # Of the checked farms, in the attempt that decided the round.
    summed: Subtotal = field(default_factory=Subtotal)
    redrawn: dict[str, dict[bytes, Subtotal]] = field(default_factory=dict)  # rebooted farms', by `seeds`
    # By slot, what the other farms may charge: by the round's fallback allowance, or one that they held.
    absent_charging_kw: Floats = field(default_factory=lambda: np.zeros(DAY))

    def add(self, other: "RoundObservations") -> None:
        """Adds what other farms saw of the round."""
        self.outcomes |= other.outcomes
        self.openings |= other.openings
        self.checks |= other.checks
        self.sets |= other.sets
        self.uploads |= other.uploads
        self.out_of_range |= other.out_of_range
        self.queries |= other.queries
        self.challenges |= other.challenges
        for attempt, site_ids in other.queried.items():
            self.queried[attempt] |= site_ids
        self.totals |= other.totals
        self.summed.add(other.summed)
        self.redrawn |= other.redrawn
        self.absent_charging_kw += other.absent_charging_kw


@dataclass
class Observations:
    """What one feeder's farms saw and did, by round."""

    rounds: defaultdict[int, RoundObservations] = field(
        default_factory=lambda: defaultdict(RoundObservations)
    )
    replica_lists: set[str] = field(default_factory=set)
    blind: dict[str, list[range]] = field(default_factory=dict)  # rounds that a farm's history may have lost
    battery_kw: Floats | float = 0.0  # by interval
    # By farm, what its battery and curtailment add in each interval; only under a branch or an export cap.
    added_kw: dict[str, Floats] = field(default_factory=dict)
    steps_kw: Floats | float = 0.0  # the same by control step; NaN where a history lacks one
    signalled_kw: defaultdict[Signal, float] = field(
        default_factory=lambda: defaultdict(float)
    )  # of batteries
    epochs: Epochs = field(default_factory=lambda: defaultdict(EpochObservations))  # of the live sum

    def add(self, other: "Observations") -> None:
        """Adds what other farms of the feeder saw and did."""
        for round, observed in other.rounds.items():
            self.rounds[round].add(observed)
        self.replica_lists |= other.replica_lists
        self.blind |= other.blind
        self.added_kw |= other.added_kw
        self.battery_kw = self.battery_kw + other.battery_kw
        self.steps_kw = self.steps_kw + other.steps_kw
        for signal, kw in other.signalled_kw.items():
            self.signalled_kw[signal] += kw
        for terms, told in other.epochs.items():
            self.epochs[terms].add(told)

    def may_have_lost(self, site_id: str, round: int) -> bool:
        """Whether the farm's history may lack events of this round, as after a power cut."""
        return any(round in span for span in self.blind.get(site_id, ()))
