"""What an outcome lets one farm draw: its operating envelope. A limit binds the battery, and not the load.

    with no grant   max(min(load, usual demand), 0) + (allowance - growth * slope) * battery kWh
    with a grant    load + what its bids were awarded, or load + headroom * battery kWh if there was no sum

The first is the fallback allowance, which holds for up to a week of silence (P4). A cut-off farm can't hear
of the weather, so it leaves room for the feeder's load to have grown as its own has, and with each day:

    growth = its last day's demand over that before the outcome, less 1, + FALLBACK_GROWTH * days
"""

import zlib
from collections.abc import Iterable
from functools import lru_cache
from typing import NamedTuple, TypeVar

import msgspec
import numpy as np
from msgspec.structs import asdict, replace

from lowmere.core.grid.arrays import Bools, Floats, pack, slots_from, unpack, unpack_slots
from lowmere.core.grid.history import Week
from lowmere.core.grid.site import DAY, Site
from lowmere.core.grid.tariff import RoundInputs, caps_kw
from lowmere.core.grid.tree import path_of
from lowmere.core.limits.bids import ABSORBS, NO_SALE, Bids
from lowmere.core.limits.scales import BID_SPAN, CLOSED, DISCHARGE_LIFE, FALLBACK_LIFE

# On measured homes in a real cold spell, batteries that are never full passed a firm cap in 4 intervals at
# 0.03 a day, and in none at 0.05. See journal/decisions/a-weeks-fallback.md.
FALLBACK_GROWTH = 0.05
PLANNED_SHARES = 1.2  # A plan counts on being awarded this many even shares of the headroom.
PLANNED_PRICE = 0.75  # With no learned price, it counts on this part of past sales' price.
ROUNDING = 1e-6  # of a cap: caps and their scales travel as 32-bit floats
ALL_CLOSED, ALL_ZERO = pack(np.full(DAY, CLOSED)), pack(np.zeros(DAY))


class CapLimits(msgspec.Struct, frozen=True):
    """What a feeder's or a branch's cap allows. Arrays are packed, by slot. The defaults allow nothing."""

    issued: int  # interval
    nominal_cap_kw: float
    firm_cap_kw: float  # the lowest cap that the fallback allowance was checked for
    share_scale: bytes  # below 1 under a temporary cap
    fallback_allowance: bytes = ALL_CLOSED  # A farm obeys the lower of this and its version's.
    fallback_slope: bytes = ALL_ZERO  # by how much that falls if the feeder's load doubles
    fallback_life: int = FALLBACK_LIFE  # intervals; fewer if a cut below the firm cap has been announced
    headroom: bytes = ALL_CLOSED  # the room for sale, in kW for each kWh of battery
    cleared: bytes = b""  # the price's step in each of BID_SPAN intervals from `issued`; empty with no sum
    left_out: bytes = b""  # the `site_tag` of each farm whose bids were not in the sum
    ceiling_kw: float | None = None  # under a declared guard, the draw above which no farm charges
    usual_price: bytes = b""  # of congestion, as a part of the mean import price; only for plans
    required_discharge: bytes = ALL_ZERO  # the part of its import that a battery takes on with no signal
    learned_price: bytes = b""  # If the rule learns one, plans count on it in place of `usual_price`.
    penalty: float = 1.0  # the part of that price that training puts on violation
    unchecked: bytes = b""  # the packed slots with a cut in the cap that no sum was checked against


class SafetyLimits(CapLimits, frozen=True):
    """What every outcome carries, even a refusal: the feeder's limits, and those of its other constraints."""

    branches: tuple[tuple[str, CapLimits], ...] = ()  # each summed branch's, with its id
    export_share: float | None = None  # of its export connection, with no lease; None with no export cap
    export_room: bytes = b""  # how many times its usual export a farm can expect to give; only for plans
    branch_export_shares: tuple[tuple[str, float], ...] = ()  # in place of `export_share`, by branch
    lower_export_shares: tuple[tuple[float, bytes], ...] = ()  # each with the `site_tags` of its farms
    absorbs: float = ABSORBS  # for the next round's `Bids`
    export_cap_kw: float | None = None  # the lowest that all shares fit, with the sites that can't curtail
    # For the feeder, under "", and by branch: the share that its import cap needs of its farms, by slot.
    needed_export_shares: tuple[tuple[str, bytes], ...] = ()
    # In place of that, where the export shares suffice: the part of each that is needed.
    needed_parts_of_shares: tuple[tuple[str, bytes], ...] = ()

    def closed(self) -> "SafetyLimits":
        """These limits with no charging. Any required discharge still holds."""
        return replace(self, fallback_allowance=ALL_CLOSED, headroom=ALL_CLOSED, cleared=b"")


