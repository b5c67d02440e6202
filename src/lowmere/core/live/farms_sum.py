"""What a live sum of draws says of its feeder: the draw, and the reserve for all that the sum can't see.

A large farm's range starts at a floor, which keeps the guard small and hides that farm. But a farm that is
under its floor raises the sum. Anything that could separate that from load would show the farm's draw. So the
part of the sum that last week (`floors.py`) or a meter puts down to floors is unsure: it stops charging, but
causes no discharge or alarm.
journal/fixes/live-loop/a-change-of-ranges-showed-a-large-farm.md has the trials.
"""

import numpy as np

from lowmere.core.grid.arrays import Bools, Floats
from lowmere.core.grid.bounded import Bounded
from lowmere.core.grid.site import DAY, Feeder
from lowmere.core.grid.time import INTERVAL_S
from lowmere.core.limits.reserve import FarmBounds, reserve
from lowmere.core.live.backfill import WorstDraw
from lowmere.core.live.beyond_listings import most_beyond_kw, told_beyond_kw
from lowmere.core.live.ledger import SAMPLE_AGE_S, Ledger
from lowmere.core.live.means import Flow
from lowmere.core.live.meter_monitor import MOST_DRAW
from lowmere.core.live.regulator import Measurement
from lowmere.core.secagg.live.values import NOT_COUNTED, Ranges, SumReading

_ABSENT = "some farms are absent from the sum"
_LIFTED = "a large farm may draw less than it can report"
_HIDDEN_EXPORT = "one wrong farm figure could hide {:.0f} kW of export, which two feeder meters would show"
_FOR_ABSENT_FARMS = "absent_kw", "one_absent_kw", "unheard_kw", "live_grants_kw"
_DOUBTS = {  # by reserve
    "guard_kw": "one farm's figure may be wrong",
    "uninstalled_kw": "sites with no controller are not in the sum",
    "beyond_listings_kw": "a farm draws more than its listed connection",
    "doubted_kw": "some farms' meters seem dead",
    "meter_excess_kw": "a meter reads more than the farms' sum",
}


