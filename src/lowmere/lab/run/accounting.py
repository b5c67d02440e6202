"""What a dispatch did to a fleet's feeders and bills. Arrays run over the intervals after the history."""

from collections.abc import Iterator
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from lowmere.core.grid.arrays import Floats
from lowmere.core.grid.billing import DemandPeriod, bill
from lowmere.core.grid.cap_schedule import Target, lowest_kw
from lowmere.core.grid.site import INTERVALS_PER_HOUR
from lowmere.core.limits.export import export_share, hidden_export_kw
from lowmere.core.limits.reserve import farm_bounds
from lowmere.core.limits.state import CheckState
from lowmere.core.protocol.caps import FEEDERS_IMPORT
from lowmere.lab.fleet.folder import HISTORY, Fleet
from lowmere.lab.run.operated_caps import layouts_of, with_operated_caps
from lowmere.lab.run.scenario import first_interval_of
from lowmere.lab.run.store_records import Layout, OperatorActionLog

SLACK_KW = 0.01

Rows = NDArray[np.int64]


class Powers(NamedTuple):
    """A dispatch: mean kW, as site x interval."""

    battery_kw: Floats  # positive is charging
    cycled_kw: Floats  # what went both in and out within the interval. It wears the battery too.
    curtailed_kw: Floats  # the solar that was thrown away

    @property
    def added_kw(self) -> Floats:
        """What it adds to each site's draw."""
        return self.battery_kw + self.curtailed_kw


class Held(NamedTuple):
    """One cap through a run. Arrays are by interval, and the cap is infinite while there is none."""

    feeder_id: str
    name: str  # "import", "export", "branch ID" or "site ID"; or "export of" and one of the last two
    kw: Floats
    cap_kw: Floats
    breached: NDArray[np.bool_]
    may_be_over: NDArray[np.bool_] = np.zeros(0, bool)  # over only by the export that fills a trace's gap

    @property
    def over_cap(self) -> Floats:
        """Each figure, as a fraction of the cap."""
        parts: Floats = self.kw / self.cap_kw.clip(SLACK_KW)
        return parts

    @property
    def peak_over_cap(self) -> float:
        """The highest figure, as a fraction of the cap."""
        return float(self.over_cap.max())


