"""What a round settles for an export cap: the fixed share of it, and the export that plans may count on.

    export share = (cap - the export connections of the sites that can't curtail) / those of the rest

A farm may always export that part of its connection, since the cap holds even if all do. More needs a lease
from the live loop: see `live/export.py`.
"""

import numpy as np
from msgspec.structs import replace

from lowmere.core.grid.arrays import Bools, Floats
from lowmere.core.grid.site import Feeder
from lowmere.core.limits.reserve import FarmBounds
from lowmere.core.limits.state import CheckState

SHARED = 0.98  # of the cap. The rest is for farms' meters' errors, and the seconds that inverters take.
AMPLE = 8.0  # times a farm's usual export: room that no weather fills


def export_share(feeder: Feeder) -> float | None:
    """The part of its export connection that a farm may use with no lease; None with no export cap."""
    if feeder.export_cap_kw is None:
        return None
    curtailed_kw = sum(site.connection_kw[1] for site in feeder.installed_sites if site.curtails)
    return min(max(SHARED * feeder.export_cap_kw - uncurtailed_kw(feeder), 0.0) / max(curtailed_kw, 1.0), 1.0)


def uncurtailed_kw(feeder: Feeder) -> float:
    """The summed export connections of the sites whose solar nothing limits."""
    return sum(site.connection_kw[1] for site in feeder.sites if not (site.installed and site.curtails))


def hidden_export_kw(feeder: Feeder, farms: FarmBounds) -> float:
    """The most export that a live sum of all farms can miss: by floors, uninstalled sites and one liar.

    A liar reports its whole import while it exports. A declared guard covers only a meter that reads nothing.
    """
    false_kw = farms.export_kw + farms.import_kw * (feeder.guard == "connection") - farms.lifted_kw
    uninstalled_kw = sum(site.connection_kw[1] for site in feeder.sites if not site.installed)
    return float(farms.lifted_kw.sum() + false_kw.max(initial=0) + uninstalled_kw)


def export_room(feeder: Feeder, farms: FarmBounds, load_kw: Floats) -> Floats:
    """By slot, how many times the week's mean export fits under the cap, up to AMPLE."""
    room_kw = (feeder.export_cap_kw or 0.0) - (
        0.0 if feeder.has_two_meters else hidden_export_kw(feeder, farms)
    )
    room: Floats = np.minimum(max(room_kw, 0.0) / (-load_kw).clip(1e-9), AMPLE)
    return room


def with_export_share(
    state: CheckState, share: float | None, farms: FarmBounds, checked: Bools
) -> CheckState:
    """The state once this share is issued. A `checked` farm has heard the last, but may miss this one."""
    if share is None:
        return replace(state, export_share=1.0, export_shares={})
    held = {
        site_id: max(share, state.export_share if is_checked else state.export_shares.get(site_id, 1.0))
        for site_id, is_checked in zip(farms.site_ids, checked.tolist(), strict=True)
    }
    return replace(state, export_share=share, export_shares=held)
