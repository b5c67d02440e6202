"""The live loop of an export cap. It is the import's rule, with the draw's sign turned round.

Increments are shared out by export connection, and `control/export.py` has what a farm makes of them. It
steers by the meter that shows more export, or by the live sum with a reserve for what that can't see.
"""

import numpy as np

from lowmere.core.grid.arrays import Bools
from lowmere.core.grid.site import Feeder
from lowmere.core.limits.export import hidden_export_kw
from lowmere.core.limits.reserve import farm_bounds
from lowmere.core.limits.state import CheckState
from lowmere.core.live.interface import Decision
from lowmere.core.live.ledger import SAMPLE_AGE_S, Ledger, rounding_s
from lowmere.core.live.means import Intervals
from lowmere.core.live.meter_monitor import METER_ERROR
from lowmere.core.live.meters import MeterReading
from lowmere.core.live.narrowing import Narrowing, narrowed
from lowmere.core.live.regulator import Measurement, Regulator
from lowmere.core.live.status import LiveStatus
from lowmere.core.secagg.live.values import NOT_COUNTED, Ranges, SumReading

SPARED = 0.05  # of a branch's cap: what curtailment leaves free, for the noise in its sum
GROSS = 2.0  # times the cap: the export that a first cut is sized for, since neighbours use some of it


class ExportController:
    """Decides the export part of one feeder's signal."""

    def __init__(self) -> None:
        self.cap_kw, self._regulator = 0.0, Regulator()
        self._steered_kw = np.zeros(0)  # by farm: its export connection, if it curtails
        self._ledger: Ledger | None = None
        self.narrowing = Narrowing()

    def follow(self, feeder: Feeder, state: CheckState) -> None:
        """Take the roster, and the shares that its farms may hold."""
        farms, curtails = farm_bounds(feeder, state), [site.curtails for site in feeder.installed_sites]
        self.cap_kw, self._hidden_kw = feeder.export_cap_kw or 0.0, hidden_export_kw(feeder, farms)
        shares = np.where(curtails, [state.export_shares.get(each, 1.0) for each in farms.site_ids], 1.0)
        self._absent_kw, self._above_share_kw = shares * farms.export_kw, (1 - shares) * farms.export_kw
        self._carried_kw = np.minimum(farms.peak_kw + farms.battery_kw, farms.import_kw)
        ranges = Ranges.of_draws(farms.floor_kw, farms.import_kw)
        if feeder.branches:
            ranges = ranges._replace(sections=np.array(feeder.sections, np.int64))
        self._span_kw, self.narrowing.narrow = ranges.high_kw - ranges.low_kw, narrowed(feeder, ranges)
        if not np.array_equal(steered_kw := farms.export_kw * curtails, self._steered_kw):
            self._steered_kw, self._ledger = steered_kw, None

    def inherit(self, now_s: float, intervals: Intervals) -> None:
        """Make up for any excess so far in what the last owner measured."""
        self._regulator.inherit(now_s, intervals)

    def by_meters(self, now_s: float, reading: MeterReading, gain: float, response_s: float) -> Measurement:
        """The export by two meters that agree. Their own error, and any low `gain`, are reserved for."""
        counted_s = response_s + rounding_s(now_s, reading.oldest_s)
        unseen_kw = self._ledger_at(now_s).unseen_kw(reading.oldest_s, counted_s)
        export_kw, error_kw = -reading.lowest_kw, METER_ERROR * self.cap_kw
        reserve_kw = error_kw + max(export_kw / max(gain, METER_ERROR) - export_kw, 0.0)
        return Measurement(
            reading.oldest_s, export_kw, 0.0, reserve_kw, error_kw, unseen_kw, self._steered_kw.sum()
        )

    def by_sum(self, now_s: float, reading: SumReading, response_s: float) -> Measurement:
        """The export by a sum of draws. An absent farm's last report may have been an import."""
        ledger, absent = self._ledger_at(now_s), reading.absent
        counted_s = response_s + rounding_s(now_s, reading.taken_s)
        unseen_kw, present_kw, leased_kw, _, _ = ledger.account(reading, counted_s, self._above_share_kw)
        is_carried = absent & (reading.age != NOT_COUNTED)
        reserve_kw = (
            self._hidden_kw
            - self.freed_kw(reading)
            + leased_kw
            + float(self._absent_kw @ absent + self._carried_kw @ is_carried)
        )
        seen_kw = -reading.total_kw, 0.0, reserve_kw, reading.noise_kw
        return Measurement(reading.taken_s - SAMPLE_AGE_S, *seen_kw, unseen_kw, present_kw)

    def freed_kw(self, reading: SumReading) -> float:
        """How much less export one farm can hide from this sum than from one over whole ranges."""
        if not (len(reading.above_kw) and self.narrowing.narrow):
            return 0.0
        return float(self._span_kw.max() - (self._span_kw - reading.above_kw).max())

    @property
    def exporters(self) -> Bools:
        """The farms whose export the signal steers."""
        return self._steered_kw > 0

    def decide(
        self, now_s: float, seen: Measurement, response_s: float, recipients: Bools
    ) -> tuple[float, float]:
        """The cut and the increment of export."""
        cut, increment, _ = self._regulator.decide(now_s, seen, self.cap_kw, GROSS * self.cap_kw, response_s)
        self._ledger_at(now_s).note(now_s, increment, recipients)
        return float(cut), float(increment)

    def sparing(self, branch: LiveStatus, farms: Bools, decision: Decision) -> Decision:
        """The decision for a branch's `farms`, with no more curtailment than that branch can import.

        It gives extra leave only while the branch imports half its cap, so the feeder exports none of that.
        """
        reserve_kw = min(sum(branch.reserves_kw.values()) + SPARED * branch.cap_kw, branch.cap_kw / 2)
        spare = (branch.cap_kw - reserve_kw - (branch.draw_kw or 0.0)) / max(
            float(self._steered_kw @ farms), 1.0
        )
        return decision._replace(
            export_cut=min(decision.export_cut, max(spare, 0.0)),
            export_increment=max(decision.export_increment, min(-spare, 1.0)),
        )

    def _ledger_at(self, now_s: float) -> Ledger:
        self._ledger = self._ledger or Ledger(now_s, self._steered_kw)
        return self._ledger