Limits = TypeVar("Limits", bound=CapLimits)
NO_OUTCOME = SafetyLimits(0, 0.0, 0.0, pack(np.ones(DAY)))  # for a farm that holds none


class OperatingEnvelope(NamedTuple):
    """One farm's bounds in each of the DAY intervals from now. A limit is -inf where it may not charge."""

    allowance_kw: Floats  # the highest draw that charging may cause with no grant
    planned_limit_kw: Floats  # the same as a plan expects it, with the awards to come
    required_discharge: Floats  # the fraction of the farm's import that the battery must take on
    even_kw: Floats = np.zeros(DAY)  # the farm's even share of the room for sale


def envelope_for(
    site: Site,
    week: Week,
    now: int,
    claim_kwh: Floats,
    allowance: bytes,
    limits: SafetyLimits | None,
    load_kw: float | None = None,
    demand_rise: float | None = None,
    pace: float = 1.0,
) -> OperatingEnvelope:
    """The envelope under a version's `allowance` and the limits. `load_kw` is the farm's in interval `now`.

    Only a farm that has missed a round has a `demand_rise`: the fraction, since the limits were issued.
    `pace` scales the room that a plan counts on, and no bound.
    """
    if limits is None:
        return OperatingEnvelope(np.full(DAY, -np.inf), np.full(DAY, -np.inf), np.zeros(DAY))
    left, closed_kw, discharge, headroom = _for_every_farm(allowance, limits, now, demand_rise)
    expected_kw = week.baseline_kw if load_kw is None else np.append(load_kw, week.baseline_kw[1:])
    limit_kw = np.maximum(np.minimum(expected_kw, week.demand_kw.mean(0)), 0) + left * site.battery.kwh
    limit_kw, discharge = (
        np.minimum(np.where(left > 0, limit_kw, closed_kw), site.import_kw),
        discharge.copy(),
    )
    if demand_rise is not None:
        return OperatingEnvelope(limit_kw, limit_kw, discharge)
    even_kw = headroom * bounded_claim_kwh(site, claim_kwh)
    return OperatingEnvelope(limit_kw, planned_limit_kw(site, week, even_kw, pace), discharge, even_kw)


def planned_limit_kw(site: Site, week: Week, even_kw: Floats, pace: float) -> Floats:
    """The draw that a plan counts on, given the farm's even share of the room."""
    return np.minimum(np.maximum(week.baseline_kw + pace * PLANNED_SHARES * even_kw, 0), site.import_kw)


@lru_cache(maxsize=16)
def _for_every_farm(
    allowance: bytes, limits: SafetyLimits, now: int, demand_rise: float | None
) -> tuple[Floats, Floats, Floats, Floats]:
    """By interval: the allowance that is left, the limit where none is, the discharge and the headroom."""
    slots, age = slots_from(now), now - limits.issued + np.arange(DAY)
    allowed = np.minimum(unpack(allowance), unpack(limits.fallback_allowance))[slots]
    growth = (demand_rise or 0.0) + FALLBACK_GROWTH * age / DAY
    left = np.where(age < limits.fallback_life, allowed - growth * unpack(limits.fallback_slope)[slots], 0.0)
    # Storing its surplus was checked for the caps that were known, so it needs a farm that would hear of one.
    closed_kw = np.where((allowed >= 0) & (demand_rise is None), 0.0, -np.inf)
    discharge = unpack(limits.required_discharge)[slots]
    if demand_rise is not None:  # Once the limits' forecast is old, only the share says when to discharge.
        discharge = np.where(age < DISCHARGE_LIFE, discharge, 0.0)
    return left, closed_kw, discharge, np.maximum(unpack(limits.headroom)[slots], 0)


