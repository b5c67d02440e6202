"""Checks the live sums that owners store against the values that farms put in. Replicas run unchanged.

Farms note each value that they report, and keepers note which reports each sum counts. Keepers add no noise,
so a right sum is exact.
"""

import time
from collections.abc import Callable
from weakref import WeakKeyDictionary

import numpy as np

from benchmarks.at_scale.plan import number_in
from benchmarks.at_scale.records import Columns, Records
from lowmere.core.secagg.live.client import Pads
from lowmere.core.secagg.live.keeper import Keeper
from lowmere.core.secagg.live.values import NOISE_WORDS, TOP_LEVEL

EXACT_KW = 0.1 / TOP_LEVEL  # A sum's unit is 1 / TOP_LEVEL kW.
CLOCKS_S = 1.0  # by which machines' clocks may differ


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


def check_sums(tables: dict[str, Columns]) -> tuple[int, int]:
    """How many sums the store showed, and how many of them no entry of that time adds up to."""
    entries, stored = tables["entries"], tables["sums"]
    totals_kw = _true_totals_kw(tables["reports"], entries["reports"], tables["counted"]["report"])
    by_feeder = np.argsort(entries["feeder"], kind="stable")
    feeders = entries["feeder"][by_feeder]
    is_right: dict[tuple[float, ...], bool] = {}
    for feeder, measured_s, stored_s, kw in zip(
        *(column.tolist() for column in stored.values()), strict=True
    ):
        own = by_feeder[slice(*np.searchsorted(feeders, [feeder, feeder + 1]))]
        at_s = entries["at_s"][own]
        in_time = own[(measured_s - CLOCKS_S <= at_s) & (at_s <= stored_s + CLOCKS_S)]
        key = feeder, measured_s, kw
        is_right[key] = is_right.get(key, True) and bool((abs(totals_kw[in_time] - kw) < EXACT_KW).any())
    return len(is_right), len(is_right) - sum(is_right.values())


def _true_totals_kw(reports: Columns, counts: np.ndarray, counted: np.ndarray) -> np.ndarray:
    """Each entry's total of its farms' rounded values. It is NaN if it counts a report that no farm made."""
    low_kw, span_kw = reports["low_kw"], reports["high_kw"] - reports["low_kw"]
    exact = (reports["kw"].clip(low_kw, reports["high_kw"]) - low_kw) * TOP_LEVEL / span_kw.clip(1)
    order = np.argsort(reports["report"])
    names = np.append(reports["report"][order], np.inf)
    levels = np.floor(exact + reports["dither"]).clip(max=TOP_LEVEL)
    values_kw = np.append((low_kw + span_kw * levels / TOP_LEVEL)[order], np.nan)
    found = np.searchsorted(names, counted)
    counted_kw = np.where(names[found] == counted, values_kw[found], np.nan)
    return np.bincount(np.repeat(np.arange(len(counts)), counts.astype(int)), counted_kw, len(counts))
