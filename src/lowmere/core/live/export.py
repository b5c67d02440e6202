"""The live loop of an export cap. It is the import's rule, with the draw's sign turned round.

Increments are shared out by export connection, and `control/export.py` has what a farm makes of them. It
steers by the meter that shows more export, or by the live sum with a reserve for what that can't see.

Export and import pull against each other in two ways. Curtailment raises the import, so it must fit every
import cap above a farm: see `sparing`. Charging that ends raises the export, so all that a signal or an order
ends is reserved for in the same signal.
"""

import math
from collections.abc import Collection, Mapping, Sequence
from typing import NamedTuple

import numpy as np

from lowmere.alarms import Alarm, AlarmKind
from lowmere.core.grid.arrays import Bools
from lowmere.core.grid.site import Feeder
from lowmere.core.grid.time import INTERVAL_S
from lowmere.core.limits.export import held_shares, hidden_export_kw, unleased_shares
from lowmere.core.limits.reserve import farm_bounds
from lowmere.core.limits.state import CheckState
from lowmere.core.live.constraint import slot_at
from lowmere.core.live.export_meters import ExportFindings, SignDispute, UnlistedExport
from lowmere.core.live.ledger import SAMPLE_AGE_S, Ledger, rounding_s
from lowmere.core.live.means import NOISE_SIGMAS, Intervals
from lowmere.core.live.meter_monitor import METER_ERROR, METER_MISMATCH
from lowmere.core.live.meters import FROZEN_DRAW, MeterReading
from lowmere.core.live.regulator import PERIOD_S, Measurement, Regulator, aim_kw
from lowmere.core.secagg.live.values import NOT_COUNTED, SumReading

SPARED = 0.05  # of an import cap: what curtailment leaves free, for the noise in its reading
PACE = 0.25  # of an import cap's room, or lack of it: what one signal moves, since readings show it late
GROSS = 2.0  # times the cap: the export that a first cut is sized for, since neighbours use some of it


class Lease(NamedTuple):
    """The export part of a `Decision`."""

    export_cut: float
    export_increment: float
    export_shed: float