def expected_price(limits: CapLimits | None, now: int) -> Floats:
    """The congestion price that farms count on, by interval from `now`, as a part of the mean price."""
    if limits and limits.learned_price:
        return unpack(limits.learned_price)[slots_from(now)]
    if limits and limits.usual_price:
        return PLANNED_PRICE * unpack(limits.usual_price)[slots_from(now)]
    return np.zeros(DAY)


def has_bid(site: Site, limits: SafetyLimits, bids: Bids | None, now: int) -> bool:
    """Whether the sum of these limits held the farm's bids for interval `now`."""
    is_on_sale = limits.cleared and 0 <= now - limits.issued < BID_SPAN
    return bool(is_on_sale and bids and bids.first == limits.issued and not is_left_out(site.site_id, limits))


def award_kw(site: Site, limits: SafetyLimits, bids: Bids | None, now: int, load_kw: float) -> float | None:
    """The highest draw that a grant can release in interval `now`; None if the farm was awarded nothing."""
    if not 0 <= (age := now - limits.issued) < BID_SPAN:
        return None
    if limits.cleared:
        step = float(unpack(limits.cleared)[age])
        if not (bids and has_bid(site, limits, bids, now)) or step >= NO_SALE:
            return None
        room_kw = bids.award_kw(step, now, load_kw)
    elif (room_kw := float(unpack(limits.headroom)[now % DAY]) * site.battery.kwh) <= 0:
        return None
    return min(load_kw + room_kw, site.import_kw, np.inf if limits.ceiling_kw is None else limits.ceiling_kw)


def bounded_claim_kwh(site: Site, claim_kwh: Floats) -> Floats:
    """The kWh a day that a farm asks to shift, held between 0 and its battery's. NaN counts as 0."""
    return np.fmin(np.fmax(claim_kwh, 0.0), site.battery.kwh)


def site_tags(site_ids: Iterable[str]) -> bytes:
    """A list of farms, as limits carry it."""
    return np.array([site_tag(each) for each in site_ids], "<u4").tobytes()


