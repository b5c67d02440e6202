"""What no meter and no sum can see, each at its bound. The cap check and the live loop both reserve by this.

    an absent farm         the most of its declared peak with the design rise, its allowance and its floor
    eight or more          if it is less, their group's worst day with the design rise, and its allowances
    any one of those       its connection
    a farm never heard     its connection
    uninstalled sites      the operator's figure, or else their connections
    the guard              the most that one farm can hide from the live sum
    losses                 a part of the farms' summed draw, and of each of the above

A reserve stops charging, and never asks for discharge. journal/decisions/the-guard.md has how the guard is
sized.
"""

from collections.abc import Collection
from functools import lru_cache
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from lowmere.core.grid.arrays import Bools, Floats, unpack
from lowmere.core.grid.history import WEEK_DAYS
from lowmere.core.grid.site import DAY, INTERVALS_PER_HOUR, Branch, Feeder
from lowmere.core.limits.peaks import ALL_DAY, CONNECTION_SLACK
from lowmere.core.limits.scales import DAY_PARTS
from lowmere.core.limits.state import CheckState, load_state
from lowmere.core.limits.worst_days import SummedDays, WorstDays, highest_near_kw
from lowmere.core.secagg.keepers import MIN_SUM
from lowmere.core.secagg.ranges import GridConnection, Integers

# In kW of room, for each kW that a floor cuts off a farm's range. What is cut off can raise the sum, which
# stops charging, and can pass for an overload.
# Chosen: see journal/fixes/live-loop/a-change-of-ranges-showed-a-large-farm.md.
FLOOR_COST = 0.2
METERS_PAY_FROM = 0.1  # of the cap. Chosen: see journal/decisions/the-guard.md.


class FarmGroup(NamedTuple):
    """Farms whose summed worst day is known."""

    members: Bools
    bound_kw: Floats  # by slot: the most that they draw while absent, but for one at its connection


