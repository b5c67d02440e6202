"""A constraint: a cap by time on the summed flow of some farms, in one direction.

A feeder has one on its import, one on each branch's import, and perhaps one on its export. They are worked
out from the roster, the last round and the operator's caps, so a new owner gets the same ones.
"""

from collections.abc import Mapping, Sequence
from typing import NamedTuple

import numpy as np

from lowmere.core.grid.arrays import Bools, Floats
from lowmere.core.grid.bounded import Bounded
from lowmere.core.grid.site import DAY, Branch, Feeder
from lowmere.core.grid.tariff import RoundInputs, caps_kw
from lowmere.core.grid.time import CAP_STEP_S, INTERVAL_S
from lowmere.core.limits.reserve import live_limits
from lowmere.core.limits.state import load_state
from lowmere.core.live.export import Exporters
from lowmere.core.live.farms_sum import FarmsSum
from lowmere.core.live.meter_monitor import MOST_DRAW
from lowmere.core.live.status import EXPORT, IMPORT, ConstraintKind, constraint_name


class Constraint(NamedTuple):
    """One cap. Its flow is positive in its own direction."""

    name: str  # as in the month's proof
    kind: ConstraintKind
    branch_id: str  # where it is measured; empty for the feeder's head
    parent: str  # the name of the next constraint above it in that direction, if there is one
    members: Bools  # by installed farm
    nominal_kw: float  # its cap at times with no other
    steered_kw: Floats  # by member: its battery's kW, or the export connection of a farm that can curtail
    possible: Bounded  # what the flow can be at all
    sums: FarmsSum  # which reads a live sum of the members' draws
    exporters: Exporters | None = None  # only under a cap on export
    # By slot: the cap, the room that the last round sold, and the most charging that needs no grant.
    caps_kw: Sequence[float] = (0.0,) * DAY
    sold_kw: Sequence[float] = (0.0,) * DAY
    allowance_kw: Sequence[float] = (0.0,) * DAY
    steps_kw: Mapping[int, float] = {}  # the cap by 5-minute step, where it changes within intervals

    @property
    def side(self) -> int:
        """1 for import, and -1 for export."""
        return -1 if self.exporters else 1

    @property
    def farms(self) -> tuple[Sequence[str], bytes, bytes]:
        """Its members and their kW. A lease or a sum counts only while these stay the same."""
        return self.sums.bounds.site_ids, self.steered_kw.tobytes(), self.sums.bounds.battery_kw.tobytes()

    def cap_kw(self, at_s: float) -> float:
        """The cap in force at this time, which may be 0. All of the live loop gets it here."""
        return self.steps_kw.get(int(at_s // CAP_STEP_S), self.caps_kw[slot_at(at_s)])

    def under(self, outlook: RoundInputs) -> "Constraint":
        """This constraint with the operator's caps by time."""
        steps_kw = outlook.caps_by_step_kw(
            EXPORT if self.exporters else IMPORT, self.branch_id, self.nominal_kw
        )
        if self.exporters:
            return self._replace(caps_kw=outlook.export_caps_kw(self.nominal_kw).tolist(), steps_kw=steps_kw)
        own = outlook.on_branch(self.branch_id, self.nominal_kw) if self.branch_id else outlook
        return self._replace(caps_kw=caps_kw(own).tolist(), steps_kw=steps_kw)


def constraints_of(feeder: Feeder, merge_state: bytes) -> list[Constraint]:
    """The feeder's import, its branches' in the order of their sections, and then its export."""
    found = [_on_import(feeder, merge_state, branch) for branch in (None, *feeder.branches)]
    if feeder.export_cap_kw is not None:
        head, exporters = found[0], Exporters(feeder, load_state(merge_state))
        figures = feeder.export_cap_kw, exporters.steered_kw, head.possible.mirrored()
        found.append(Constraint(EXPORT, EXPORT, "", "", head.members, *figures, head.sums, exporters))
    return found


def _on_import(feeder: Feeder, merge_state: bytes, branch: Branch | None) -> Constraint:
    bounds, sold_kw, allowance_kw = live_limits(feeder, merge_state, branch)
    part, branch_id = (feeder.on_branch(branch), branch.branch_id) if branch else (feeder, "")
    members = np.array([branch_id in ("", site.branch_id) for site in feeder.installed_sites], bool)
    kind: ConstraintKind = "branch" if branch else IMPORT
    return Constraint(
        constraint_name(kind, branch_id),
        kind,
        branch_id,
        parent=IMPORT if branch else "",
        members=members,
        nominal_kw=part.cap_kw,
        steered_kw=bounds.battery_kw,
        possible=_possible_draw(part),
        sums=FarmsSum(part, bounds),
        sold_kw=sold_kw.tolist(),
        allowance_kw=allowance_kw.tolist(),
    )


def _possible_draw(feeder: Feeder) -> Bounded:
    """What a feeder can draw at all: its sites' connections, or if more, what any feeder can carry."""
    sites_kw = np.array(feeder.connections_kw, float)
    import_kw, export_kw = np.maximum((1 + feeder.losses) * sites_kw, MOST_DRAW * feeder.cap_kw).tolist()
    return Bounded(-export_kw, import_kw)


def slot_at(now_s: float) -> int:
    """The time of day, in intervals."""
    return int(now_s // INTERVAL_S) % DAY
