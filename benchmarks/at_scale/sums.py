"""Checks the live sums that owners store against the values that farms put in. Replicas run unchanged.

Farms note each value that they report, and keepers note which reports each sum counts. Keepers add no noise,
and farms round to the nearest level, so a right sum is exact.
"""

import time
from functools import partial

import numpy as np

from benchmarks.at_scale.records import Columns, Records
from lowmere.core.protocol.live_sum.farm import FarmLiveSum
from lowmere.core.protocol.live_sum.messages import StockQuery
from lowmere.core.protocol.live_sum.polled.messages import Deal, Stock, TickEntry
from lowmere.core.secagg.live.values import NOISE_WORDS, TOP_LEVEL

NO_NOISE = np.full(NOISE_WORDS, 2**30)  # the middle of each word's range
EXACT_KW = 0.1 / TOP_LEVEL  # A sum's unit is 1 / TOP_LEVEL kW.
CLOCKS_S = 1.0  # by which machines' clocks may differ


class SumRecorder:
    """Records one farm's reports, and what it is asked as a keeper."""

    def __init__(self, live: FarmLiveSum, farm: int, feeder: int, records: Records) -> None:
        self._live, self._farm, self._feeder, self._records = live, farm, feeder, records
        self._kw = 0.0  # the value that is being reported
        self._kept: dict[int, dict[int, int]] = {}  # by epoch and number: each stock's name
        self._received, live.received = live.received, self._note_message
        live.kw_hook, live.seeded_noise = self._note_kw, lambda *_: NO_NOISE

    def _note_message(self, uptime_s: float, message: object) -> object:
        if isinstance(message, Deal):
            stock = [0, message.terms.fence, *message.range]
            self._live.seeded_dither = partial(self._note_report, stock)
        reply = self._received(uptime_s, message)
        if isinstance(reply, Stock):
            stock[0] = _name(reply.pads.seals)
        # No sum opens without the first group of keepers, whose claims have each stock's first seal.
        elif isinstance(message, StockQuery) and self._live.card in dict(message.terms.groups[0]):
            names = (_name(claim.seal) for claim in message.claims)
            self._kept.setdefault(message.terms.epoch, {}).update(enumerate(names, message.first))
        elif isinstance(message, TickEntry) and reply and message.epoch in self._kept:
            numbers, ages, _ = message.entry.reports()
            names = np.array([self._kept[message.epoch][number] for number in numbers.tolist()])
            self._records.add("entries", self._feeder, time.time(), len(names))
            self._records.add_rows("counted", names + message.entry.tick - ages)
        return reply

    def _note_kw(self, _: object, kw: float) -> float:
        self._kw = kw
        return kw

    def _note_report(self, stock: list[int], tick: int) -> float:
        name, fence, *range_kw = stock
        self._records.add("reports", name + tick, self._farm, fence, tick, time.time(), self._kw, *range_kw)
        return 0.5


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
    values_kw = np.append((low_kw + span_kw * np.floor(exact + 0.5) / TOP_LEVEL)[order], np.nan)
    found = np.searchsorted(names, counted)
    counted_kw = np.where(names[found] == counted, values_kw[found], np.nan)
    return np.bincount(np.repeat(np.arange(len(counts)), counts.astype(int)), counted_kw, len(counts))
