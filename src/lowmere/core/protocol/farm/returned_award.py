"""A farm's side of passing awards on: it returns one that it can't use, or takes a part of others'.

With no signal a farm can't use its award, so when the owner asks, it gives that up for the rest of the round:

    returned = the least, over the hour, of the charging that P3 checked for it, less its fallback allowance

That is one figure for the whole hour, rounded down to 1 / RETURN_PARTS of its battery's kW (P5).
`core/live/returned_awards.py` is the owner's side.
"""

import math

import numpy as np
from msgspec.structs import replace

from lowmere.core.control.step import Bounds
from lowmere.core.grid.arrays import slots_from, unpack
from lowmere.core.grid.history import MeterHistory
from lowmere.core.grid.site import INTERVALS_PER_HOUR, Site
from lowmere.core.limits.bids import Bids, at_step
from lowmere.core.limits.envelope import SafetyLimits, is_left_out
from lowmere.core.limits.scales import BID_SPAN
from lowmere.core.protocol.farm.local import ActiveLimits
from lowmere.core.protocol.farm.state import Reaction
from lowmere.core.protocol.farm.trust import Trust
from lowmere.core.protocol.signal_messages import RETURN_PARTS, AwardReturned

AMPLE_STEP = 1  # of the ladder: up to here a sale leaves hardly any farm wanting more


def return_award(trust: Trust, active: ActiveLimits, history: MeterHistory, has_signal: bool) -> Reaction:
    """Give up the award in force, if it has no signal and others could gain. A new owner is told again."""
    round, site, saved = trust.heard_round, trust.site, trust.saved
    if (held := saved.bids.get(round)) and held.returned_parts:
        return Reaction(reply=AwardReturned(round, held.returned_parts))
    if has_signal or not (sale := _sale(site, active)) or not site.battery.kw:
        return Reaction()
    limit, bids = sale
    is_scarce = unpack(limit.cleared)[:INTERVALS_PER_HOUR].max() > AMPLE_STEP
    parts = math.floor(RETURN_PARTS * _unused_kw(site, limit, bids, history) / trust.listed.battery.kw)
    if parts <= 0 or not is_scarce:
        return Reaction()
    returned = {round: replace(bids, returned_parts=parts)}
    return Reaction(replace(saved, bids=saved.bids | returned), AwardReturned(round, parts))


def open_to_returns(bounds: Bounds, trust: Trust, active: ActiveLimits, interval: int) -> Bounds:
    """The bounds, with leave to add others' returned awards if the farm is in this hour's sale."""
    if not (sale := _sale(trust.site, active)) or not 0 <= interval - sale[0].issued < INTERVALS_PER_HOUR:
        return bounds
    ceiling_kw = math.inf if sale[0].ceiling_kw is None else sale[0].ceiling_kw
    return bounds._replace(
        sale_round=float(trust.heard_round), ceiling_kw=float(min(ceiling_kw, bounds.import_kw))
    )


def _sale(site: Site, active: ActiveLimits) -> tuple[SafetyLimits, Bids] | None:
    """The sale in force and the farm's bids, if those were checked and it still holds their award."""
    limit, bids = active.current_limit, active.bids
    if not (limit and limit.cleared and bids) or bids.first != limit.issued:
        return None
    return None if is_left_out(site.site_id, limit) else (limit, bids)


def _unused_kw(site: Site, limit: SafetyLimits, bids: Bids, history: MeterHistory) -> float:
    """Its own surplus sun is left out too, since it may store that with no signal."""
    week = history.week_before(bids.first)
    load_kw = (week.demand_kw - week.solar_kw)[:, :BID_SPAN]
    if not np.allclose(load_kw.mean(0), unpack(bids.usual_kw), atol=1e-3):
        return 0.0  # These are not the readings that it was checked on.
    rooms_kw = np.minimum(bids.rooms_kw(load_kw), site.import_kw - load_kw)
    from_grid_kw = (rooms_kw + load_kw.clip(max=0)).mean(1)
    checked_kw = at_step(np.vstack([from_grid_kw, np.zeros(BID_SPAN)]), unpack(limit.cleared))
    allowance_kw = unpack(limit.fallback_allowance)[slots_from(bids.first)].clip(0) * site.battery.kwh
    hour = slice(INTERVALS_PER_HOUR)
    return min(float((checked_kw[hour] - allowance_kw[hour]).min()), site.battery.kw)