def has_tag(tags: bytes, site_id: str) -> bool:
    """Whether a farm is among these `site_tags`."""
    return site_tag(site_id) in np.frombuffer(tags, "<u4", len(tags) // 4)


def site_tag(site_id: str) -> int:
    """32 bits that stand for a farm in `SafetyLimits`. A clash can only give a farm less."""
    return zlib.crc32(site_id.encode())


def is_left_out(site_id: str, limits: SafetyLimits) -> bool:
    """Whether the sale was checked without this farm's bids. It can't tell that from having sent them."""
    return has_tag(limits.left_out, site_id)


def share_scale(outlook: RoundInputs) -> Floats:
    """The part of its share that a farm keeps in each slot: below 1 under a temporary cap."""
    return caps_kw(outlook).clip(0) / outlook.nominal_cap_kw if outlook.nominal_cap_kw else np.zeros(DAY)


def fallback_life(issued: int, outlook: RoundInputs, firm_cap_kw: float) -> int:
    """The intervals from `issued` until the first cut below the firm cap that is beyond the outlook's day."""
    cuts = (max(start - issued, 0) for start, cap_kw in outlook.later_caps if cap_kw < firm_cap_kw)
    return min([FALLBACK_LIFE, *cuts])


def unchecked_cuts(limits: SafetyLimits, heard: RoundInputs) -> Bools:
    """By slot, whether the cap in `limits`, or one that a farm has heard of, is under what a sum checked."""
    is_lower = caps_kw(heard) < unpack(limits.share_scale) * limits.nominal_cap_kw * (1 - ROUNDING)
    return is_lower | unpack_slots(limits.unchecked)


def without_deep_cuts(limits: SafetyLimits, heard: RoundInputs) -> SafetyLimits:
    """The limits with no fallback allowance where a cap that was heard of is under what it was sized for."""
    is_deep = unchecked_cuts(limits, heard) & (caps_kw(heard) < limits.firm_cap_kw)
    return replace(
        limits,
        fallback_allowance=pack(np.where(is_deep, CLOSED, unpack(limits.fallback_allowance))),
        fallback_life=min(limits.fallback_life, fallback_life(limits.issued, heard, limits.firm_cap_kw)),
    )


def summed_path(limits: SafetyLimits, branch_id: str, heard: RoundInputs | None) -> tuple[str, ...]:
    """The branches whose limits bind a farm on this one, from the innermost.

    One with no sum is left out only if the farm has heard a limit on its charging that is as new as these.
    """
    if not heard:
        return path_of({}, branch_id)
    if branch_id not in dict(limits.branches) and heard.now >= limits.issued:
        above = (each.summed_id for each in heard.charge_limits or () if each.branch_id == branch_id)
        branch_id = next(above, branch_id)
    return path_of(dict(heard.parents or ()), branch_id)


@lru_cache(maxsize=64)
def binding_limits(
    limits: SafetyLimits, branch_id: str, *heard: RoundInputs, now: int = 0
) -> tuple[SafetyLimits, Bools]:
    """The tightest of the feeder's limits and those of the branches above a farm, and their `unchecked_cuts`.

    All are under the caps that it has `heard` of, as of interval `now`. A branch that the round did not check
    allows no charging, and one with no sum allows none from the grid without a grant.
    """
    (tightest, is_cut), checked = _under(limits, heard, now), dict(limits.branches)
    path = summed_path(limits, branch_id, heard[-1] if heard else None)
    for name in reversed(path):
        if not (own := checked.get(name)):
            caps = tuple(_on_branch(each, name, each.nominal_cap_kw) for each in heard)
            return _under(tightest, caps, now)[0].closed(), is_cut
        caps = tuple(_on_branch(each, name, own.nominal_cap_kw) for each in heard)
        own, is_branch_cut = _under(SafetyLimits(**asdict(own)), caps, now)
        tightest, is_cut = _on_both(tightest, own), is_cut | is_branch_cut
    if branch_id and branch_id not in path:
        tightest = replace(tightest, fallback_allowance=pack(unpack(tightest.fallback_allowance).clip(max=0)))
    return tightest, is_cut


def _on_both(above: SafetyLimits, own: CapLimits) -> SafetyLimits:
    return replace(
        within(above, own),
        cleared=own.cleared,  # It already allows for the price above it.
        usual_price=own.usual_price,
        learned_price=above.learned_price  # That is the feeder's, so the branch's sales may show a higher.
        and pack(np.maximum(unpack(above.learned_price), unpack(own.usual_price or ALL_ZERO))),
        share_scale=pack(np.minimum(unpack(above.share_scale), unpack(own.share_scale))),
    )


def within(limits: Limits, other: CapLimits) -> Limits:
    """The limits, allowing no more than the other's and requiring no less. Their cap and sale stay."""

    def of_both(name: str) -> Floats:
        return np.array([unpack(getattr(each, name)) for each in (limits, other)])

    ceilings_kw = [each.ceiling_kw for each in (limits, other) if each.ceiling_kw is not None]
    return replace(
        limits,
        fallback_allowance=pack(of_both("fallback_allowance").min(0)),
        fallback_slope=pack(of_both("fallback_slope").max(0)),
        fallback_life=min(limits.fallback_life, other.fallback_life),
        headroom=pack(of_both("headroom").min(0)),
        ceiling_kw=min(ceilings_kw, default=None),
        required_discharge=pack(of_both("required_discharge").max(0)),
    )


def _on_branch(heard: RoundInputs, branch_id: str, assumed_kw: float) -> RoundInputs:
    """A branch's caps. Its usual one is `assumed_kw` if that was not heard: a higher gives a lower share."""
    return heard.on_branch(branch_id, dict(heard.branches).get(branch_id, assumed_kw))


def _under(limits: SafetyLimits, heard: tuple[RoundInputs, ...], now: int) -> tuple[SafetyLimits, Bools]:
    is_cut, heard = unpack_slots(limits.unchecked), tuple(each.as_of(now) for each in heard)
    for caps in heard:
        limits, is_cut = without_deep_cuts(limits, caps), is_cut | unchecked_cuts(limits, caps)
    scale = np.min([unpack(limits.share_scale), *map(share_scale, heard)], axis=0)
    return replace(limits, share_scale=pack(scale)), is_cut