class ExportController:
    """Decides the export part of one feeder's signal."""

    def __init__(self) -> None:
        self.cap_kw, self._regulator = 0.0, Regulator()
        self._steered_kw = np.zeros(0)  # by farm: its export connection, if it may take a lease
        self._ledger: Ledger | None = None
        self._granted_kw = np.zeros(0)  # by farm: the most charging that the signals so far allow
        self._used = 1.0  # the part of that which batteries were last measured to take
        self._ended: list[tuple[float, float]] = []  # when charging was ended, and the most kW of it
        self.dispute = SignDispute()
        self._unlisted: dict[str, UnlistedExport] = {}  # by checking meter
        self._sheds_in = -1  # the last interval in which the shares failed to hold the cap

    def follow(self, feeder: Feeder, state: CheckState) -> None:
        """Take the roster, and the shares that its farms may hold."""
        farms, curtails = farm_bounds(feeder, state), [site.curtails for site in feeder.installed_sites]
        self.cap_kw, self._hidden_kw = feeder.export_cap_kw or 0.0, hidden_export_kw(feeder, farms)
        self._rating_kw = max(feeder.cap_kw, self.cap_kw)
        self._farms, by_slot = farms, unleased_shares(feeder, state)
        self._unleased_kw, shares = by_slot * farms.export_kw, by_slot.max(0)
        held = held_shares(feeder, state)
        self._is_needed, self._shared_kw = by_slot > held, float(held @ farms.export_kw)
        self._absent_kw, self._above_share_kw = shares * farms.export_kw, (1 - shares) * farms.export_kw
        self._carried_kw = np.minimum(farms.peak_kw + farms.battery_kw, farms.import_kw)
        self._stated = ["absent_kw"] + ["uninstalled_kw"] * (feeder.uninstalled_peak_kw is not None)
        if not np.array_equal(steered_kw := farms.export_kw * curtails, self._steered_kw):
            self._steered_kw, self._ledger, self._granted_kw = steered_kw, None, farms.battery_kw.copy()

    def inherit(self, now_s: float, intervals: Intervals) -> None:
        """Make up for any excess so far in what the last owner measured."""
        self._regulator.inherit(now_s, intervals)

    @property
    def findings(self) -> ExportFindings:
        """What the next owner must go on from."""
        unlisted = {name: (float(each.kw), float(each.lasted_s)) for name, each in self._unlisted.items()}
        disputed_s = float(self.dispute.exports_until_s), float(self.dispute.refuted_until_s)
        return ExportFindings(unlisted, self._sheds_in, *disputed_s, self._regulator.owed)

    def inherit_findings(self, now_s: float, found: ExportFindings) -> None:
        """Go on from the last owner's `findings`."""
        self._unlisted = {name: UnlistedExport(*each) for name, each in found.unlisted.items()}
        self._sheds_in = found.sheds_in
        self._regulator.inherit_owed(now_s, found.owed)
        self.dispute.exports_until_s, self.dispute.refuted_until_s = (
            found.exports_until_s,
            found.refuted_until_s,
        )

    def keep_only(self, meter_ids: Collection[str]) -> None:
        """Forget the export that any other meter showed."""
        self._unlisted = {name: each for name, each in self._unlisted.items() if name in meter_ids}

    def by_meters(self, now_s: float, reading: MeterReading, gain: float, response_s: float) -> Measurement:
        """The export by the meters that are usable. Their own error, and any low `gain`, are reserved for."""
        counted_s = response_s + rounding_s(now_s, reading.oldest_s)
        unseen_kw = self._ledger_at(now_s).unseen_kw(reading.oldest_s, counted_s)
        # As for import, a meter that seems frozen may be the sound one, on a steady flow.
        export_kw = max(-reading.lowest_kw, min(-reading.span.least, FROZEN_DRAW * self.cap_kw))
        error_kw = METER_ERROR * self.cap_kw
        reserve_kw = error_kw + max(export_kw / max(gain, METER_ERROR) - export_kw, 0.0)
        return Measurement(
            reading.oldest_s, export_kw, 0.0, reserve_kw, error_kw, unseen_kw, self._steered_kw.sum()
        )

    def with_meters(
        self, seen: Measurement, shortfalls_kw: Mapping[str, float], over_cap: Sequence[str]
    ) -> Measurement:
        """A sum's measurement, given the export that checking meters read beyond it, or over the cap."""
        blind_kw = seen.reserve_kw + NOISE_SIGMAS * seen.noise_kw
        is_shown, sure_kw, most_kw = seen.draw_kw > self.cap_kw + 2 * seen.noise_kw, 0.0, seen.reserve_kw
        clear_kw = METER_MISMATCH * self.cap_kw + METER_ERROR * self._rating_kw
        for meter_id in shortfalls_kw.keys() | self._unlisted.keys():
            beyond_kw = shortfalls_kw.get(meter_id, 0.0)
            unlisted = self._unlisted.pop(meter_id, UnlistedExport())
            if meter_id in shortfalls_kw or unlisted.kw:
                unlisted.note(meter_id in over_cap, is_shown, beyond_kw, blind_kw, clear_kw)
                sure_kw, most_kw = max(sure_kw, unlisted.kw), max(most_kw, beyond_kw, unlisted.kw)
                self._unlisted[meter_id] = unlisted
        return seen._replace(draw_kw=seen.draw_kw + sure_kw, reserve_kw=most_kw - sure_kw)

    def alarms(self) -> tuple[Alarm, ...]:
        """For a checking meter on whose word export has long been held down, if another never agreed."""
        lasting = {name: each.kw for name, each in self._unlisted.items() if each.lasted_s >= INTERVAL_S}
        text = "reads more export than another meter, so one of them is wrong. The signal goes by the higher"
        doubted = sorted(name for name, kw in lasting.items() if kw and not all(lasting.values()))
        return tuple(Alarm(AlarmKind.METERS_DIFFER, f"meter {name} {text}") for name in doubted)

    def by_sum(self, now_s: float, reading: SumReading, response_s: float) -> Measurement:
        """The export by a sum of draws. An absent farm's last report may have been an import."""
        ledger, absent = self._ledger_at(now_s), reading.absent
        counted_s = response_s + rounding_s(now_s, reading.taken_s)
        unseen_kw, present_kw, leased_kw, _ = ledger.account(reading, counted_s, self._above_share_kw)
        is_carried = absent & (reading.age != NOT_COUNTED)
        reserve_kw = self._hidden_kw + leased_kw
        reserve_kw += float(self._absent_kw @ absent + self._carried_kw @ is_carried)
        sent_kw, slot = 0.0, slot_at(now_s)
        if self._is_needed[slot] @ absent:  # They export beyond their shares, so the others must make room.
            sent_kw, self._sheds_in = float(self._unleased_kw[slot] @ absent), int(now_s // INTERVAL_S)
        seen_kw = sent_kw - reading.total_kw, 0.0, reserve_kw - sent_kw, reading.noise_kw
        return Measurement(reading.taken_s - SAMPLE_AGE_S, *seen_kw, unseen_kw, present_kw)

    @property
    def exporters(self) -> Bools:
        """The farms whose export the signal steers."""
        return self._steered_kw > 0

    def note_charging(self, batteries: SumReading) -> None:
        """Take a sum of the charging from the grid, which is usually far less than was granted."""
        most_kw = max(batteries.total_kw, 0.0) + self._granted_kw @ batteries.absent
        self._used = min(float(most_kw / max(self._granted_kw.sum(), 1.0)), 1.0)

    def note_grants(self, now_s: float, farms: Bools, cut: float, increment: float) -> None:
        """Take what is about to be done to these farms' charging."""
        if ended_kw := cut * self._used * float(self._granted_kw @ farms):
            self._ended.append((now_s, ended_kw))
        battery_kw = self._farms.battery_kw[farms]
        granted_kw = (1 - cut) * self._granted_kw[farms] + increment * battery_kw
        self._granted_kw[farms] = np.minimum(granted_kw, battery_kw)

    def decide(
        self, now_s: float, seen: Measurement, intervals: Intervals, recipients: Bools, response_s: float
    ) -> Lease:
        """The lease that the export cap allows. `intervals` has the measured export so far."""
        interval = int(now_s // INTERVAL_S)
        self._ended = [each for each in self._ended if each[0] > seen.taken_s - response_s]
        seen = seen._replace(reserve_kw=seen.reserve_kw + sum(kw for _, kw in self._ended))
        # Steps in load go by the feeder's size, however small its export cap. So must the margin for them.
        larger_kw, gross_kw = self._rating_kw - self.cap_kw, GROSS * self.cap_kw
        aimed = seen._replace(draw_kw=seen.draw_kw + larger_kw - aim_kw(larger_kw, 0.0, response_s))
        cut, increment, shed = self._regulator.decide(now_s, aimed, self.cap_kw, gross_kw, response_s)
        self._ledger_at(now_s).note(now_s, increment, recipients)
        # A whole cut has shown, and has left an excess. Some farm is not keeping to its share.
        is_expected = self._sheds_in == interval - 1 or self._shared_kw > self.cap_kw
        if shed > 0 and (is_expected or self._is_clearly_over(seen, intervals, interval)):
            self._sheds_in = interval
        shed = shed if self._sheds_in == interval else min(shed, 0.0)
        return Lease(float(cut), float(increment), float(shed))

    def _is_clearly_over(self, seen: Measurement, intervals: Intervals, interval: int) -> bool:
        if (so_far := intervals.get(interval)) and so_far.covered_s > PERIOD_S:
            noise_kw = seen.noise_kw / math.sqrt(so_far.covered_s / PERIOD_S)
            if so_far.mean_kw - NOISE_SIGMAS * noise_kw > max(so_far.cap_kw, self.cap_kw):
                return True
        return seen.draw_kw - NOISE_SIGMAS * seen.noise_kw > self.cap_kw

    def sparing(
        self, lease: Lease, farms: Bools, draw_kw: float, reserves_kw: dict[str, float], cap_kw: float
    ) -> Lease:
        """The lease for the `farms` under an import cap, with no more curtailment than it has room for.

        Absent farms, and load that the operator has stated, count in full. Other reserves may be one faulty
        meter's or farm's word. They count for no more than the measured import, so they cause no export.
        """
        stated_kw = sum(reserves_kw.get(name, 0.0) for name in self._stated)
        other_kw = min(sum(reserves_kw.values()) - stated_kw + SPARED * cap_kw, max(draw_kw, 0.0))
        room_kw, steered_kw = cap_kw - draw_kw - stated_kw - other_kw, float(self._steered_kw @ farms)
        # Farms export no more than their neighbours' demand and the net export.
        exported_kw = min(steered_kw, float(self._carried_kw @ farms) + stated_kw + max(-draw_kw, 0.0))
        # A shortfall that only absent farms make is no emergency, and haste would overshoot into export.
        paced_kw = min(PACE * room_kw, room_kw + reserves_kw.get("absent_kw", 0.0))
        part = max(paced_kw / max(steered_kw, 1.0), -1.0)
        return Lease(
            export_cut=min(lease.export_cut, max(room_kw / max(exported_kw, 1.0), 0.0)),
            export_increment=max(lease.export_increment, -part),
            export_shed=min(lease.export_shed, part),
        )

    def _ledger_at(self, now_s: float) -> Ledger:
        self._ledger = self._ledger or Ledger(now_s, self._steered_kw)
        return self._ledger