class FarmsSum:
    """Reads sums over one table of farms' bounds."""

    def __init__(self, feeder: Feeder, bounds: FarmBounds) -> None:
        self.bounds, self.largest_connection_kw = bounds, float(bounds.import_kw.max(initial=0))
        overruns_s = {site.site_id: site.overrun_s for site in feeder.sites}
        self.overrun_s: Floats = np.array([overruns_s[site_id] for site_id in bounds.site_ids], float)
        self._covers_lies = feeder.guard == "connection"  # and not only a meter that reads nothing
        whole = Ranges.of_draws(bounds.floor_kw - bounds.lifted_kw, bounds.import_kw)
        self._lowest_kw = whole.low_kw.astype(float)
        self._uninstalled_export_kw = sum(s.connection_kw[1] for s in feeder.sites if not s.installed)
        self._carried_kw = np.minimum(bounds.peak_kw + bounds.battery_kw, bounds.import_kw)
        self._beyond_kw = most_beyond_kw(bounds, feeder)
        self._most_absent_kw = bounds.import_kw + bounds.beyond_kw
        self._reserved: tuple[tuple[int, bytes], dict[str, float], Floats] | None = None  # It seldom changes.
        connections_kw = feeder.connections_kw[0] + float(bounds.beyond_kw.sum())
        self.highest_kw = min((1 + bounds.losses) * connections_kw, MOST_DRAW * feeder.cap_kw)
        self.peak_kw = min((1 + bounds.losses) * float(bounds.peak_kw.sum()), self.highest_kw)  # of load
        both_kw = [max((1 + feeder.losses) * kw, MOST_DRAW * feeder.cap_kw) for kw in feeder.connections_kw]
        self.possible = Bounded(-both_kw[1], both_kw[0])  # its connections, or what any feeder can carry

    def worst_draw(self, slot: int) -> WorstDraw:
        """With every farm absent. A surge is at their connections, or at what any feeder can carry."""
        all_absent = reserve(self.bounds, np.ones(len(self.bounds.site_ids), bool), slot)
        lasting_kw = (1 + self.bounds.losses) * (all_absent.total_kw - all_absent.guard_kw)
        return WorstDraw(self.highest_kw, min(lasting_kw, self.highest_kw))

    def _reserves_kw(self, absent: Bools, slot: int) -> tuple[dict[str, float], Floats]:
        """The reserves by name, and by farm the most that a grant can add to its own."""
        bounds, key = self.bounds, (slot, absent.tobytes())
        if not self._reserved or self._reserved[0] != key:
            found = reserve(bounds, absent, slot)
            is_by_farm = found == reserve(bounds._replace(groups=()), absent, slot)
            self._reserved = key, found._asdict(), bounds.import_kw - is_by_farm * bounds.bound_kw[:, slot]
        return dict(self._reserved[1]), self._reserved[2]

    def lifted_kw(self, reading: SumReading) -> float:
        """The most that floors can have added to the reports of the present farms. None exports by night."""
        may_export = self.bounds.may_export(int(reading.taken_s // INTERVAL_S) % DAY)
        floors_kw = (reading.least_kw - may_export * self._lowest_kw).clip(0)
        return (1 + self.bounds.losses) * float(floors_kw @ ~reading.absent)

    def false_kw(self, reading: SumReading) -> float:
        """The most by which one present farm can have overstated its draw."""
        spans_kw = self.bounds.import_kw * self._covers_lies - reading.least_kw
        return float(spans_kw.max(initial=0, where=~reading.absent))

    def flows(self, reading: SumReading, seen: Measurement, cap_kw: float) -> tuple[Flow, Flow]:
        """The import and the export that a sum stands for, given what `measure` made of it.

        The least counts no losses, since those are assumed. Each farm may export all that its range can't
        show. One report may be false, and any that is carried for an absent farm says nothing. The most
        has every absent farm at its connection, though the loop reserves for less.
        """
        is_counted, absent, reserves_kw = reading.age != NOT_COUNTED, reading.absent, seen.reserves_kw
        import_kw, low_kw = self.bounds.import_kw, reading.least_kw
        false_kw = self.false_kw(reading)
        unshown_kw = (low_kw - self._lowest_kw).clip(0).sum() + self._uninstalled_export_kw
        least_kw = reading.total_kw - unshown_kw - false_kw - (import_kw - low_kw) @ (absent & is_counted)
        doubt = _DOUBTS.get(max(reserves_kw, key=reserves_kw.__getitem__), _ABSENT)
        if 0 < seen.draw_kw - cap_kw <= self.lifted_kw(reading):
            doubt = _LIFTED
        reserved_kw = sum(reserves_kw[each] for each in _FOR_ABSENT_FARMS)
        all_kw = (1 + self.bounds.losses) * (self._most_absent_kw - low_kw) @ absent
        unreserved_kw = max(float(all_kw) - reserved_kw, 0.0)
        if seen.draw_kw + seen.reserve_kw <= cap_kw and unreserved_kw:
            doubt = _ABSENT
        draw = Flow(
            seen.draw_kw,
            Bounded(float(least_kw), float(seen.draw_kw + seen.reserve_kw + unreserved_kw)),
            doubt,
            seen.noise_kw,
            seen.unsure_kw - seen.lifted_kw,
            unreserved_kw=unreserved_kw,
            lifted_kw=seen.lifted_kw,
        )
        carried_kw = float((-low_kw).clip(0) @ (absent & is_counted))
        export = Flow(-reading.total_kw, draw.bounds.mirrored(), doubt, seen.noise_kw, carried_kw)
        if false_kw > reading.total_kw - least_kw - false_kw:
            export = export._replace(doubt=_HIDDEN_EXPORT.format(false_kw))
        return draw, export

    def measure(
        self, reading: SumReading, slot: int, ledger: Ledger, response_s: float, excess_kw: float
    ) -> Measurement:
        """The import, with its reserves by name. A lone meter reads `excess_kw` more than the sum.

        All of it is as at the feeder's head, with losses.
        """
        absent, with_losses = reading.absent, 1 + self.bounds.losses
        reserves_kw, room_kw = self._reserves_kw(absent, slot)
        unseen_kw, present_kw, granted_kw, least_kw = ledger.account(reading, response_s, room_kw)
        draw_kw = reading.total_kw + self.bounds.losses * abs(reading.total_kw)
        if self._covers_lies:
            widest_kw = (self.bounds.import_kw - reading.least_kw).max(initial=0, where=~absent)
            reserves_kw["guard_kw"] = max(reserves_kw["guard_kw"], float(widest_kw))
        reserves_kw["absent_kw"] -= least_kw  # An absent farm's last report may still be in the total.
        reserves_kw["live_grants_kw"] = granted_kw
        reserves_kw["beyond_listings_kw"] = told_beyond_kw(self._beyond_kw, reading)
        doubted = slice(0) if reading.is_doubted is None else reading.is_doubted
        reserves_kw["doubted_kw"] = float(self.bounds.usual_kw[doubted, slot].sum())
        reserves_kw = {name: with_losses * kw for name, kw in reserves_kw.items()}
        reserve_kw = sum(reserves_kw.values())
        reserves_kw["meter_excess_kw"] = max(reading.total_kw + excess_kw - draw_kw - reserve_kw, 0.0)
        reserve_kw += reserves_kw["meter_excess_kw"]
        # An absent farm may have lost its supply, so the report that is carried for it is only a guess.
        carried_kw = with_losses * float(self._carried_kw @ (absent & (reading.age != NOT_COUNTED)))
        seen = draw_kw, carried_kw, reserve_kw, reading.noise_kw
        batteries_kw = with_losses * unseen_kw, with_losses * present_kw
        return Measurement(reading.taken_s - SAMPLE_AGE_S, *seen, *batteries_kw, reserves_kw=reserves_kw)
