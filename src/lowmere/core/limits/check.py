"""The cap check of one round (P3): from farms' declarations and their sum to the limits and the evidence.

The check finds two limits that fit under the cap. A farm may use the fallback allowance with no signal, so
that must fit the week's worst day. Awards are released only by the live loop, so they must fit its mean day.

The feeder and each summed branch are checked by the same code, each on the total of the sections below it.
`constraint.py` has the arithmetic, and docs/concepts/cap-check.md explains it. Arrays are by slot.
"""

import math
from collections.abc import Mapping, Sequence
from itertools import compress
from typing import NamedTuple

import msgspec
import numpy as np
from msgspec.structs import asdict, replace

from lowmere.alarms import Alarm
from lowmere.core.grid.arrays import Bools, Floats, pack, pack_slots, slots_from, unpack
from lowmere.core.grid.site import DAY, MAX_AMOUNT, Feeder
from lowmere.core.grid.tariff import RoundInputs, caps_kw
from lowmere.core.limits import alarms
from lowmere.core.limits.alarms import on_branch
from lowmere.core.limits.bids import NO_SALE, absorbs_for, at_step, with_price
from lowmere.core.limits.branch_parts import once_heard
from lowmere.core.limits.constraint import ConstraintCheck, design_shift, import_cap
from lowmere.core.limits.discharge import required_discharge, standing_sum
from lowmere.core.limits.envelope import (
    ROUNDING,
    CapLimits,
    SafetyLimits,
    fallback_life,
    share_scale,
    site_tags,
    within,
)
from lowmere.core.limits.export import (
    branch_export_alarms,
    export_alarms,
    export_binds,
    export_room,
    with_export_shares,
    with_issued_shares,
)
from lowmere.core.limits.gaps import NO_GAPS, Gaps
from lowmere.core.limits.inequality import Terms
from lowmere.core.limits.load_shape import LoadShape, Shaping, next_shape
from lowmere.core.limits.reserve import FarmBounds, farm_bounds
from lowmere.core.limits.scales import BID_SPAN
from lowmere.core.limits.sections import Sections
from lowmere.core.limits.state import CheckState, LastSum
from lowmere.core.limits.summed import LAYOUT, Summed
from lowmere.core.limits.unsummed import Lacking, Unsummed, unsummed_load
from lowmere.core.limits.usable_sums import UsableSums, usable_sums
from lowmere.core.limits.worst_days import NewSum, WorstDays, after_sum
from lowmere.core.secagg.noise import NOISE_MEAN

# Of the cap. After lost outcomes, farms may hold allowances for this much where no firm cap is stated now.
LOST_FIRM_CAP = 0.5
PASSED = "passed the check on last week's load"


class CapResult(msgspec.Struct, frozen=True):
    """The evidence for a feeder's or a branch's limits. Arrays are packed, in kW by slot."""

    reason: str
    checked_peak_kw: float  # the inequality's left side, in the slot with the least to spare
    cap_kw: float  # in that slot
    summed_kw: bytes  # under the fallback allowance; empty without a usable sum
    reserve_kw: bytes  # all the other terms
    alarms: tuple[Alarm, ...]
    award_summed_kw: bytes = b""  # the same two under the awards
    award_reserve_kw: bytes = b""
    over_listing: tuple[str, ...] = ()  # farms that declare more load than their listed connections
    terms: dict[str, bytes] = {}  # `Terms.stored`, under the fallback allowance
    award_terms: dict[str, bytes] = {}
    safety: float = 1.0  # the feeder's, by which the design rise was multiplied
    allowance: bytes = b""  # the fallback allowance
    tightest_slot: int = 0  # that `checked_peak_kw` is in
    idle_terms: dict[str, bytes] = {}  # the fallback's with no charging, which say why a slot is closed


class CheckResult(CapResult, frozen=True):
    """The evidence for an outcome."""

    branches: dict[str, CapResult] = {}  # each branch's own. Their alarms are among the feeder's.


class CheckDecision(NamedTuple):
    """What a round's check allows. The limits hold whether or not a version may be published."""

    passes: bool
    limit: SafetyLimits
    state: CheckState
    result: CheckResult


