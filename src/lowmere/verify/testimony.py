"""What farms' histories say about a feeder's rounds, in a form that adds up across farms."""

from collections import defaultdict
from dataclasses import dataclass, field

import numpy as np

from lowmere.grid.arrays import Floats
from lowmere.grid.site import DAY
from lowmere.protocol.messages import Update


@dataclass(slots=True)
class Upload:
    """One farm's updates that name one round."""

    in_time: list[Update] = field(default_factory=list)  # distinct; sent before it knew the set was sealed
    sent: int = 0
    rejected: int = 0
    receipts: tuple[bytes, ...] = ()  # distinct digests


@dataclass
class RoundTestimony:
    outcomes: set[str] = field(default_factory=set)  # names of large messages
    openings: set[tuple[int, bytes]] = field(default_factory=set)  # base version, and a hash of the outlook
    checks: set[tuple[int, str]] = field(default_factory=set)  # attempt, and the name of the message
    sets: set[tuple[int, str]] = field(default_factory=set)  # attempt, and a name for the farms to unmask
    uploads: dict[str, Upload] = field(default_factory=dict)
    # Of the checked farms, in the attempt that decided the round.
    drew: int = 0
    drawn_kw: Floats | float = 0.0  # candidate x slot: worst cases and noise
    bold_kw: Floats | float = 0.0  # the same, for the candidates that have a bold allowance
    # Of the unchecked farms, under the published version.
    unchecked_kw: Floats = field(default_factory=lambda: np.zeros(DAY))  # their true worst cases
    charging_kw: Floats = field(default_factory=lambda: np.zeros(DAY))  # by it, or by what they really held
    # And under the outcome's bold allowance.
    unchecked_bold_kw: Floats = field(default_factory=lambda: np.zeros(DAY))
    charging_bold_kw: Floats = field(default_factory=lambda: np.zeros(DAY))

    def add(self, other: "RoundTestimony") -> None:
        self.outcomes |= other.outcomes
        self.openings |= other.openings
        self.checks |= other.checks
        self.sets |= other.sets
        self.uploads |= other.uploads
        self.drew += other.drew
        self.drawn_kw = self.drawn_kw + other.drawn_kw
        self.bold_kw = self.bold_kw + other.bold_kw
        self.unchecked_kw += other.unchecked_kw
        self.charging_kw += other.charging_kw
        self.unchecked_bold_kw += other.unchecked_bold_kw
        self.charging_bold_kw += other.charging_bold_kw


@dataclass
class Testimony:
    """Of one feeder's farms."""

    rounds: defaultdict[int, RoundTestimony] = field(default_factory=lambda: defaultdict(RoundTestimony))
    replica_lists: set[str] = field(default_factory=set)
    blind: dict[str, list[range]] = field(default_factory=dict)  # rounds that a farm's history may have lost
    battery_kw: Floats | float = 0.0  # by interval

    def add(self, other: "Testimony") -> None:
        for round, testimony in other.rounds.items():
            self.rounds[round].add(testimony)
        self.replica_lists |= other.replica_lists
        self.blind |= other.blind
        self.battery_kw = self.battery_kw + other.battery_kw

    def may_have_lost(self, site_id: str, round: int) -> bool:
        return any(round in span for span in self.blind.get(site_id, ()))
