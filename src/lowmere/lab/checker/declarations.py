"""The peaks that a feeder's farms have declared, and the least that a round must reserve by them (P3, P7)."""

from collections.abc import Container

import numpy as np

from lowmere.core.grid.arrays import Floats, unpack
from lowmere.core.grid.history import MAX_READING_KW
from lowmere.core.grid.site import DAY, Feeder
from lowmere.core.limits.alarms import OVER_LISTING
from lowmere.core.limits.scales import DAY_PARTS
from lowmere.core.protocol.records import Evidence
from lowmere.lab.checker.observations import Observations
from lowmere.lab.checker.unmasking import range_of
from lowmere.lab.checker.updates import Choices

MAX_PEAK = 1.1  # times the farm's connection: a higher declaration gets it named
HELD_ROUNDS = 7 * 24


class Declarations:
    """Each farm's last counted declaration. Where a history can't say which that was, it counts as zero."""

    def __init__(self, feeder: Feeder, observed: Observations) -> None:
        self._observed, self._rise = observed, 1 + feeder.safety * feeder.design_rise
        self._import_kw = {site.site_id: range_of(site, feeder)[0] for site in feeder.installed_sites}
        self._usual_kw: dict[str, Floats] = {}  # by part of the day
        self._highest_kw: dict[str, float] = {}
        self._may_be_beyond: set[str] = set()
        self._gap_ends: dict[str, int] = {}
        self._held_until: dict[str, int] = {}  # by farm that lost readings, the round when its peaks may fall

    def add(self, round: int, counted: Choices) -> None:
        """Takes a round's counted updates."""
        for site_id, updates in counted.items():
            if site_id not in self._import_kw:
                continue
            figures_kw = [np.append(unpack(each.peaks), each.highest_kw) for each in updates if each.peaks]
            figures_kw = [kw for kw in figures_kw if kw.min() >= 0 and kw.max() <= 4 * MAX_READING_KW]
            if len(updates) != 1:
                self._usual_kw[site_id], self._highest_kw[site_id] = np.zeros(DAY_PARTS), 0.0
                self._gap_ends[site_id] = 0
            elif figures_kw:
                self._usual_kw[site_id], self._highest_kw[site_id] = figures_kw[0][:-1], figures_kw[0].max()
                (gap_end,) = (each.gap_end or 0 for each in updates)
                if gap_end > self._gap_ends.get(site_id, gap_end):
                    self._held_until[site_id] = round + HELD_ROUNDS
                self._gap_ends[site_id] = gap_end
                if not gap_end or round >= self._held_until.get(site_id, 0):
                    self._may_be_beyond.discard(site_id)
            is_lost = not updates and self._observed.may_have_lost(site_id, round)
            if is_lost or any(kw.max() > MAX_PEAK * self._import_kw[site_id] for kw in figures_kw):
                self._may_be_beyond.add(site_id)

    def is_heard(self, site_id: str) -> bool:
        """Whether the farm has declared its peaks."""
        return site_id in self._highest_kw

    def wrongly_named(self, evidence: Evidence) -> list[str]:
        """The farms that a round names as beyond their listings, though they declared no such load."""
        named = {site_id for site_id, reason in evidence.named.items() if reason == OVER_LISTING}
        return sorted(named - self._may_be_beyond)

    def largest_connection_kw(self) -> float:
        """Of the farms that have declared. The others are reserved for at their connections anyway."""
        return max((self._import_kw[site_id] for site_id in self._highest_kw), default=0.0)

    def peaks_kw(self, checked: Container[str]) -> float:
        """The other farms' declared peaks with the design rise, and any farm's load beyond its connection."""
        total_kw = 0.0
        for site_id, import_kw in self._import_kw.items():
            highest_kw = self._highest_kw.get(site_id, import_kw)
            total_kw += min(self._rise * highest_kw, import_kw) * (site_id not in checked)
            total_kw += (highest_kw - import_kw) * (highest_kw > MAX_PEAK * import_kw)
        return total_kw

    def usual_kw(self, checked: Container[str], with_unheard: bool) -> Floats:
        """By slot, the other farms' usual peaks, or the connections of those that have declared none."""
        total_kw = np.zeros(DAY_PARTS)
        for site_id, import_kw in self._import_kw.items():
            if site_id not in checked:
                total_kw += np.minimum(self._usual_kw.get(site_id, import_kw * with_unheard), import_kw)
        return total_kw.repeat(DAY // DAY_PARTS)
