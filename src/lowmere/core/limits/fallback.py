"""The fallback: how much of its share a farm may use while it hears nothing, for up to a week (P4).

A cut-off farm can't hear of a temporary cap, or of the weather. So every outcome carries an allowance that
passes the check's inequality with all farms cut off at once, under the lowest cap that may come:

    allowance(t) = (lowest cap(t) - load(t)) / the feeder's battery kWh
    slope(t)     = load(t) / the feeder's battery kWh

`load` is the inequality's total with idle batteries and no sun, margin included. Where farms that are away
may hold a higher allowance from before, the others share only what that leaves. Each farm then solves the
inequality again by itself, for a feeder whose load has grown as its own has, and with each day of silence:

    growth          = its last day's demand over that before the outcome, less 1, + FALLBACK_GROWTH * days
    import limit(t) = min(its load, its usual demand) + (allowance(t) - growth * slope(t)) * its battery's kWh

So a battery adds at most that many kW to its farm's load, and less by whatever the load is above the usual.
The version's firm limit, and the share, hold as well. It ends early, where a cut below the firm cap starts.
A farm applies that rule itself to any cap that it hears of after the outcome.

An outcome lists the farms that have missed two sums or more. One that comes back keeps to its
fallback until a sum has had it again, so the check need reserve no more than that for them.
"""

import zlib

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from lowmere.core.grid.arrays import Floats, pack, slots_from, unpack
from lowmere.core.grid.history import Week
from lowmere.core.grid.site import DAY, MAX_AMOUNT, Site
from lowmere.core.grid.tariff import RoundInputs, caps_kw
from lowmere.core.limits import settings
from lowmere.core.limits.envelope import OperatingEnvelope, SafetyLimits
from lowmere.core.limits.scales import CLOSED, FALLBACK_LIFE

ROUNDING = 1e-6  # of a cap: caps and their scales travel as 32-bit floats


def with_fallback(
    limits: SafetyLimits,
    outlook: RoundInputs,
    firm_cap_kw: float,
    load_kw: Floats,
    kwh: float,
    away_kwh: float = 0.0,
    held: Floats | float = CLOSED,
) -> SafetyLimits:
    """The limits with a fallback that fits on top of `load_kw`, for batteries of `kwh` in all.

    Of those, `away_kwh` may not hear it, and go on by an earlier fallback allowance of up to `held`.
    """
    deep_cuts = (start - outlook.now for start, cap_kw in outlook.later_caps if cap_kw < firm_cap_kw)
    room_kw, kwh = np.minimum(caps_kw(outlook), firm_cap_kw) - load_kw, max(kwh, 1.0)
    left_kw = room_kw - away_kwh * np.maximum(held, 0)
    allowance = np.min([room_kw / kwh, left_kw / max(kwh - away_kwh, 1.0), unpack(limits.allowance)], axis=0)
    slope = (load_kw / kwh).clip(0, MAX_AMOUNT)
    return replace(
        limits,
        fallback_allowance=pack(np.where(allowance > 0, allowance, CLOSED)),
        fallback_slope=pack(slope),
        fallback_life=min(deep_cuts, default=FALLBACK_LIFE),
        nominal_cap_kw=float(outlook.nominal_cap_kw),
        firm_cap_kw=float(firm_cap_kw),
    )


def checked_caps_kw(limits: SafetyLimits, nominal_cap_kw: float) -> Floats:
    """By slot, the lowest cap that `limits` count as checked for."""
    return unpack(limits.share_scale) * (limits.nominal_cap_kw or nominal_cap_kw) * (1 - ROUNDING)


def unchecked_cuts(limits: SafetyLimits, heard: RoundInputs) -> NDArray[np.bool_]:
    """By slot, whether a cap that a farm has heard of is under the one that `limits` were checked for."""
    is_cut: NDArray[np.bool_] = caps_kw(heard) < checked_caps_kw(limits, heard.nominal_cap_kw)
    return is_cut


def without_deep_cuts(limits: SafetyLimits, heard: RoundInputs) -> SafetyLimits:
    """The limits with no fallback allowance where a cap that was heard of is under what it was sized for."""
    firm_cap_kw = limits.firm_cap_kw or heard.nominal_cap_kw
    is_deep = unchecked_cuts(limits, heard) & (caps_kw(heard) < firm_cap_kw)
    later = (max(start - limits.issued, 0) for start, cap_kw in heard.later_caps if cap_kw < firm_cap_kw)
    return replace(
        limits,
        fallback_allowance=pack(np.where(is_deep, CLOSED, unpack(limits.fallback_allowance))),
        fallback_life=min([limits.fallback_life, *later]),
    )


def site_tag(site_id: str) -> int:
    """32 bits that stand for a farm in `SafetyLimits.cut_off`. A clash only makes a farm more careful."""
    return zlib.crc32(site_id.encode())


def is_listed(site_id: str, limits: SafetyLimits) -> bool:
    """Whether these limits were checked with the farm taken to be cut off."""
    return site_tag(site_id) in np.frombuffer(limits.cut_off, "<u4", len(limits.cut_off) // 4)


def within_fallback(
    envelope: OperatingEnvelope,
    site: Site,
    week: Week,
    now: int,
    limits: SafetyLimits,
    net_kw: float,
    demand_rise: float,
) -> OperatingEnvelope:
    """The envelope of a farm that has missed a round. `net_kw` is its load in interval `now`.

    `demand_rise` is the fraction by which its demand has risen since `limits` were issued.
    """
    slots, age = slots_from(now), now + np.arange(DAY) - limits.issued
    slope = unpack(limits.fallback_slope)[slots] if limits.fallback_slope else 0.0
    allowance = (
        unpack(limits.fallback_allowance)[slots]
        - (demand_rise + settings.FALLBACK_GROWTH * age / DAY) * slope
    )
    expected_kw = np.append(net_kw, week.baseline_kw[1:])
    load_kw: Floats = np.minimum(expected_kw, week.demand_kw.mean(0)).clip(0)
    most_kw = np.where(
        (allowance > 0) & (age < limits.fallback_life), load_kw + allowance * site.battery.kwh, -np.inf
    )
    limit_kw = np.minimum(envelope.import_limit_kw, most_kw)
    return envelope._replace(import_limit_kw=limit_kw, planned_limit_kw=limit_kw)