class _Part(NamedTuple):
    """The whole feeder or one of its branches, as a round sees it."""

    feeder: Feeder
    outlook: RoundInputs
    farms: FarmBounds
    inside: Bools  # the farms that are in its sum
    read: Summed  # that sum
    summed: Summed  # the same, with the demand that its readings may not show
    unsummed: Unsummed
    check: ConstraintCheck
    last_sum: LastSum | None  # before this round
    totals: int  # how many sections are in its sum. Each has its own noise.
    parent: int  # the place of the part above it, which comes earlier
    shape: LoadShape | None  # after this round
    shaping: Shaping


class _Sale(NamedTuple):
    """The step at which a part's bids cleared, and its terms."""

    step: Floats
    terms: Terms


def check_round(
    feeder: Feeder,
    state: CheckState,
    outlook: RoundInputs,
    checked: Sequence[str],
    summed_kw: Floats | None,
    noise_kw: float,
    gaps: Mapping[str, Gaps] | None = None,
) -> CheckDecision:
    """The check, given the `checked` farms' `gaps` and their sums by section, or None if there are none."""
    has_grown, state = state.lacks_batteries_of(feeder), state.listing(feeder, set(checked))
    state, farms = once_heard(state, feeder, outlook, set(checked)), farm_bounds(feeder, state)
    inside, gaps = np.isin(farms.site_ids, checked), gaps or {}
    sums = usable_sums(feeder, farms, inside, outlook, summed_kw, noise_kw, gaps)
    doubt = sums.doubt
    inside &= summed_kw is not None and not doubt

    sections = Sections(feeder, state, farms, inside, outlook.now)
    parts = _parts(feeder, state, outlook, farms, inside, sums, gaps, sections)
    fallbacks = [parts[0].check.fallback(has_grown)]
    allowance = fallbacks[0][0]
    for part in parts[1:]:
        fallbacks.append(part.check.fallback(has_grown, at_most=fallbacks[part.parent][0]))
    allowances = [own for own, _, _ in fallbacks]
    sales = _sales(parts, allowances) if inside.any() else [None] * len(parts)
    ids = list(feeder.tree.summed)
    usual_prices = state.usual_price, *(state.branches_usual_price.get(each, b"") for each in ids)
    whole, *others = (
        _settled(part, allowed, slope, terms, sale, usual_price, noise_kw, doubt)
        for part, allowed, (_, slope, terms), sale, usual_price in zip(
            parts, allowances, fallbacks, sales, usual_prices, strict=True
        )
    )
    branches = dict(zip(ids, others, strict=True))
    results = {each: own.result for each, own in branches.items()}
    limits = [whole.limit]
    for part, own in zip(parts[1:], others, strict=True):  # A farm may know of no branch but its own.
        limits.append(within(own.limit, limits[part.parent]) if part.parent else own.limit)
    limit = SafetyLimits(**asdict(whole.limit), branches=tuple(zip(ids, limits[1:], strict=True)))
    if inside.any():
        limit = replace(
            limit, left_out=site_tags(compress(farms.site_ids, ~inside & (farms.battery_kwh > 0)))
        )
        if feeder.has_two_meters:  # Otherwise the live loop's reserves bind before the awards do.
            excess_kw = parts[0].summed.latest_excess_kw(outlook.now)
            limit = replace(limit, absorbs=absorbs_for(excess_kw, feeder.cap_kw, noise_kw))
        if feeder.export_cap_kw is not None:
            load_kw = parts[0].shaping.expected_kw(parts[0].summed.load_kw)
            limit = replace(limit, export_room=pack(export_room(feeder, farms, load_kw)))
    needed_kw = {
        # The export cap yields to load that was measured or stated, and not to connections.
        each: part.check.needed_solar_kw(part.read, feeder.uninstalled_peak_kw is not None)
        for each, part in zip(["", *ids], parts, strict=True)
        if part.inside.any()
    }
    state, short = with_export_shares(state, feeder, farms, inside, needed_kw), tuple[Alarm, ...]()
    if feeder.export_cap_kw is not None:
        limit, short = with_issued_shares(limit, feeder, state), export_alarms(feeder, state, outlook)
    loads_kw = np.array([LAYOUT.unpack(kw)["load_kw"] for kw in sums.read_kw])
    state = replace(
        state.issuing(outlook.now, allowance),
        last_sums={each: own.last_sum for each, own in ({"": whole} | branches).items()},
        section_sums=sections.sums(loads_kw, parts[0].unsummed.each_kw),
        worst_days={
            each: _worst_days(part, each, state, noise_kw)
            for each, part in zip(["", *ids], parts, strict=True)
        },
        load_shapes={each: part.shape for each, part in zip(["", *ids], parts, strict=True) if part.shape},
        sold_kw=whole.sold_kw,
        usual_price=limit.usual_price,
        branches_sold_kw={each: own.sold_kw for each, own in branches.items()},
        branches_usual_price={each: own.limit.usual_price for each, own in branches.items()},
    )
    passes = parts[0].unsummed.has_readings and all(
        each.checked_peak_kw <= each.cap_kw for each in (whole.result, *results.values())
    )
    result = CheckResult(**asdict(whole.result))
    holders = {name: heard.holders for name, heard in state.heard_exports.items()}
    if not passes and result.reason.startswith(PASSED):
        result = replace(result, reason=f"a branch does not fit, though the feeder {result.reason}")
    result = replace(
        result,
        reason="; ".join(
            [result.reason, *binding_branches(limit, results).values(), *export_binds(feeder, limit, outlook)]
        ),
        alarms=result.alarms
        + tuple(
            on_branch(each, alarm) for each, own in results.items() for alarm in own.alarms if alarm != doubt
        )
        + alarms.beyond_connections(farms)
        + sums.notices
        + short
        + branch_export_alarms(feeder, state, outlook, holders),
        over_listing=tuple(farms.site_ids[i] for i in np.flatnonzero(farms.is_over_listing)),
        branches={each: replace(own, alarms=()) for each, own in results.items()},
    )
    return CheckDecision(passes, limit, state, result)


