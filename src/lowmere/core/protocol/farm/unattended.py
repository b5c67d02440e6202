"""Whether an inverter may be left able to charge from the grid, by its own programme, for good.

Some inverters' switch for charging from the grid has no timer. If the farm's computer fails while it is on,
the battery may charge at its full power at any time of day. So it is switched on only while that would fit
every limit. See journal/decisions/states-that-outlast-the-controller.md.
"""

import math

from lowmere.core.grid.arrays import unpack
from lowmere.core.grid.cap_schedule import lowest_during
from lowmere.core.grid.site import Site
from lowmere.core.limits.scales import FALLBACK_LIFE
from lowmere.core.protocol.farm.local import ActiveLimits


def why_no_grid_charging(site: Site, most_draw_kw: float, active: ActiveLimits, interval: int) -> str:
    """The limit that an unattended charge could pass; empty if it would fit them all.

    `most_draw_kw` is the farm's highest load with the battery's full power on top.
    """
    if most_draw_kw > site.import_kw:
        return f"its connection of {site.import_kw:g} kW"
    spans = active.outlook.site_spans(site.site_id, "import") if active.outlook else ()
    if most_draw_kw > (own_kw := lowest_during(spans, interval, math.inf)):
        return f"its own limit of {own_kw:g} kW"
    # The cap check counts every such battery at its full power, and issues an allowance only on top of that.
    limit = active.current_limit
    if limit and not limit.firm_cap_kw:
        return "a cut in the cap, since the co-op lists no `firm_cap_kw` for its feeder or branch"
    if not (limit and limit.fallback_life >= FALLBACK_LIFE and (unpack(limit.fallback_allowance) > 0).all()):
        return "the cap of its feeder or branch"
    return ""
