"""A constraint: a cap by time on the summed flow of some farms, in one direction.

The feeder and each summed branch have one on their import, and perhaps one on their export. They are worked
out from the roster, the last round and the operator's caps, so a new owner gets the same ones.
"""

from collections.abc import Container, Mapping, Sequence
from typing import NamedTuple

import numpy as np

from lowmere.core.grid.arrays import Bools, Floats
from lowmere.core.grid.bounded import Bounded
from lowmere.core.grid.site import DAY, Feeder
from lowmere.core.grid.tariff import RoundInputs, caps_kw
from lowmere.core.grid.time import CAP_STEP_S, INTERVAL_S
from lowmere.core.limits.reserve import live_limits, summed_under
from lowmere.core.limits.state import load_state
from lowmere.core.live.export import Exporters
from lowmere.core.live.farms_sum import FarmsSum
from lowmere.core.live.status import EXPORT, IMPORT, ConstraintKind, constraint_name


class Constraint(NamedTuple):
    """One cap. Its flow is positive in its own direction."""

    name: str  # as in the month's proof
    kind: ConstraintKind
    branch_id: str  # where it is measured; empty for the feeder's head
    parent: str  # the name of the next constraint on import above it, if there is one
    members: Bools  # by installed farm: those in its sum
    covered: Bools  # those, and any under it that are summed higher up, which count at their connections
    nominal_kw: float  # its cap at times with no other
    steered_kw: Floats  # by member: its battery's kW, or the export connection of a farm that can curtail
    sums: FarmsSum  # which reads a live sum of the members' draws
    exporters: Exporters | None = None  # only on the feeder's export. Farms hold a branch's in parts.
    # By slot: the cap, the room that the last round sold, and the most charging that needs no grant.
    caps_kw: Sequence[float] = (0.0,) * DAY
    sold_kw: Sequence[float] = (0.0,) * DAY
    allowance_kw: Sequence[float] = (0.0,) * DAY
    steps_kw: Mapping[int, float] = {}  # the cap by 5-minute step, where it changes within intervals

    @property
    def side(self) -> int:
        """1 for import, and -1 for export."""
        return -1 if self.kind == EXPORT else 1

    @property
    def possible(self) -> Bounded:
        """What the flow can be at all."""
        return self.sums.possible if self.side > 0 else self.sums.possible.mirrored()

    @property
    def farms(self) -> tuple[Sequence[str], bytes, bytes]:
        """Its members and their kW. A lease or a sum counts only while these stay the same."""
        batteries = self.sums.bounds.battery_kw.tobytes() + self.sums.overrun_s.tobytes()
        return self.sums.bounds.site_ids, self.steered_kw.tobytes(), batteries

    def cap_kw(self, at_s: float) -> float:
        """The cap in force at this time, which may be 0. All of the live loop gets it here."""
        return self.steps_kw.get(int(at_s // CAP_STEP_S), self.caps_kw[slot_at(at_s)])

    def steps(self, from_s: float, until_s: float) -> list[tuple[float, float]]:
        """The seconds and the cap of each 5-minute step between these times."""
        steps = []
        while from_s < until_s:
            end_s = min((from_s // CAP_STEP_S + 1) * CAP_STEP_S, until_s)
            steps.append((end_s - from_s, self.cap_kw(from_s)))
            from_s = end_s
        return steps

    def steps_ahead(self, now_s: float) -> list[tuple[float, float]]:
        """The same for the rest of this interval."""
        return self.steps(now_s, (now_s // INTERVAL_S + 1) * INTERVAL_S)

    def possible_in_a_gap(self, at_s: float) -> Bounded:
        """What this interval's unmeasured time counts at, beside the present cap. Its own may be another."""
        start_s, cap_kw = at_s - at_s % INTERVAL_S, self.cap_kw(at_s)
        caps_kw = [self.cap_kw(start_s + into_s) for into_s in range(0, INTERVAL_S, CAP_STEP_S)]
        return self.possible.widened(max(caps_kw) - cap_kw, cap_kw - min(caps_kw))

    def under(self, outlook: RoundInputs) -> "Constraint":
        """This constraint with the operator's caps by time."""
        place = self.branch_id, self.nominal_kw
        if self.side < 0:
            by_slot_kw = outlook.export_caps_kw(self.nominal_kw, self.branch_id)
        else:
            by_slot_kw = caps_kw(outlook.on_branch(*place) if self.branch_id else outlook)
        steps_kw = outlook.caps_by_step_kw(IMPORT if self.side > 0 else EXPORT, *place)
        return self._replace(caps_kw=by_slot_kw.tolist(), steps_kw=steps_kw)


def constraints_of(feeder: Feeder, merge_state: bytes, timed: Container[str] = ()) -> list[Constraint]:
    """On import, the feeder's and its summed branches', with parents first. Then the same on export.

    A `timed` branch has a temporary cap on export. If it has no usual one, that is its connections.
    """
    imports, exports = [], []
    for branch in None, *feeder.summed_branches:
        bounds, sold_kw, allowance_kw = live_limits(feeder, merge_state, branch)
        part, at = (feeder.summed_on(branch), branch.branch_id) if branch else (feeder, "")
        kind: ConstraintKind = "branch" if branch else IMPORT
        own = Constraint(
            constraint_name(kind, at),
            kind,
            at,
            parent=constraint_name(IMPORT, branch.parent_id) if branch else "",
            members=summed_under(feeder, at),
            covered=np.array(
                [at in ("", *feeder.tree.path(s.branch_id)) for s in feeder.installed_sites], bool
            ),
            nominal_kw=part.cap_kw,
            steered_kw=bounds.battery_kw,
            sums=FarmsSum(part, bounds),
            sold_kw=sold_kw.tolist(),
            allowance_kw=allowance_kw.tolist(),
        )
        imports.append(own)
        if (cap_kw := (branch or feeder).export_cap_kw) is None and at in timed:
            cap_kw = float(part.connections_kw[1])
        if cap_kw is not None:
            own = own._replace(name=constraint_name(EXPORT, at), kind=EXPORT, nominal_kw=cap_kw)
            exporters = None if branch else Exporters(feeder, load_state(merge_state))
            exports.append(
                own._replace(exporters=exporters, steered_kw=exporters.steered_kw) if exporters else own
            )
    return imports + exports


def slot_at(now_s: float) -> int:
    """The time of day, in intervals."""
    return int(now_s // INTERVAL_S) % DAY
