"""What a cap on export needs beyond the import's rule, which steers it with the draw's sign turned round.

Increments are shared out by export connection, and `control/export.py` has what a farm makes of them.

Export and import pull against each other in two ways. Curtailment raises the import, so it must fit every
import cap above a farm: see `sparing`. Charging that ends raises the export, so all that a signal or an order
ends is reserved for in the same signal.
"""

from typing import NamedTuple

import numpy as np

from lowmere.core.grid.arrays import Bools, Floats
from lowmere.core.grid.site import Feeder
from lowmere.core.limits.export import held_shares, hidden_export_kw, unleased_shares
from lowmere.core.limits.reserve import farm_bounds
from lowmere.core.limits.state import CheckState
from lowmere.core.live.ledger import SAMPLE_AGE_S, Ledger
from lowmere.core.live.meter_monitor import MOST_DRAW
from lowmere.core.live.regulator import Measurement
from lowmere.core.secagg.live.values import NOT_COUNTED, SumReading

SPARED = 0.05  # of an import cap: what curtailment leaves free, for the noise in its reading
PACE = 0.25  # of an import cap's room, or lack of it: what one signal moves, since readings show it late


class ExportLease(NamedTuple):
    """The export part of a `Decision`."""

    export_cut: float
    export_increment: float
    export_shed: float


class Exporters:
    """The farms under a cap on export: their connections, and the shares that they may hold with no lease."""

    def __init__(self, feeder: Feeder, state: CheckState) -> None:
        farms, by_slot = farm_bounds(feeder, state), unleased_shares(feeder, state)
        held, shares = held_shares(feeder, state), by_slot.max(0)
        self.steered_kw: Floats = farms.export_kw * [site.curtails for site in feeder.installed_sites]
        self.rating_kw = max(feeder.cap_kw, feeder.export_cap_kw or 0.0)
        connections_kw = (1 + feeder.losses) * sum(site.connection_kw[1] for site in feeder.sites)
        self.highest_kw = min(connections_kw, MOST_DRAW * self.rating_kw)  # while nothing measures it
        self.shared_kw, self._hidden_kw = float(held @ farms.export_kw), hidden_export_kw(feeder, farms)
        self._unleased_kw, self._is_needed = by_slot * farms.export_kw, by_slot > held
        self._absent_kw, self._above_share_kw = shares * farms.export_kw, (1 - shares) * farms.export_kw
        self._carried_kw = np.minimum(farms.peak_kw + farms.battery_kw, farms.import_kw)
        self._stated = ["absent_kw"] + ["uninstalled_kw"] * (feeder.uninstalled_peak_kw is not None)

    def are_beyond_shares(self, slot: int, absent: Bools) -> bool:
        """Whether an import cap has any of these farms export beyond its share, so others must make room."""
        return bool(self._is_needed[slot] @ absent)

    def measure(self, reading: SumReading, slot: int, ledger: Ledger, response_s: float) -> Measurement:
        """The export by a sum of draws. An absent farm's last report may have been an import."""
        absent = reading.absent
        unseen_kw, present_kw, leased_kw, _ = ledger.account(reading, response_s, self._above_share_kw)
        is_carried = absent & (reading.age != NOT_COUNTED)
        reserve_kw = self._hidden_kw + leased_kw
        reserve_kw += float(self._absent_kw @ absent + self._carried_kw @ is_carried)
        sent_kw = float(self._unleased_kw[slot] @ absent) * self.are_beyond_shares(slot, absent)
        seen_kw = sent_kw - reading.total_kw, 0.0, reserve_kw - sent_kw, reading.noise_kw
        return Measurement(reading.taken_s - SAMPLE_AGE_S, *seen_kw, unseen_kw, present_kw)

    def sparing(self, lease: ExportLease, farms: Bools, imported: Measurement, cap_kw: float) -> ExportLease:
        """The lease for the `farms` under an import cap, with no more curtailment than it has room for.

        Absent farms, and load that the operator has stated, count in full. Other reserves may be one faulty
        meter's or farm's word. They count for no more than the measured import, so they cause no export.
        """
        draw_kw, reserves_kw = imported.draw_kw, imported.reserves_kw
        stated_kw = sum(reserves_kw.get(name, 0.0) for name in self._stated)
        other_kw = min(sum(reserves_kw.values()) - stated_kw + SPARED * cap_kw, max(draw_kw, 0.0))
        room_kw, steered_kw = cap_kw - draw_kw - stated_kw - other_kw, float(self.steered_kw @ farms)
        # Farms export no more than their neighbours' demand and the net export.
        exported_kw = min(steered_kw, float(self._carried_kw @ farms) + stated_kw + max(-draw_kw, 0.0))
        # A shortfall that only absent farms make is no emergency, and haste would overshoot into export.
        paced_kw = min(PACE * room_kw, room_kw + reserves_kw.get("absent_kw", 0.0))
        part = max(paced_kw / max(steered_kw, 1.0), -1.0)
        return ExportLease(
            export_cut=min(lease.export_cut, max(room_kw / max(exported_kw, 1.0), 0.0)),
            export_increment=max(lease.export_increment, -part),
            export_shed=min(lease.export_shed, part),
        )


class GrantedCharging:
    """The charging that the signals so far allow, and what they have lately ended. It starts at its most."""

    def __init__(self, battery_kw: Floats) -> None:
        self._battery_kw, self._granted_kw = battery_kw, battery_kw.copy()  # by farm
        self._used = 1.0  # the part of that which batteries were last measured to take
        self._ended: list[tuple[float, float]] = []  # when charging was ended, and the most kW of it

    def note_sum(self, batteries: SumReading) -> None:
        """Take a sum of the charging from the grid, which is usually far less than was granted."""
        most_kw = max(batteries.total_kw, 0.0) + self._granted_kw @ batteries.absent
        self._used = min(float(most_kw / max(self._granted_kw.sum(), 1.0)), 1.0)

    def note_signal(self, now_s: float, farms: Bools, cut: float, increment: float) -> None:
        """Take what is about to be done to these farms' charging."""
        if ended_kw := cut * self._used * float(self._granted_kw @ farms):
            self._ended.append((now_s, ended_kw))
        granted_kw = (1 - cut) * self._granted_kw[farms] + increment * self._battery_kw[farms]
        self._granted_kw[farms] = np.minimum(granted_kw, self._battery_kw[farms])

    def ended_kw(self, shown_s: float) -> float:
        """The most charging that signals after this time have ended."""
        self._ended = [each for each in self._ended if each[0] > shown_s]
        return sum(kw for _, kw in self._ended)
