"""A farm's operating envelope: the bounds that its battery must keep to, interval by interval.

    import limit(t) = clip(baseline(t) + allowance(t) * claim(t), 0, import_kw)    charging stops at this draw

The baseline is the farm's usual load at that time of day, with room for its routine to run early or late. The
claim is the kWh that the farm asks to shift in a day. It is an input, and is only clipped here to the
battery's kWh, which is the public bound for a farm that isn't in the sum. The check bounds a farm's draw only
if its claim at dispatch is no higher than the one that it put in the sum. An envelope binds the battery, not
the farm's load.

That is the firm limit. With no signal to react for it, a farm whose demand is far above its usual lowers it
by the excess. On a metered feeder there is also a bold limit, which holds only while there is a fresh live
signal: the farm's load plus what its bids were awarded (bids.py).
"""

from typing import NamedTuple

import msgspec
import numpy as np

from lowmere.core.grid.arrays import Floats, pack, slots_from, unpack
from lowmere.core.grid.history import WEEK_DAYS, Week
from lowmere.core.grid.site import DAY, Site
from lowmere.core.limits import settings
from lowmere.core.limits.scales import CLOSED, DISCHARGE_LIFE, FALLBACK_LIFE


class DesignEvent(msgspec.Struct, frozen=True):
    """What a firm allowance must withstand with no warning: more demand, at other times, and no sun."""

    rise: float = 0.0  # the fraction by which every farm's demand rises
    shifts: bytes = pack(np.zeros(DAY))  # slot t gets the demand of slot t + shifts[t]: above 0 is early


class Allowances(msgspec.Struct, frozen=True):
    """The feeder-wide coefficients that size each farm's envelope. Each is packed, one value per slot."""

    firm: bytes  # kW above the baseline for each kWh of claim, from CLOSED to OPEN
    # kW under the cap with idle batteries, for each kWh of battery. It sizes bids; empty with no meter.
    headroom: bytes = b""
    event: DesignEvent = DesignEvent()  # that `firm` was checked against


class SafetyLimits(msgspec.Struct, frozen=True):
    """Bounds that travel with every outcome, by slot. All but the sale can only tighten the version."""

    issued: int  # interval
    allowance: bytes  # a farm obeys the lower of this and its version's
    # For a farm that has missed a round. Its unit is not that of `allowance`, which is draw above the
    # baseline for each kWh of claim: it is kW of charging for each kWh of battery.
    fallback_allowance: bytes
    share_scale: bytes  # below 1 under a temporary cap
    required_discharge: bytes  # the part of its import that a battery takes on, where load is over the cap
    cleared: bytes = b""  # the price's step in each of BID_SPAN intervals from `issued`; empty with no sale
    fallback_slope: bytes = b""  # by how much `fallback_allowance` falls if the feeder's load doubles
    fallback_life: int = FALLBACK_LIFE  # intervals; fewer if a deep cut has been announced
    cut_off: bytes = b""  # the `site_tag` of each farm that must keep to its fallback even if it hears this
    usual_price: bytes = b""  # of congestion, as a part of the mean import price; only for plans
    # The feeder's own cap and its firm cap, as they were checked. An older Lowmere's outcome has 0.
    nominal_cap_kw: float = 0.0
    firm_cap_kw: float = 0.0


class OperatingEnvelope(NamedTuple):
    """One farm's bounds in each of the DAY intervals from now."""

    import_limit_kw: Floats  # the highest draw that charging may cause; -inf where it is disabled
    planned_limit_kw: Floats  # the same as a plan expects it, with a live signal and the bids to come
    share_kw: Floats  # the battery discharges to keep the draw under this; inf unless in fallback
    required_discharge: Floats  # the fraction of the farm's import that the battery must take on
    back_off_from_kw: Floats  # the farm's demand above which the firm limit falls, kW for kW

    def firm_now_kw(self, demand_kw: float) -> float:
        """The firm import limit in the first interval, if the farm's mean demand in it is this."""
        return float(self.import_limit_kw[0] - max(demand_kw - self.back_off_from_kw[0], 0.0))


