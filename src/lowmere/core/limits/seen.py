"""The reserve's term `seen`: how far the checked farms' draw is known to go above its mean over the week.

Farms' loads can rise together, which no variance shows. So the sum holds the draw on each of the seven days,
and on a "today" that goes on as the last hour did. It holds them only for the coming BID_SPAN intervals,
since a farm with no newer outcome by their end is on its fallback. Later slots get what was seen of them a
day ago, for farms' plans. Arrays are in kW by slot, or candidate x slot.
"""

from collections.abc import Sequence

import numpy as np
from msgspec.structs import replace

from lowmere.core.grid.arrays import Floats, pack, slots_from, unpack
from lowmere.core.grid.history import WEEK_DAYS
from lowmere.core.grid.site import DAY, INTERVALS_PER_HOUR
from lowmere.core.limits.bids import NO_SALE
from lowmere.core.limits.fallback import site_tag
from lowmere.core.limits.fleet_bounds import Group, Roster
from lowmere.core.limits.reserve import highest_within
from lowmere.core.limits.scales import BID_SPAN
from lowmere.core.limits.search import POINTS
from lowmere.core.limits.state import CheckState, Cohort, Departure
from lowmere.core.limits.worst_case import CheckVector


def with_sum(state: CheckState, values: CheckVector, now: int, noise_kw: float) -> CheckState:
    """The state with what this sum shows of the last hour, and of the coming intervals' worst day."""
    (misses_kw, worst_days_kw), slots = _remembered_kw(state), slots_from(now)
    misses_kw[slots[-INTERVALS_PER_HOUR:]] = rise_kw = max(values.miss_kw(now) - noise_kw, 0.0)
    # The highest of noisy days is too high. The search's two near points have the same days, and other noise.
    days_kw = np.hstack([values.days_kw[-POINTS:][:2, :WEEK_DAYS].mean(0), values.later_days_kw])
    # Once a slot has passed, its oldest day is no longer in the mean, and may be the one with a weekly peak.
    mean_kw = np.minimum(days_kw.mean(0), days_kw[1:].mean(0))
    worst_days_kw[slots[: len(mean_kw)]] = days_kw.max(0) - mean_kw
    state = replace(state, misses_kw=pack(misses_kw), worst_days_kw=pack(worst_days_kw))
    return replace(state, rise_kw=rise_kw, highest_kw=pack(values.highest_kw), swing_kw=pack(values.swing_kw))


def with_summed(state: CheckState, roster: Roster, checked: Sequence[str]) -> CheckState:
    """The state once a sum has held the `checked` farms."""
    summed = roster.outside(_never_summed(state, roster).difference(checked))
    return replace(state, ever_summed=_packed_tags(summed))


def with_departures(
    before: CheckState, after: CheckState, roster: Roster, checked: Sequence[str]
) -> CheckState:
    """The state `after` a sum, with what that has lost with the farms whose readings it lacks.

    That is settled in the round in which they leave, so no later change at the other farms can hide it.
    Farms that join the sum in that round, for the first time or again, hide as much as they add. But no
    farm's highest is under its mean, so those that left had at most the whole sum's swing above their peaks.
    """
    away, unknown = roster.outside(checked) | set(after.without_readings), _never_summed(before, roster)
    hidden_kw = np.full(DAY, roster.import_kw_of(unknown.intersection(checked)))  # Peaks don't bound spikes.
    found = []
    for each in before.departures:
        site_ids, back = away.intersection(each.site_ids), set(each.site_ids) - away
        had_kw = unpack(each.highest_kw)  # Either part of the group may have all of it.
        found.append(_departure(roster, site_ids, had_kw, each.rise_kw, each.seen_kw))
        hidden_kw += had_kw.clip(0, roster.import_kw_of(back))
        away -= site_ids
    left, fall_kw = away - unknown, _by_slot(before.highest_kw) - _by_slot(after.highest_kw)
    most_kw = _swing_kw(before) + roster.most_demand_kw(before.peaks, left)
    lost_kw = fall_kw + (most_kw - fall_kw).clip(0, hidden_kw)
    seen_kw = np.maximum(fall_kw, _swing_kw(before) - _swing_kw(after)).clip(0)
    found.append(_departure(roster, left, lost_kw, before.rise_kw - after.rise_kw, pack(seen_kw)))
    departures = tuple(each for each in found if each.site_ids)
    return replace(after, departures=departures, cohorts=_cohorts(before, departures, roster))


def absent_highest_kw(state: CheckState, roster: Roster, absent: Group) -> Floats:
    """The absent farms' demand on their own highest days, or with the rise that they had as they left."""
    highest_kw = sum((unpack(each.highest_kw) for each in state.departures), np.zeros(DAY))
    for cohort in state.cohorts:
        site_ids = set(cohort.site_ids)
        left = (each for each in state.departures if site_ids.issuperset(each.site_ids))
        hidden_kw = sum((unpack(each.highest_kw) - unpack(each.seen_kw)).clip(0) for each in left)
        most_kw = unpack(cohort.swing_kw) + roster.most_demand_kw(state.peaks, site_ids)
        highest_kw -= (hidden_kw - most_kw).clip(0)
    risen_kw = absent.peak_kw - absent.guessed_kw + sum(each.rise_kw for each in state.departures)
    either_kw: Floats = np.maximum(highest_kw, risen_kw)
    return either_kw