def _parts(
    feeder: Feeder,
    state: CheckState,
    outlook: RoundInputs,
    farms: FarmBounds,
    inside: Bools,
    sums: UsableSums,
    gaps: Mapping[str, Gaps],
    sections: Sections,
) -> list[_Part]:
    """The whole feeder, and then each branch."""
    held, lacking = state.held_allowance(), Lacking.of(farms.site_ids, inside, gaps, state, outlook.now)

    def part(
        own: Feeder, caps: RoundInputs, bounds: FarmBounds, meters: int, name: str, parent: int
    ) -> _Part:
        numbers = feeder.tree.sections_below(name)
        members, last_sum = np.isin(sections.numbers, numbers), state.last_sums.get(name)
        read, is_in = Summed(**LAYOUT.unpack(sums.read_kw[numbers].sum(0))), inside[members]
        summed = read.with_unmeasured(sums.unmeasured_kw[numbers].sum(0))
        limit, overstated_kw = import_cap(own, caps, meters), sections.overstated_kw(members, bounds)
        unsummed = unsummed_load(bounds, lacking.among(members), summed, last_sum, limit.cap_kw)
        if not inside.any():  # No version can be published, and the live loop keeps room for that one farm.
            unsummed = unsummed._replace(heard_kw=unsummed.declared_kw)
        in_sum = {each: gaps.get(each, NO_GAPS) for each in compress(bounds.site_ids, is_in)}
        new = LoadShape.of(outlook.now, in_sum, summed.load_kw, summed.worst_day_kw(design_shift(own)))
        shape, shaping = next_shape(state.load_shapes.get(name), new if unsummed.has_readings else None)
        of_sum = shaping if in_sum else Shaping()  # Declared peaks have no detail to hide.
        check = ConstraintCheck(limit, own, bounds, is_in, summed, held, unsummed, overstated_kw, of_sum)
        totals = len(set(sections.numbers[members & inside]))
        return _Part(
            own, caps, bounds, is_in, read, summed, unsummed, check, last_sum, totals, parent, shape, shaping
        )

    parts, names = (
        [part(feeder, outlook, farms, feeder.metered * feeder.meters, "", 0)],
        ["", *feeder.tree.summed],
    )
    for branch in feeder.summed_branches:
        caps, bounds = outlook.on_branch(branch.branch_id, branch.cap_kw), farm_bounds(feeder, state, branch)
        place = branch.branch_id, names.index(branch.parent_id)
        parts.append(part(feeder.summed_on(branch), caps, bounds, branch.meters, *place))
    return parts