class FarmBounds(NamedTuple):
    """What is public of a feeder's installed farms. Arrays are by farm, in the roster's order."""

    site_ids: tuple[str, ...]
    import_kw: Floats  # its connection
    export_kw: Floats
    floor_kw: Floats  # the lowest draw that it can report to the live sum
    battery_kwh: Floats
    battery_kw: Floats
    is_unheard: Bools  # It has never declared its peaks, so the next four are its connection.
    usual_kw: Floats  # farm x slot: the most that its week's mean demand can be, within its connection
    highest_kw: Floats  # its declared peak, within its connection
    peak_kw: Floats  # the same with the design rise
    bound_kw: Floats  # farm x slot: the most that it draws while absent, with `beyond_kw`
    beyond_kw: Floats  # how far its declared peak is beyond its connection
    usual_beyond_kw: Floats  # farm x part of the day: how far its mean can be
    guard_kw: float
    losses: float
    uninstalled_kw: float
    lifted_kw: Floats  # the most that its floor adds to a live sum, with the export that it hides
    sun_hours: Integers  # farm x 2: the first hour in which it may export, and for how many
    is_disproved: Bools  # The last round caught it cheating in the secure sum.
    groups: tuple[FarmGroup, ...] = ()  # No farm is in two. Only the live loop uses them.
    days: SummedDays | None = None  # likewise; from the last hourly sum
    mean_load_kw: Floats | None = None  # likewise; by slot, the week's mean of their demand less solar

    @property
    def is_over_listing(self) -> Bools:
        """The farms that are named for declaring clearly more than their connections."""
        return self.beyond_kw > CONNECTION_SLACK * self.import_kw - self.import_kw

    def may_export(self, slot: int) -> Bools:
        """The farms that have not declared this time of day to be in their night."""
        first, count = self.sun_hours.T
        may_export: Bools = (slot // INTERVALS_PER_HOUR - first) % 24 < count
        return may_export

    def charging_kw(self, farms: Bools, allowance: Floats) -> Floats:
        """By slot, the most that these farms charge under an allowance."""
        each_kw = np.minimum(self.battery_kwh[farms, None] * allowance.clip(0), self.battery_kw[farms, None])
        total_kw: Floats = each_kw.sum(0)
        return total_kw


def summed_under(feeder: Feeder, branch_id: str) -> Bools:
    """By installed farm, whether it is in a section that is wholly under this branch, or under the head."""
    return np.isin(feeder.sections, feeder.tree.sections_below(branch_id))


def farm_bounds(feeder: Feeder, state: CheckState, branch: Branch | None = None) -> FarmBounds:
    """The table for this roster or one of its branches, from what the farms have declared and may hold."""
    floor_kw = floors_kw(feeder, state.sunless)
    if branch:
        floor_kw = floor_kw[summed_under(feeder, branch.branch_id)]
        feeder = feeder.summed_on(branch)
    (ids, listed), (import_kw, export_kw) = _batteries(feeder), _connections_kw(feeder)
    rise = 1 + feeder.safety * feeder.design_rise
    held = np.reshape([state.batteries.get(site_id, (0.0, 0.0)) for site_id in ids], (-1, 2))
    battery_kwh, battery_kw = np.maximum(listed, held, dtype=float).T

    is_unheard = np.array([site_id not in state.peaks for site_id in ids], bool)
    highest_kw = np.array([state.highest_kw.get(i, kw) for i, kw in zip(ids, import_kw, strict=True)])
    usual_kw = np.repeat(import_kw[:, None], DAY_PARTS, 1)
    usual_kw[~is_unheard] = unpack(b"".join(state.peaks.get(i, b"") for i in ids)).reshape(-1, DAY_PARTS)
    highest_kw = np.maximum(highest_kw, usual_kw.max(1))
    is_believed = ~np.isin(ids, feeder.overruled)
    beyond_kw = is_believed * (highest_kw - import_kw).clip(0)
    # Usual peaks end at midnight. Today may have added a reading at the declared peak, which the sum clips.
    today_kw = usual_kw + highest_kw[:, None] / WEEK_DAYS
    usual_beyond_kw = (today_kw - import_kw[:, None]).clip(0, beyond_kw[:, None])
    usual_kw = np.minimum(usual_kw, import_kw[:, None]).repeat(DAY // DAY_PARTS, 1)

    peak_kw = np.minimum(rise * highest_kw, import_kw)
    # The fallback allowance is on top of its usual demand at most. It may not know of a lower connection.
    charging_kw = np.minimum(battery_kwh[:, None] * state.held_allowance().clip(0), battery_kw[:, None])
    in_fallback_kw = np.minimum(rise * usual_kw, import_kw[:, None]) + charging_kw * ~is_unheard[:, None]
    # Its peaks may be false too, and must hide no more than the guard.
    bound_kw = np.maximum(in_fallback_kw, np.maximum(peak_kw, floor_kw)[:, None])
    is_declared = feeder.guard == "declared"
    return FarmBounds(
        ids,
        import_kw,
        export_kw,
        floor_kw,
        battery_kwh,
        battery_kw,
        is_unheard,
        usual_kw,
        np.minimum(highest_kw, import_kw),
        peak_kw,
        bound_kw + beyond_kw[:, None],
        beyond_kw,
        usual_beyond_kw,
        float(bound_kw[~is_unheard].max(initial=0))
        if is_declared
        else float((import_kw - floor_kw).max(initial=0)),
        feeder.losses,
        feeder.uninstalled_kw,
        (floor_kw + _connections_kw(feeder, state.sunless)[1]).clip(0),
        np.array([state.sun_hours.get(site_id, ALL_DAY) for site_id in ids], np.int64).reshape(-1, 2),
        np.isin(ids, state.disproved),
    )


def guard_for(feeder: Feeder, sunless: Collection[str] = (), depth: int = 1) -> float:
    """The guard G, in kW. A farm's reports start at its connection less G, so none can hide more than G.

    A lower G frees room kW for kW, but a farm that draws less than its floor takes the difference. G makes
    their sum least, if at the cap each farm draws anything up to twice its part of it, by connection.
    Exports that a floor would hide cost too, so G is wide enough for those of all but a few farms.
    On a branch at some `depth`, what floors take is taken from each branch above it too.
    """
    import_kw, export_kw = _connections_kw(feeder, sunless)
    if not import_kw.any():
        return 0.0
    if feeder.export_cap_kw is not None:  # All that floors may hide would come off the export cap.
        return float((import_kw + export_kw).max())
    most_kw = (import_kw * min(2 * feeder.cap_kw / import_kw.sum(), 1.0)).clip(1.0)
    guards_kw = np.ceil(np.linspace((import_kw + export_kw).max(), 0, 101))
    floor_kw = (import_kw - guards_kw[:, None]).clip(0)
    cut_off_kw = (import_kw + export_kw - guards_kw[:, None]).clip(0)
    under_kw = np.where(floor_kw < most_kw, floor_kw**2 / (2 * most_kw), floor_kw - most_kw / 2)
    return float(
        guards_kw[(guards_kw + depth * (under_kw + FLOOR_COST * cut_off_kw).sum(1)).round().argmin()]
    )


def floors_kw(feeder: Feeder, sunless: Collection[str] = ()) -> Floats:
    """By installed farm, the lowest draw that it can report. A `sunless` farm can report no export."""
    return _floors_kw(feeder, tuple(sunless)).copy()


@lru_cache(64)
def _floors_kw(feeder: Feeder, sunless: tuple[str, ...]) -> Floats:
    if feeder.guard == "declared" or feeder.export_cap_kw is not None:
        return -_connections_kw(feeder)[1, :]
    import_kw, export_kw = _connections_kw(feeder, sunless)
    guard_kw = np.full(len(import_kw), guard_for(feeder, sunless))  # the lowest of any sum that it is in
    for branch in feeder.summed_branches:
        own_kw = guard_for(feeder.summed_on(branch), sunless, len(feeder.tree.path(branch.branch_id)))
        np.minimum(guard_kw, own_kw, out=guard_kw, where=summed_under(feeder, branch.branch_id))
    floor_kw: Floats = np.maximum(-export_kw, import_kw - guard_kw)
    return floor_kw


@lru_cache(64)  # A round asks for these many times, and a roster seldom changes.
def _listed_kw(feeder: Feeder) -> Floats:
    connections = [GridConnection.of(site).on_feeder(feeder.cap_kw) for site in feeder.installed_sites]
    return np.array(connections, float).reshape(-1, 2).T


@lru_cache(64)
def _batteries(feeder: Feeder) -> tuple[tuple[str, ...], Floats]:
    """The installed farms, and each one's kWh and kW."""
    sites = feeder.installed_sites
    listed = np.reshape([(site.battery.kwh, site.battery.kw) for site in sites], (-1, 2))
    return tuple(site.site_id for site in sites), listed


def _connections_kw(feeder: Feeder, sunless: Collection[str] = ()) -> Floats:
    both_kw, idle = _listed_kw(feeder).copy(order="K"), set(sunless)
    if feeder.export_cap_kw is None:  # A cap on export must see the first sun at once.
        both_kw[1] *= [site.site_id not in idle for site in feeder.installed_sites]
    return both_kw


class Reserve(NamedTuple):
    """What the live loop adds to a sum of draws, in kW. Two meters see everything, and need none of it."""

    absent_kw: float = 0.0
    one_absent_kw: float = 0.0
    unheard_kw: float = 0.0
    uninstalled_kw: float = 0.0
    guard_kw: float = 0.0

    @property
    def total_kw(self) -> float:
        """All the parts."""
        return sum(self)


RESERVE_WORDS = {
    "absent_kw": "Absent farms, at their declared peaks",
    "one_absent_kw": "One of them at its connection",
    "unheard_kw": "Farms never heard, at their connections",
    "uninstalled_kw": "Sites not installed",
    "guard_kw": "Guard against one false draw",
}


def reserve(bounds: FarmBounds, absent: Bools, slot: int) -> Reserve:
    """The reserve in a slot, for a live sum that lacks the `absent` farms."""
    bound_kw, heard = bounds.bound_kw[:, slot], absent & ~bounds.is_unheard
    # Under a declared guard, a farm that has declared nothing can still hide all of its range.
    undeclared_kw = (bounds.import_kw - bounds.floor_kw.clip(0))[bounds.is_unheard & ~absent].max(initial=0)
    absent_kw, one_kw = bound_kw[heard].sum(), (bounds.import_kw - bound_kw)[heard].max(initial=0)
    for group in bounds.groups:
        if (farms := heard & group.members).sum() >= MIN_SUM:
            grouped_kw = absent_kw - bound_kw[farms].sum() + group.bound_kw[slot]
            largest_kw = max(one_kw, bounds.import_kw[farms].max())
            absent_kw, one_kw = min((absent_kw, one_kw), (grouped_kw, largest_kw), key=sum)
    return Reserve(
        float(absent_kw),
        float(one_kw),
        float(bound_kw[absent & bounds.is_unheard].sum()),
        bounds.uninstalled_kw,
        max(bounds.guard_kw, float(undeclared_kw)),
    )


class LiveLimits(NamedTuple):
    """What a round leaves for the live loop."""

    bounds: FarmBounds
    sold_kw: Floats  # by slot, the room that was for sale
    allowance_kw: Floats  # by slot, the most that all farms charge with no signal


def live_limits(feeder: Feeder, state: bytes, branch: Branch | None = None) -> LiveLimits:
    """From the roster and the stored state alone, so that a new owner gets the same."""
    known = load_state(state)
    sold = known.branches_sold_kw.get(branch.branch_id) if branch else known.sold_kw
    bounds, sold_kw = farm_bounds(feeder, known, branch), unpack(sold) if sold else np.zeros(DAY)
    everyone, allowance = np.ones(len(bounds.site_ids), bool), known.held_allowance()
    worst_days = known.worst_days.get(branch.branch_id if branch else "", WorstDays())
    groups = tuple(_group(feeder, bounds, allowance, *each) for each in worst_days.groups(bounds.site_ids))
    shift = round(feeder.design_shift_h * INTERVALS_PER_HOUR)
    bounds = bounds._replace(days=worst_days.days(bounds.site_ids, bounds.highest_kw, shift))
    if last := known.last_sums.get(branch.branch_id if branch else ""):
        bounds = bounds._replace(mean_load_kw=unpack(last.load_kw))
    return LiveLimits(bounds._replace(groups=groups), sold_kw, bounds.charging_kw(everyone, allowance))


def _group(
    feeder: Feeder, bounds: FarmBounds, allowance: Floats, members: Bools, worst_kw: Floats
) -> FarmGroup:
    """One member may have understated its days, and the guard covers only what it draws above its floor."""
    load_kw = highest_near_kw(worst_kw, round(feeder.design_shift_h * INTERVALS_PER_HOUR))
    beside_kw = bounds.beyond_kw[members].sum() + bounds.floor_kw[members].max(initial=0)
    rise = 1 + feeder.safety * feeder.design_rise
    return FarmGroup(members, rise * load_kw + bounds.charging_kw(members, allowance) + beside_kw)


class RoomTaken(NamedTuple):
    """The room that reserves take on a feeder with fewer than two meters, in kW."""

    guard_kw: float
    floors_kw: float  # at most: less by whatever those farms draw
    losses_kw: float  # at the cap
    uninstalled_kw: float
    one_absent_kw: float  # at most, and only while that farm is absent; so it is not in the total
    cap_kw: float

    @property
    def total_kw(self) -> float:
        """The most that is taken while every farm reports."""
        return self.guard_kw + self.floors_kw + self.losses_kw + self.uninstalled_kw

    @property
    def meters_would_pay(self) -> bool:
        """Whether two meters, which need none of these reserves, would clearly raise the saving."""
        return self.total_kw > METERS_PAY_FROM * self.cap_kw


def room_taken(feeder: Feeder, state: bytes = b"", unheard_have_sun: bool = True) -> RoomTaken:
    """What this roster pays for having no meters, given what its farms have declared in the `state`.

    The live loop takes a farm that has declared nothing to have solar, which widens the guard.
    """
    known = load_state(state)
    if not unheard_have_sun:
        unheard = (site.site_id for site in feeder.installed_sites if site.site_id not in known.peaks)
        known = replace(known, sunless=(*known.sunless, *unheard))
    bounds = farm_bounds(feeder, known)
    return RoomTaken(
        reserve(bounds, np.zeros(len(bounds.site_ids), bool), 0).guard_kw,
        float(bounds.floor_kw.clip(0).sum()),
        feeder.cap_kw * feeder.losses / (1 + feeder.losses),
        bounds.uninstalled_kw,
        float(bounds.import_kw.max(initial=0)),
        feeder.cap_kw,
    )