def envelope_for(
    site: Site,
    week: Week,
    now: int,
    claim_kwh: Floats,
    allowances: Allowances,
    limits: SafetyLimits | None,
    fallback: bool,
) -> OperatingEnvelope:
    """The tightest of a version's allowances, the safety limits and the share. `claim_kwh` is by interval."""
    share_kw, slots = shares_kw(site, now, limits, fallback), slots_from(now)
    discharge = np.zeros(DAY) if limits is None else unpack(limits.required_discharge)[slots]
    if limits is not None and fallback:  # Once the limits' forecast is old, the share alone says when.
        discharge = np.where(now + np.arange(DAY) - limits.issued < DISCHARGE_LIFE, discharge, 0.0)
    if limits is None or now - limits.issued >= FALLBACK_LIFE:
        return OperatingEnvelope(
            np.full(DAY, -np.inf), np.full(DAY, -np.inf), share_kw, discharge, back_off_from_kw(week)
        )
    allowance = np.minimum(unpack(allowances.firm), unpack(limits.allowance))[slots]
    open_kw = _open_limits_kw(site, week, claim_kwh, allowance)
    firm_kw = planned_kw = np.minimum(open_kw, np.minimum(share_kw, site.import_kw))
    # The part of the allowance that the share or the connection cuts off. A farm with high demand gives that
    # up before its firm limit starts to fall.
    unused_kw = open_kw.clip(0) - firm_kw.clip(0)
    if allowances.headroom and limits.cleared and not fallback:
        even_kw = unpack(allowances.headroom)[slots] * bounded_claim_kwh(site, claim_kwh)
        planned_kw = (week.baseline_kw + settings.PLANNED_SHARES * even_kw).clip(0, site.import_kw)
    return OperatingEnvelope(firm_kw, planned_kw, share_kw, discharge, back_off_from_kw(week) + unused_kw)


def shares_kw(site: Site, now: int, limits: SafetyLimits | None, fallback: bool) -> Floats:
    """The share in each interval from `now`, scaled by known temporary caps; inf unless in fallback."""
    if not fallback:
        return np.full(DAY, np.inf)
    if limits is None:
        return np.full(DAY, float(site.share_kw))
    return site.share_kw * unpack(limits.share_scale)[slots_from(now)]


def baseline_kw(site: Site, week: Week) -> Floats:
    """By column of the week, the mean load, plus what demand is higher ROUTINE_SLACK earlier or later.

    A battery offsets a rise in load by charging less, which it can do only while it charges at its limit. So
    the addition is at most MOST_LIFT of the battery's kW, to keep the limit within the battery's reach.
    Each difference is over the six days that are in the week both at a check and at dispatch, a day later.
    """
    readings_kw, slack = week.demand_kw.ravel(), settings.ROUTINE_SLACK
    later_kw = readings_kw[slack : slack - DAY] - readings_kw[:-DAY]
    earlier_kw = readings_kw[DAY - slack : -slack] - readings_kw[DAY:]
    higher_kw = np.reshape([later_kw, earlier_kw], (2, WEEK_DAYS - 1, DAY)).mean(1).max(0)
    lifted_kw: Floats = week.baseline_kw + higher_kw.clip(0, settings.MOST_LIFT * site.battery.kw)
    return lifted_kw


def back_off_from_kw(week: Week) -> Floats:
    """By column of the week, the demand above which the firm import limit falls, kW for kW."""
    from_kw: Floats = settings.BACK_OFF_FROM * week.demand_kw.mean(0)
    return from_kw


def bounded_claim_kwh(site: Site, claim_kwh: Floats) -> Floats:
    """The claim, held between 0 and the battery's kWh. NaN counts as 0."""
    return np.fmin(np.fmax(claim_kwh, 0.0), site.battery.kwh)


def _open_limits_kw(site: Site, week: Week, claim_kwh: Floats, allowance: Floats) -> Floats:
    # The check counts no export in an open slot, so storing one's own surplus costs it nothing.
    open_kw = (baseline_kw(site, week) + allowance * bounded_claim_kwh(site, claim_kwh)).clip(0)
    return np.where(allowance > CLOSED, open_kw, -np.inf)