def under_candidates_kw(state: CheckState, values: CheckVector, now: int) -> Floats:
    """Under each firm candidate. In the coming intervals, the mean plus this is at least any one day's sum.

    Today's rise and the worst day's may be the same thing, such as a cold day. But where the worst day goes
    further above the mean than it did in the last hour, that comes on top of today's.
    """
    slots, remembered_kw = slots_from(now), _remembered_kw(state)
    worst_day_kw = np.tile(remembered_kw.max(0), (len(values.draw_kw), 1))
    today_kw = np.zeros_like(worst_day_kw)
    worst_day_kw[:-1, slots[:BID_SPAN]], today_kw[:-1, slots[:BID_SPAN]] = values.above_mean_kw(now)
    # Today's goes on for another hour, so that the next round's search starts in the right place.
    today_kw[:, slots[BID_SPAN:][:INTERVALS_PER_HOUR]] = today_kw[:, [slots[BID_SPAN - 1]]]
    further_kw = (worst_day_kw - remembered_kw[1, slots[-INTERVALS_PER_HOUR:]].mean()).clip(0)
    seen_kw: Floats = np.maximum(worst_day_kw, today_kw + further_kw)
    return seen_kw


def moved_kw(state: CheckState, rise: float, shift: int) -> Floats:
    """What the worst day adds to the design event, which raises it by `rise` and moves it by `shift`."""
    return (1 + rise) * highest_within(_by_slot(state.worst_days_kw), shift)


def under_bids_kw(values: CheckVector, now: int) -> Floats:
    """Step x slot, with NO_SALE last. The bids' mean plus this is at least any one day's sum, and today's."""
    seen_kw = np.zeros((NO_SALE + 1, DAY))
    seen_kw[:, slots_from(now)[:BID_SPAN]] = values.bid_days_kw.max(1).clip(0)
    return seen_kw


def until_next_sum_kw(state: CheckState) -> Floats:
    """With no sum: what was last seen of each slot, and in any slot the rise that the last sum showed."""
    seen_kw: Floats = np.maximum(_remembered_kw(state).max(0), state.rise_kw)
    return seen_kw


def in_fallback_kw(state: CheckState, values: CheckVector, now: int, load_kw: Floats, shift: int) -> Floats:
    """Above `load_kw`, the idle load that a fallback expects, which the design event moves by `shift` slots.

    A fallback lasts for days, and absorbs nothing. No sum holds each day's load at every hour, which would
    show too much of single farms. But none is above that of every farm at its own highest, so that must fit.
    """
    risen_kw = values.demand_kw + max(values.recent_kw - values.usual_kw(now), state.rise_kw)
    highest_kw = highest_within(values.highest_kw, shift) - highest_within(load_kw, shift)
    seen_kw: Floats = np.max([*_remembered_kw(state), risen_kw - load_kw, highest_kw], axis=0)
    return seen_kw


def _never_summed(state: CheckState, roster: Roster) -> set[str]:
    tags = _tags(state.ever_summed)
    if state.highest_kw and not tags:  # An earlier release kept none.
        tags = set(map(site_tag, state.peaks))
    return {site_id for site_id in roster.outside(()) if site_tag(site_id) not in tags}


def _away(left: Sequence[Departure]) -> set[str]:
    return {site_id for each in left for site_id in each.site_ids}


def _tags(packed: bytes) -> set[int]:
    return set(np.frombuffer(packed, "<u4").tolist())


def _packed_tags(site_ids: set[str]) -> bytes:
    return np.array(sorted(map(site_tag, site_ids)), "<u4").tobytes()


def _swing_kw(state: CheckState) -> Floats:
    return _by_slot(state.swing_kw or state.highest_kw).clip(0)  # An earlier release kept none.


def _remembered_kw(state: CheckState) -> Floats:
    return np.array([_by_slot(state.misses_kw), _by_slot(state.worst_days_kw)])


def _by_slot(packed_kw: bytes) -> Floats:
    return unpack(packed_kw) if packed_kw else np.zeros(DAY)


def _departure(
    roster: Roster, site_ids: set[str], highest_kw: Floats, rise_kw: float, seen_kw: bytes
) -> Departure:
    most_kw = roster.import_kw_of(site_ids)
    highest_kw, rise_kw = highest_kw.clip(0, most_kw), min(max(rise_kw, 0.0), most_kw)
    return Departure(tuple(sorted(site_ids)), pack(highest_kw), rise_kw, seen_kw)


def _cohorts(before: CheckState, left: Sequence[Departure], roster: Roster) -> tuple[Cohort, ...]:
    """The cohorts of the farms that have `left`. New leavers join the newest, if all were in its sum."""
    away, was_away = _away(left), _away(before.departures)
    kept = [
        replace(each, site_ids=tuple(sorted(site_ids)))
        for each in before.cohorts
        if (site_ids := away.intersection(each.site_ids))
    ]
    leaving = tuple(sorted(away - was_away))
    if not leaving:
        return tuple(kept)
    if kept and _tags(kept[-1].summed).issuperset(map(site_tag, leaving)):
        *older, newest = kept
        swing_kw = np.maximum(unpack(newest.swing_kw), _swing_kw(before))
        return *older, Cohort(newest.site_ids + leaving, pack(swing_kw), newest.summed)
    summed = _packed_tags(roster.outside(was_away | _never_summed(before, roster)))
    return *(replace(each, summed=b"") for each in kept), Cohort(leaving, pack(_swing_kw(before)), summed)
