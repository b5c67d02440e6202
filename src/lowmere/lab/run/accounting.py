"""What a dispatch did to a fleet's feeders and bills. Arrays run over the intervals after the history."""

from collections.abc import Iterator
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from lowmere.core.grid.arrays import Floats
from lowmere.core.grid.site import INTERVALS_PER_HOUR
from lowmere.lab.fleet.folder import HISTORY, Fleet
from lowmere.lab.run.scenario import first_interval_of, temporary_caps

SLACK_KW = 0.01


class Held(NamedTuple):
    """A branch's cap or an export cap through a run. Arrays are by interval."""

    feeder_id: str
    name: str  # "branch ID" or "export"
    kw: Floats
    cap_kw: Floats
    breached: NDArray[np.bool_]

    @property
    def peak_over_cap(self) -> float:
        """The highest figure, as a fraction of the cap."""
        return float((self.kw / np.maximum(self.cap_kw, SLACK_KW)).max())


class Accounting:
    """A fleet's loads, caps and prices over a run's first `intervals`. `battery_kw` is site x interval."""

    def __init__(self, fleet: Fleet, intervals: int) -> None:
        self.fleet, self.intervals = fleet, intervals
        span = slice(HISTORY, HISTORY + intervals)
        self.traced_kw = np.array([_filled(row) for row in fleet.demand_kw - fleet.solar_kw])  # with history
        self.load_kw = self.traced_kw[:, span]
        self.metered = np.isfinite(fleet.demand_kw[:, span] - fleet.solar_kw[:, span])
        self.import_price, self.export_price = fleet.prices(span)  # site x interval
        sites = [fleet.site(site_id) for site_id in fleet.site_ids]
        self.tariff_ids = np.array([site.tariff_id for site in sites])
        self.import_kw = np.array([site.import_kw for site in sites], float)
        self.backup_kwh = np.array([site.backup_kwh for site in sites], float)
        batteries = [site.battery for site in sites]
        self.batteries = np.array([(b.kwh, b.kw, b.efficiency, b.wear_per_kwh) for b in batteries], float)
        is_idle = [not site.installed for site in sites]  # Nothing steers a battery that it is listed with.
        self.batteries[is_idle, :2] = self.backup_kwh[is_idle] = 0.0
        self.rows = [np.array([fleet.row(site.site_id) for site in each.sites]) for each in fleet.feeders]
        self.cap_kw = np.array([_caps_kw(fleet, f.feeder_id, f.cap_kw, intervals) for f in fleet.feeders])
        self.idle_kw = self._by_feeder(self.load_kw)

    def draw_kw(self, battery_kw: Floats) -> Floats:
        """Each feeder's draw with the batteries at `battery_kw`: feeder x interval."""
        return self.idle_kw + self._by_feeder(battery_kw)

    def over_cap(self, draw_kw: Floats) -> Floats:
        """The draw as a fraction of the cap: feeder x interval."""
        cap_kw: Floats = np.maximum(self.cap_kw, SLACK_KW)
        return draw_kw / cap_kw

    def export_over_cap(self, draw_kw: Floats) -> Floats:
        """The export as a fraction of the nominal cap on import: feeder x interval."""
        nominal_kw = np.array([[max(feeder.cap_kw, SLACK_KW)] for feeder in self.fleet.feeders])
        part: Floats = (-draw_kw).clip(min=0) / nominal_kw
        return part

    def breached(self, draw_kw: Floats) -> NDArray[np.bool_]:
        """Where the draw is over the cap, and the batteries caused that or made it worse."""
        most_kw: Floats = np.maximum(self.cap_kw, self.idle_kw) + SLACK_KW
        return draw_kw > most_kw

    def breaches(self, draw_kw: Floats) -> int:
        """How many intervals are breached, over all feeders."""
        return int(self.breached(draw_kw).sum())

    def other_caps(self, added_kw: Floats) -> Iterator[Held]:
        """Every branch and export cap, given what batteries and curtailment add: site x interval.

        Solar can be curtailed, so any export beyond a cap is a breach.
        """
        for feeder, rows in zip(self.fleet.feeders, self.rows, strict=True):
            for branch in feeder.branches:
                own = rows[[site.branch_id == branch.branch_id for site in feeder.sites]]
                cap_kw = _caps_kw(
                    self.fleet, feeder.feeder_id, branch.cap_kw, self.intervals, branch.branch_id
                )
                kw = (idle_kw := self.load_kw[own].sum(0)) + added_kw[own].sum(0)
                breached = kw > np.maximum(cap_kw, idle_kw) + SLACK_KW
                yield Held(feeder.feeder_id, f"branch {branch.branch_id}", kw, cap_kw, breached)
            if feeder.export_cap_kw is not None:
                kw, cap_kw = (
                    -(self.load_kw + added_kw)[rows].sum(0),
                    np.full(self.intervals, feeder.export_cap_kw),
                )
                yield Held(feeder.feeder_id, "export", kw, cap_kw, kw > cap_kw + SLACK_KW)

    def savings(self, battery_kw: Floats, cycled_kw: Floats | None = None) -> Floats:
        """Site x interval: the bill with an idle battery, less the bill as dispatched and the wear.

        `cycled_kw` is the mean power that went both in and out within an interval. It wears the battery too.
        """
        wear = self.batteries[:, 3:] * (np.maximum(-battery_kw, 0) + (0 if cycled_kw is None else cycled_kw))
        per_hour: Floats = self._bill(self.load_kw) - self._bill(self.load_kw + battery_kw) - wear
        return per_hour / INTERVALS_PER_HOUR

    def stored_kwh(self, battery_kw: Floats, after: int, cycled_kw: Floats | None = None) -> Floats:
        """Each battery's charge after so many intervals. It starts half full, and cycling loses both ways."""
        kwh, _, efficiency, _ = self.batteries.T
        in_kw, out_kw = battery_kw[:, :after].clip(min=0).sum(1), -battery_kw[:, :after].clip(max=0).sum(1)
        if cycled_kw is not None:
            in_kw, out_kw = (each + cycled_kw[:, :after].sum(1) for each in (in_kw, out_kw))
        stored: Floats = kwh / 2 + (in_kw * efficiency - out_kw / efficiency) / INTERVALS_PER_HOUR
        return stored.clip(0, kwh)

    def _bill(self, draw_kw: Floats) -> Floats:
        return draw_kw * np.where(draw_kw > 0, self.import_price, self.export_price)

    def _by_feeder(self, site_kw: Floats) -> Floats:
        return np.array([site_kw[rows].sum(0) for rows in self.rows])


def _filled(load_kw: Floats) -> Floats:
    """A missing reading hides real load, so it is interpolated."""
    seen = np.flatnonzero(np.isfinite(load_kw))
    return np.interp(np.arange(len(load_kw)), seen, load_kw[seen]) if len(seen) else np.zeros(len(load_kw))


def _caps_kw(fleet: Fleet, feeder_id: str, nominal_kw: float, count: int, branch_id: str = "") -> Floats:
    intervals, temporary_kw = first_interval_of(fleet, 1) + np.arange(count), np.full(count, np.inf)
    for cap in temporary_caps(fleet, feeder_id):
        during = (intervals >= cap.start) & (intervals < cap.end) & (cap.branch_id == branch_id)
        temporary_kw[during] = np.minimum(temporary_kw[during], cap.cap_kw)
    return np.where(np.isfinite(temporary_kw), temporary_kw, nominal_kw)