class Accounting:
    """A fleet's loads, caps and prices over a run's first `intervals`. `battery_kw` is site x interval."""

    def __init__(self, fleet: Fleet, intervals: int, operations: OperatorActionLog = ()) -> None:
        """The caps are the fleet's own, as an operator's `operations` changed them."""
        fleet, self._layouts = with_operated_caps(fleet, operations), layouts_of(fleet, operations)
        self.fleet, self.intervals = fleet, intervals
        span = slice(HISTORY, HISTORY + intervals)
        self.traced_kw = np.array([_filled(row) for row in fleet.demand_kw - fleet.solar_kw])  # with history
        self.load_kw = self.traced_kw[:, span]
        self.metered = np.isfinite(fleet.demand_kw[:, span] - fleet.solar_kw[:, span])
        self.import_price, self.export_price = fleet.prices(span)  # site x interval
        sites = [fleet.site(site_id) for site_id in fleet.site_ids]
        self.tariff_ids = np.array([site.tariff_id for site in sites])
        self.demand_tariffs = [fleet.demand_tariff(site_id) for site_id in fleet.site_ids]
        self.import_kw = np.array([site.import_kw for site in sites], float)
        self.backup_kwh = np.array([site.backup_kwh for site in sites], float)
        batteries = [site.battery for site in sites]
        self.batteries = np.array([(b.kwh, b.kw, b.efficiency, b.wear_per_kwh) for b in batteries], float)
        is_idle = [not site.installed for site in sites]  # Nothing steers a battery that it is listed with.
        self.batteries[is_idle, :2] = self.backup_kwh[is_idle] = 0.0
        self.curtails = np.array([site.installed and site.curtails for site in sites])
        # A real farm with no reading limits its solar, but a filled gap has no sun to curtail.
        unlimited_kw = (-self.load_kw - np.nan_to_num(fleet.solar_kw[:, span])).clip(0)
        self.gap_export_kw = unlimited_kw * (self.curtails[:, None] & ~self.metered)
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

    def caps(self, added_kw: Floats) -> list[Held]:
        """Every cap, given what batteries and curtailment add to each site. The feeders' own come first.

        An import cap is breached where they caused an excess or made it worse. Solar can be curtailed, so
        any export beyond a cap is a breach, unless it is only that of a filled gap.
        """
        own = [
            Held(feeder.feeder_id, "import", kw, cap_kw, kw > np.maximum(cap_kw, idle_kw) + SLACK_KW)
            for feeder, kw, cap_kw, idle_kw in zip(
                self.fleet.feeders, self.draw_kw(added_kw), self.cap_kw, self.idle_kw, strict=True
            )
        ]
        return own + [each for number in range(len(own)) for each in self._other_caps(number, added_kw)]

    def breaches(self, powers: Powers) -> int:
        """How many intervals are breached, over all caps."""
        return sum(int(each.breached.sum()) for each in self.caps(powers.added_kw))

    def may_be_over(self, powers: Powers) -> int:
        """How many intervals are over an export cap only by what was assumed for gaps in the traces."""
        return sum(int(each.may_be_over.sum()) for each in self.caps(powers.added_kw))

    def limited(self, battery_kw: Floats) -> Powers:
        """A rival's dispatch. A perfect limiter holds any export cap for it, by one cut in every export."""
        draw_kw, curtailed_kw = self.load_kw + battery_kw, np.zeros(battery_kw.shape)
        for number, rows in enumerate(self.rows):
            for own, cap_kw in (*self._inner_export_caps(number), (rows, self._export_cap_kw(number))):
                export_kw = -draw_kw[own] - curtailed_kw[own]
                most_kw = export_kw.clip(0) * self.curtails[own, None]
                curtailed_kw[own] += _spread(export_kw.sum(0) - cap_kw, most_kw)
        return Powers(battery_kw, np.zeros(battery_kw.shape), curtailed_kw)

    def savings(self, powers: Powers) -> Floats:
        """Site x interval: the bill with idle batteries, less the bill as dispatched and the wear.

        Sun that is curtailed under an export cap earns nothing in either bill.
        """
        return self._savings(powers, self._curtailed_if_idle_kw(powers))

    def savings_if_all_sun_were_sold(self, powers: Powers) -> Floats:
        """The same as if there were no export cap, which is how the optimum is worked out."""
        return self._savings(powers._replace(curtailed_kw=(none := np.zeros(self.load_kw.shape))), none)

    def demand_periods(self, row: int, span: slice) -> list[DemandPeriod]:
        """A site's demand charges in these intervals. A part of a month pays that part of the price."""
        first, tariff = first_interval_of(self.fleet, 1), self.demand_tariffs[row]
        return tariff.periods(range(first + span.start, first + span.stop), pro_rata=True) if tariff else []

    def wear(self, powers: Powers) -> Floats:
        """Site x interval: what the batteries' discharge cost in wear."""
        discharged_kw: Floats = np.maximum(-powers.battery_kw, 0) + powers.cycled_kw
        wear: Floats = self.batteries[:, 3:] * discharged_kw / INTERVALS_PER_HOUR
        return wear

    def stored_kwh(self, battery_kw: Floats, after: int, cycled_kw: Floats | None = None) -> Floats:
        """Each battery's charge after so many intervals. It starts half full, and cycling loses both ways."""
        kwh, _, efficiency, _ = self.batteries.T
        in_kw, out_kw = battery_kw[:, :after].clip(min=0).sum(1), -battery_kw[:, :after].clip(max=0).sum(1)
        if cycled_kw is not None:
            in_kw, out_kw = (each + cycled_kw[:, :after].sum(1) for each in (in_kw, out_kw))
        stored: Floats = kwh / 2 + (in_kw * efficiency - out_kw / efficiency) / INTERVALS_PER_HOUR
        return stored.clip(0, kwh)

    def _savings(self, powers: Powers, if_idle_kw: Floats) -> Floats:
        fall: Floats = self._bill(self.load_kw + if_idle_kw) - self._bill(self.load_kw + powers.added_kw)
        return fall - self.wear(powers)

    def _curtailed_if_idle_kw(self, powers: Powers) -> Floats:
        """What was curtailed, and all that batteries took which the export cap had no room for.

        A farm that stored its own surplus would have lost that first.
        """
        is_capped = np.array([[self.fleet.is_export_capped(each)] for each in self.fleet.site_ids])
        powers = powers._replace(curtailed_kw=powers.curtailed_kw * is_capped)
        curtailed_kw = powers.curtailed_kw.copy()
        limits = (
            limit
            for number, rows in enumerate(self.rows)
            for limit in (*self._inner_export_caps(number), (rows, self._exportable_kw(number)))
        )
        for rows, exportable_kw in limits:
            idle_kw = self.load_kw[rows].sum(0)
            over_kw = -idle_kw - np.maximum(exportable_kw, -idle_kw - powers.added_kw[rows].sum(0))
            more_kw = np.minimum(over_kw, powers.battery_kw[rows].sum(0))
            more_kw -= (curtailed_kw[rows] - powers.curtailed_kw[rows]).sum(0)  # for an inner limit
            for most_kw in powers.battery_kw[rows], np.inf:
                export_kw = -(self.load_kw[rows] + curtailed_kw[rows]) * self.curtails[rows, None]
                curtailed_kw[rows] += (lost_kw := _spread(more_kw, np.minimum(export_kw, most_kw).clip(0)))
                more_kw -= lost_kw.sum(0)
        return curtailed_kw

    def _exportable_kw(self, number: int) -> Floats:
        """The export that idle batteries would be allowed. A live sum's reserve may leave only the shares."""
        feeder, cap_kw = self.fleet.feeders[number], self._export_cap_kw(number)
        if feeder.has_two_meters or (share := export_share(feeder)) is None:
            return cap_kw
        rows, export_kw = self.rows[number], np.array([site.connection_kw[1] for site in feeder.sites])
        shares_kw = np.outer(share * export_kw, cap_kw >= (feeder.export_cap_kw or 0.0))
        shares_kw[~self.curtails[rows]] = np.inf
        by_shares_kw = np.minimum(-self.load_kw[rows], shares_kw).sum(0)
        by_leases_kw = cap_kw - hidden_export_kw(feeder, farm_bounds(feeder, CheckState()))
        exportable_kw: Floats = np.clip(by_shares_kw, by_leases_kw, cap_kw)
        return exportable_kw

    def _other_caps(self, number: int, added_kw: Floats) -> Iterator[Held]:
        feeder_id, layouts = self.fleet.feeders[number].feeder_id, self._layouts[number].values()
        for branch_id in dict.fromkeys(each for layout in layouts for each in layout.branches):
            cap_kw, (kw, idle_kw) = np.full(self.intervals, np.inf), np.zeros((2, self.intervals))
            for span, before, after in self._periods(number):
                was, now = before.branches.get(branch_id), after.branches.get(branch_id)
                if was and now and was[1] == now[1]:
                    rows = np.isin(self.fleet.site_ids, now[1])
                    whole_kw = _caps_kw(
                        self.fleet, feeder_id, max(was[0], now[0]), self.intervals, ("import", branch_id, "")
                    )
                    cap_kw[span] = whole_kw[span]
                    idle_kw[span] = self.load_kw[rows, span].sum(0)
                    kw[span] = idle_kw[span] + added_kw[rows, span].sum(0)
            breached = kw > np.maximum(cap_kw, idle_kw) + SLACK_KW
            yield Held(feeder_id, f"branch {branch_id}", kw, cap_kw, breached)
        if any(layout.export_cap_kw is not None for layout in layouts):
            yield self._export(feeder_id, "export", self.rows[number], self._export_cap_kw(number), added_kw)
        for (direction, branch_id, site_id), own, cap_kw in self._inner_caps(number):
            name = f"site {site_id}" if site_id else f"branch {branch_id}"
            if direction == "export":
                yield self._export(feeder_id, f"export of {name}", own, cap_kw, added_kw)
            else:
                kw = (idle_kw := self.load_kw[own].sum(0)) + added_kw[own].sum(0)
                yield Held(feeder_id, name, kw, cap_kw, kw > np.maximum(cap_kw, idle_kw) + SLACK_KW)

    def _export(self, feeder_id: str, name: str, rows: Rows, cap_kw: Floats, added_kw: Floats) -> Held:
        kw = -self.load_kw[rows].sum(0) - added_kw[rows].sum(0)
        breached = kw - self.gap_export_kw[rows].sum(0) > cap_kw + SLACK_KW
        return Held(feeder_id, name, kw, cap_kw, breached, (kw > cap_kw + SLACK_KW) & ~breached)

    def _inner_caps(self, number: int) -> Iterator[tuple[Target, Rows, Floats]]:
        """The caps on a feeder's single sites, and then those on its branches' export, from the innermost."""
        feeder = self.fleet.feeders[number]
        usual_kw = {cap.target: np.inf for cap in self.fleet.caps if cap.feeder_id == feeder.feeder_id}
        for branch in feeder.branches:
            if branch.export_cap_kw is not None:
                usual_kw["export", branch.branch_id, ""] = branch.export_cap_kw
        for target in sorted(usual_kw, key=lambda each: (not each[2], -len(feeder.tree.path(each[1])))):
            direction, branch_id, site_id = target
            if site_id or (branch_id and direction == "export"):
                ids = {site_id} if site_id else {site.site_id for site in feeder.sites_under(branch_id)}
                rows = self.rows[number][[site.site_id in ids for site in feeder.sites]]
                yield (
                    target,
                    rows,
                    _caps_kw(self.fleet, feeder.feeder_id, usual_kw[target], self.intervals, target),
                )

    def _inner_export_caps(self, number: int) -> list[tuple[Rows, Floats]]:
        return [(rows, kw) for (direction, *_), rows, kw in self._inner_caps(number) if direction == "export"]

    def _export_cap_kw(self, number: int) -> Floats:
        feeder_id, cap_kw = self.fleet.feeders[number].feeder_id, np.full(self.intervals, np.inf)
        timed_kw = _caps_kw(self.fleet, feeder_id, np.inf, self.intervals, ("export", "", ""))
        for span, before, after in self._periods(number):
            if before.export_cap_kw is not None and after.export_cap_kw is not None:
                cap_kw[span] = np.minimum(max(before.export_cap_kw, after.export_cap_kw), timed_kw[span])
        return cap_kw

    def _periods(self, number: int) -> Iterator[tuple[slice, Layout, Layout]]:
        """Spans of intervals, with a feeder's layout at each end. A change is dated only by its hour."""
        (_, before), *changes = sorted(self._layouts[number].items())
        start = 0
        for round, after in changes:
            hour = slice((round - 1) * INTERVALS_PER_HOUR, round * INTERVALS_PER_HOUR)
            yield slice(start, hour.start), before, before
            yield hour, before, after
            start, before = hour.stop, after
        yield slice(start, None), before, before

    def _bill(self, draw_kw: Floats) -> Floats:
        cost, whole = bill(draw_kw, self.import_price, self.export_price), slice(0, self.intervals)
        for row in (row for row, tariff in enumerate(self.demand_tariffs) if tariff):
            prices = self.import_price[row], self.export_price[row]
            cost[row] = bill(draw_kw[row], *prices, self.demand_periods(row, whole))
        return cost

    def _by_feeder(self, site_kw: Floats) -> Floats:
        return np.array([site_kw[rows].sum(0) for rows in self.rows])


def _spread(total_kw: Floats, most_kw: Floats) -> Floats:
    """Each interval's total, over the sites in proportion to the most that each can take."""
    spread_kw: Floats = most_kw * (total_kw / most_kw.sum(0).clip(1e-9)).clip(0, 1)
    return spread_kw


def _filled(load_kw: Floats) -> Floats:
    """A missing reading hides real load, so it is interpolated."""
    seen = np.flatnonzero(np.isfinite(load_kw))
    return np.interp(np.arange(len(load_kw)), seen, load_kw[seen]) if len(seen) else np.zeros(len(load_kw))


def _caps_kw(
    fleet: Fleet, feeder_id: str, nominal_kw: float, count: int, target: Target = FEEDERS_IMPORT
) -> Floats:
    own = (cap for cap in fleet.caps if (cap.feeder_id, cap.target) == (feeder_id, target))
    temporary_kw = lowest_kw(((c.start, c.end, c.cap_kw) for c in own), first_interval_of(fleet, 1), count)
    return np.where(np.isfinite(temporary_kw), temporary_kw, nominal_kw)