def _worst_days(part: _Part, name: str, state: CheckState, noise_kw: float) -> WorstDays:
    """What the sums have shown of a part's groups of farms, with this round's if it has one."""
    known = state.worst_days.get(name, WorstDays()).as_of(part.outlook.now, set(state.older_peaks))
    if not (part.inside.any() and part.unsummed.has_readings):
        return known
    farms, days_kw = part.farms, (part.read.days_kw, part.summed.days_kw)
    noise_kw *= math.sqrt(part.totals)
    by_farm_kw = farms.highest_kw, farms.import_kw
    return after_sum(
        known, NewSum(part.outlook.now, farms.site_ids, part.inside, *days_kw, noise_kw, *by_farm_kw)
    )


def _sales(parts: Sequence[_Part], allowances: Sequence[Floats]) -> Sequence[_Sale | None]:
    """Each part's sale. A branch pays at least its own price, so its parent sells what that leaves to others.

    Between two steps of its parent's, a branch's step is the same mix of its own at each. So its draw is the
    same mix of the two that its parent was checked for.
    """
    now, ladder, paid = parts[0].outlook.now, np.arange(NO_SALE + 1), {}
    bids_kw = [part.summed.bid_kw.copy() for part in parts]  # with the branches inside it at their prices
    for place, part in reversed(list(enumerate(parts))[1:]):
        paid[place] = np.maximum(ladder[:, None], part.check.sale(allowances[place], now, bids_kw[place])[0])
        rows_kw = np.vstack([bids_kw[place], part.summed.load_kw[slots_from(now)[:BID_SPAN]]])
        paid_kw = np.array([at_step(rows_kw, step) for step in paid[place][:NO_SALE]])
        bids_kw[part.parent] += paid_kw - part.summed.bid_kw
    sales: list[_Sale] = []
    for place, part in enumerate(parts):
        step = at_step(paid[place], sales[part.parent].step) if place else None
        sales.append(_Sale(*part.check.sale(allowances[place], now, bids_kw[place], step)))
    return sales


class _Settled(NamedTuple):
    """One part's limits, its evidence, by slot its packed room for sale, and the sum that now stands."""

    limit: CapLimits
    result: CapResult
    sold_kw: bytes
    last_sum: LastSum


