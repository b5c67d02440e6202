"""What the faults file makes one farm do with its messages, and with what it puts into secure sums."""

import math
import random
import zlib

import numpy as np
from msgspec.structs import replace

from lowmere.core.grid.arrays import pack, unpack
from lowmere.core.grid.site import MAX_AMOUNT, Site
from lowmere.core.protocol.codec import decode
from lowmere.core.protocol.farm.local import Planning
from lowmere.core.protocol.farm.machine import FarmMachine
from lowmere.core.protocol.messages import (
    Check,
    FromFarm,
    MaskedShare,
    MaskTotal,
    Open,
    Query,
    SignedOutcome,
    Sketch,
    ToFarm,
    Update,
)
from lowmere.core.protocol.outcome import Outcome
from lowmere.core.secagg.field import P
from lowmere.core.secagg.masks import SumContext
from lowmere.core.secagg.ranges import (
    TOP_LEVEL,
    UNITS_PER_KW,
    GridConnection,
    Integers,
    ValueKind,
    lows_and_steps,
)
from lowmere.lab.fleet.faults import SiteFaults, Spoil, lie

SHIFT = 0.2  # of the feeder's cap, for `understate` and `overstate`
FALSE_PEAKS = 15  # times the true ones


class FarmFaults:
    """One farm's injected faults: which of its messages are late, repeated, false or lost."""

    def __init__(self, site_id: str, seed: int) -> None:
        self.stray_pick: float | None = None  # chooses another replica for a repeated message
        self.spoiler = Spoiler()
        self._site_id, self._seed = site_id, seed
        self._round, self._faults = 0, SiteFaults()
        self._drop_at: type | None = None
        self._repeat: type | None = None
        self._held: Update | None = None
        self._doomed = (0, 0)  # the round and attempt in which this keeper vanishes

    def begin(self, round: int, faults: SiteFaults) -> None:
        """Take a round's faults, and draw the messages that they hit."""
        self._round, self._faults = round, faults
        self.spoiler.how = faults.spoil
        self.spoiler.set_greedy(faults.greedy)
        self._drop_at = self._repeat = None
        if faults.reconnect or faults.duplicate:
            draw = random.Random(f"{self._seed} {round} {self._site_id}")
            self._drop_at = (
                draw.choice((Open, Update, Check, MaskedShare, SignedOutcome)) if faults.reconnect else None
            )
            self._repeat = draw.choice((Update, Update, MaskedShare)) if faults.duplicate else None
            self.stray_pick = draw.choice((None, None, draw.random()))

    def instead_of(self, message: FromFarm) -> FromFarm | None:
        """What is really sent. None if it is held back, to be late, or never sent."""
        if isinstance(message, MaskedShare | Sketch | MaskTotal) and self._faults.silent:
            return None
        if isinstance(message, MaskedShare) and self._faults.spoil == "false_peaks":
            return None
        if not isinstance(message, Update) or message.round != self._round:
            return message
        if self._faults.late:
            self._held = self._spoilt(message)
            return None
        return self._spoilt(message)

    def released_by(self, message: ToFarm) -> Update | None:
        """The held update, once `message` shows that its deadline has passed."""
        if (
            self._held
            and isinstance(message, Check | SignedOutcome)
            and _round_of(message) >= self._held.round
        ):
            held, self._held = self._held, None
            return held
        return None

    def repeats(self, message: FromFarm) -> bool:
        """Whether this message is sent twice."""
        due = type(message) is self._repeat
        self._repeat = None if due else self._repeat
        return due

    def drops_at(self, message: FromFarm | ToFarm) -> bool:
        """Whether the connection is lost just after sending this message, or just before hearing it."""
        due = type(message) is self._drop_at
        self._drop_at = None if due else self._drop_at
        return due

    def vanishes_at(self, message: ToFarm) -> bool:
        """The first group of a round's first check is lost, with its draws in the sum."""
        if self._faults.lose_keepers and isinstance(message, Check) and message.attempt == 1:
            in_group = any(card.site_id == self._site_id for card in message.keepers[0])
            self._doomed = (message.round, message.attempt) if in_group else (0, 0)
        return isinstance(message, Query) and (message.round, message.attempt) == self._doomed

    def _spoilt(self, update: Update) -> Update:
        if self._faults.lie:
            update = replace(update, contribution=lie(update.contribution, self._site_id, update.round))
        if self._faults.spoil == "false_peaks":
            peaks = pack(FALSE_PEAKS * unpack(update.contribution.peaks))
            update = replace(update, contribution=replace(update.contribution, peaks=peaks))
        if self._faults.stale_base and update.base_version:
            return replace(update, base_version=update.base_version - 1)
        # Nothing is older than version 0, so such an upload names a time before the first round instead.
        return replace(update, round=0) if self._faults.stale_base else update


def _round_of(message: Check | SignedOutcome) -> int:
    return message.round if isinstance(message, Check) else decode(message.body, Outcome).round


class Spoiler:
    """The `spoil` fault: it changes what a farm puts into the hourly sum and the live one, before masking.

    `false_peaks` changes messages instead, so `FarmFaults` does it.
    """

    def __init__(self, how: Spoil | None = None) -> None:
        self.how, self._garbage = how, random.Random(0)
        self._planning = Planning()  # of the machine, once it has one

    def attach(self, machine: FarmMachine) -> None:
        """Take the machine's hook for the hourly sum. Call it again after a reboot, with the new one."""
        machine.battery.planning.is_greedy = self._planning.is_greedy
        self._planning = machine.battery.planning
        machine.round.levels_hook = lambda levels, *rest: (
            spoilt_levels(self.how, levels, *rest) if self.how else levels
        )

    def set_greedy(self, is_greedy: bool) -> None:
        """Start or end the `greedy` fault, which outlasts a reboot as `spoil` does."""
        self._planning.is_greedy = is_greedy

    def live_kw(self, kw: float, site: Site, cap_kw: float) -> float:
        """What a farm reports to the live sum for this true value. Its range then clips that."""
        if math.isnan(kw):
            return kw
        match self.how:
            case "understate" | "overstate":
                return kw + SHIFT * cap_kw * (1 if self.how == "overstate" else -1)
            case "lowest":
                return -MAX_AMOUNT
            case "highest":
                return site.import_kw
            case "garbage":
                return self._garbage.uniform(-site.export_kw, site.import_kw)
            case "false_peaks" | None:
                return kw


def spoilt_levels(
    how: Spoil, levels: Integers, connection: GridConnection, terms: SumContext, cap_kw: float
) -> Integers:
    """What a farm masks in place of its true `levels`. Nothing is clipped back into range."""
    is_draw = np.isin(terms.kinds, (ValueKind.DRAW, ValueKind.BOUND, ValueKind.NET_BOUND))
    match how:
        case "garbage":
            rng = np.random.default_rng(zlib.crc32(terms.digest + levels.tobytes()))
            return rng.integers(P, size=len(levels))
        case "understate" | "overstate":
            _, (steps,) = lows_and_steps([connection])
            shift: Integers = np.rint(SHIFT * cap_kw * UNITS_PER_KW / steps[terms.kinds]).astype(np.int64)
            return levels + is_draw * (shift if how == "overstate" else -shift)
        case "lowest" | "highest":
            return np.where(is_draw, TOP_LEVEL if how == "highest" else 0, levels)
        case "false_peaks":
            return levels
