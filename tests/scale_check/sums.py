"""Checks the live sums that owners stored against the values that farms put in."""

import numpy as np

from lowmere.core.secagg.live.values import TOP_LEVEL
from tests.scale_check.records import Columns

EXACT_KW = 0.1 / TOP_LEVEL  # A sum's unit is 1 / TOP_LEVEL kW.
CLOCKS_S = 1.0  # by which machines' clocks may differ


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
