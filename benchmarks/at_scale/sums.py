"""Records what is needed to check every live sum. Replicas run unchanged.

Farms note each value that they report, and keepers note which reports each sum counts. Keepers add no noise,
so a right sum is exact.
"""

import time
from collections.abc import Callable
from weakref import WeakKeyDictionary

import numpy as np

from lowmere.core.secagg.live.client import Pads
from lowmere.core.secagg.live.keeper import Keeper
from lowmere.core.secagg.live.values import NOISE_WORDS
from tests.scale_check.plan import number_in
from tests.scale_check.records import Records


def no_noise(*_: int) -> np.ndarray:
    """A keeper's words of noise, each in the middle of its range."""
    return np.full(NOISE_WORDS, 2**30)


class SumRecorder:
    """Records the reports of this process's farms, and what its keepers total, however those travel."""

    def __init__(self, records: Records) -> None:
        self._records = records
        self._stocks = WeakKeyDictionary[Pads, tuple[int, int]]()  # each one's name and farm
        self._kept = WeakKeyDictionary[Keeper, list[int]]()  # the names of its stocks, by number

    def attach(self) -> None:
        _after(Pads, "shared", self._note_stock)
        _after(Pads, "level", self._note_report)
        _after(Keeper, "sketch", self._note_claims)
        _after(Keeper, "answer", self._note_entry)

    def _note_stock(self, shared, pads: Pads, keyring, site_id: str) -> None:
        self._stocks[pads] = _name(shared.seals), number_in(site_id)

    def _note_report(self, level: int, pads: Pads, tick: int, kw: float) -> None:
        name, farm = self._stocks[pads]
        value = kw, pads.dither(tick), *pads.range
        self._records.add("reports", name + tick, farm, pads.terms.fence, tick, time.time(), *value)

    def _note_claims(self, sketches, keeper: Keeper, first: int, challenge: int, claims) -> None:
        if keeper._group == 0:  # No sum opens without this group, whose claims have each stock's first seal.
            self._kept.setdefault(keeper, []).extend(_name(claim.seal) for claim in claims)

    def _note_entry(self, totals, keeper: Keeper, entry) -> None:
        if names := self._kept.get(keeper):
            numbers, ages, _ = entry.reports()
            feeder = number_in(keeper.terms.groups[0][0].card.feeder_id)
            self._records.add("entries", feeder, time.time(), len(numbers))
            self._records.add_rows("counted", np.array(names)[numbers] + entry.tick - ages)


def _after(kind: type, name: str, note: Callable[..., None]) -> None:
    """After each call of this method, give `note` its result and its arguments."""
    method = getattr(kind, name)

    def noted(*arguments):
        note(result := method(*arguments), *arguments)
        return result

    setattr(kind, name, noted)


def _name(seals: bytes) -> int:
    """As much of a stock's first seal as the records' numbers hold exactly, with a tick added."""
    return int.from_bytes(seals[:7]) >> 4
