"""The check that signals pass on no more than farms have given up of their checked awards (P8)."""

from collections.abc import Iterable
from typing import NamedTuple


class AwardChange(NamedTuple):
    """From this time on, a farm's award differs by `kw` from the one that was checked."""

    from_s: float
    kw: float  # negative if it has returned its award
    site_id: str


def most_added_kw(changes: Iterable[AwardChange]) -> float:
    """The most by which these farms' awards together were ever over those that were checked."""
    latest_kw, total_kw, most_kw = dict[str, float](), 0.0, 0.0
    for _, kw, site_id in sorted(changes):
        total_kw += kw - latest_kw.get(site_id, 0.0)
        latest_kw[site_id], most_kw = kw, max(most_kw, total_kw)
    return most_kw