def _settled(
    part: _Part,
    allowance: Floats,
    slope: Floats,
    terms: Terms,
    sale: _Sale | None,
    usual_price: bytes,
    noise_kw: float,
    doubt: Alarm | None,
) -> _Settled:
    feeder, outlook, farms, inside, _, summed, unsummed, check, last_sum, totals, _, _, shaping = part
    now, cap_kw = outlook.now, caps_kw(outlook)
    headroom, award_terms = check.headroom(allowance)
    # No reserve asks for discharge.
    load_kw = summed.load_kw - totals * NOISE_MEAN * noise_kw
    read_kw = load_kw if unsummed.has_readings else None
    last_sum = standing_sum(last_sum, outlook, read_kw, unsummed, len(inside))
    overload_kw = shaping.overload_kw(unpack(last_sum.load_kw), cap_kw)
    limit = CapLimits(
        issued=now,
        nominal_cap_kw=float(outlook.nominal_cap_kw),
        firm_cap_kw=float(feeder.lowest_cap_kw),
        share_scale=pack(share_scale(outlook)),
        fallback_allowance=pack(allowance),
        fallback_slope=pack(slope.clip(max=MAX_AMOUNT)),
        fallback_life=fallback_life(now, outlook, feeder.lowest_cap_kw),
        headroom=pack(check.shown_headroom(allowance)),
        cleared=pack(sale.step) if sale else b"",
        ceiling_kw=farms.guard_kw if feeder.guard == "declared" and not feeder.has_two_meters else None,
        usual_price=with_price(usual_price, sale.step, now) if sale else usual_price,
        required_discharge=pack(required_discharge(overload_kw, cap_kw)),
        unchecked=pack_slots(cap_kw < unpack(last_sum.checked_cap_kw) * (1 - ROUNDING)),
    )
    result = _result(terms, sale.terms if sale else award_terms, cap_kw)
    if inside.any():
        raised = alarms.overloads(load_kw, check.load_alone, cap_kw, math.sqrt(totals) * noise_kw)
        raised += alarms.withheld_overload(farms, unsummed.each_kw, inside, check.load_alone, cap_kw)
        raised += alarms.overstated_peaks(summed, farms, inside)
        if not unsummed.has_readings:
            result = replace(result, reason="no farm in the sum has a reading of the last week")
    else:
        raised = ((doubt,) if doubt else ()) + alarms.without_a_sum(check.load_alone, outlook)
        result = replace(result, reason=doubt.text if doubt else "no secure sum", summed_kw=b"")
    result = replace(result, alarms=raised, safety=feeder.safety, allowance=limit.fallback_allowance)
    result = replace(result, idle_terms={} if allowance.min() > 0 else check.idle_terms().stored())
    return _Settled(limit, result, pack(headroom * farms.battery_kwh.sum()), last_sum)


def binding_branches(limit: SafetyLimits, results: Mapping[str, CapResult]) -> dict[str, str]:
    """The branches that fail, or that sold less than the feeder, each with its part of a round's reason."""
    words = {}
    for branch_id, own in limit.branches:
        result = results[branch_id]
        if limit.cleared and (result.checked_peak_kw > result.cap_kw or not result.summed_kw):
            words[branch_id] = f"branch {branch_id}: {result.reason}"
        elif limit.cleared and _sells_less(own, limit):
            words[branch_id] = f"branch {branch_id} binds, at {result.cap_kw:.0f} kW"
    return words


def _sells_less(branch: CapLimits, feeder: SafetyLimits) -> bool:
    """Whether a branch cleared at a higher step, or has less headroom at a step whose ceilings go by that."""
    step, slots = unpack(branch.cleared), slots_from(feeder.issued)[:BID_SPAN]
    has_less = (unpack(branch.headroom) < unpack(feeder.headroom))[slots]
    return bool(((step > unpack(feeder.cleared)) | (has_less & (step > 0))).any())


def after_gap(feeder: Feeder, state: CheckState, now: int) -> CheckState:
    """The state once the store has lost outcomes: absent farms may then hold any allowance or share."""
    kwh = sum(site.battery.kwh for site in feeder.installed_sites)
    firm_kw = LOST_FIRM_CAP * feeder.cap_kw if feeder.firm_cap_kw is None else feeder.lowest_cap_kw
    return replace(state, export_shares={}).issuing(now, np.full(DAY, firm_kw / max(kwh, 1.0)))


def _result(fallback: Terms, awards: Terms, cap_kw: Floats) -> CapResult:
    total_kw = np.maximum(fallback.total_kw, awards.total_kw)
    slot = int((total_kw - cap_kw).argmax())
    peak_kw, slot_cap_kw = float(total_kw[slot]), float(cap_kw[slot])
    # Never "under the cap": this is a forecast, and only a measurement can say that.
    side = PASSED if peak_kw <= slot_cap_kw else "forecast over the cap"
    return CapResult(
        reason=f"{side}: {peak_kw:.0f} of {slot_cap_kw:.0f} kW at {alarms.slot_in_words(slot)}",
        checked_peak_kw=peak_kw,
        cap_kw=slot_cap_kw,
        summed_kw=pack(fallback.summed_kw),
        reserve_kw=pack(fallback.total_kw - fallback.summed_kw),
        alarms=(),
        award_summed_kw=pack(awards.summed_kw),
        award_reserve_kw=pack(awards.total_kw - awards.summed_kw),
        terms=fallback.stored(),
        award_terms=awards.stored(),
        tightest_slot=slot,
    )
