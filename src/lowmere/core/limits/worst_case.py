"""A farm's part of the secure sum: its last week replayed under each candidate, with a battery never full.

    draw(load, limit) = max(load, min(limit, load + battery kW))

That bounds every plan and state of charge. It rises with the allowance, so a mix of two versions is bounded
by the larger of their sums. The limit is not cut to `import_kw` here, but the secure sum clips the result.
"""

from collections.abc import Mapping, Sequence
from typing import NamedTuple

import numba
import numpy as np

from lowmere.core.grid.arrays import Floats, slots_from, unpack
from lowmere.core.grid.history import WEEK, WEEK_DAYS, Week
from lowmere.core.grid.site import DAY, INTERVALS_PER_HOUR, Site
from lowmere.core.limits import settings
from lowmere.core.limits.bids import NO_SALE, STEPS, Bids
from lowmere.core.limits.envelope import Allowances, back_off_from_kw, baseline_kw, bounded_claim_kwh
from lowmere.core.limits.fleet_bounds import Group
from lowmere.core.limits.load_jumps import demand_after_jumps
from lowmere.core.limits.scales import BID_SPAN, CLOSED
from lowmere.core.secagg.layout import SumLayout
from lowmere.core.secagg.ranges import VARIANCE_UNIT_KW, GridConnection, ValueKind

HALF_HOURS = DAY // 2
# Beside this many candidates, the sum has room for each day at each step of the bids' ladder. Beside more, as
# in `go-back`, it holds bands of steps, which start at these. journal/a-sale-on-the-worst-day.md has why.
MOST_WITH_EACH_STEP = 7
_WIDE_BANDS = 0, 4, 7, NO_SALE
_READINGS = np.arange(WEEK).reshape(WEEK_DAYS, DAY)


class CheckVector(NamedTuple):
    """What a farm adds to the secure sum, or that sum. Means are over the week's seven days."""

    draw_kw: Floats  # candidate x slot: the mean draw; in an open slot, no export counts
    event_kw: Floats  # the same in the design event, for each candidate but the last, which is closed
    days_kw: Floats  # those candidates x day x BID_SPAN intervals: the draw on each day, then today's
    later_days_kw: Floats  # the week's day x `_later_intervals`: the same under the first candidate
    # `lower_points` x each shift, latest first x day, then today x BID_SPAN intervals: the draw in the event
    event_days_kw: Floats
    highest_kw: Floats  # by slot: the farm's own highest demand of the week in that half hour
    swing_kw: Floats  # by slot: how far that is above its mean in the half hour
    variance: Floats  # kW^2 by slot, of the draw from day to day, under the first candidate
    demand_kw: Floats  # by slot: the mean demand
    recent_kw: float  # demand over the last RECENT intervals
    recent_draw_kw: float  # the draw that the last hour's load makes under the first candidate
    bid_kw: Floats  # step x BID_SPAN intervals: the mean draw if the bids are awarded; no rows with no meter
    bid_days_kw: Floats  # step, then NO_SALE x day, then today x interval: the most that it is over that mean
    last_hour_kw: Floats  # the real draw in each of the last four intervals; empty with no meter

    def event_adds_kw(self) -> Floats:
        """Candidate x slot: what its design event adds to its draw. It may be negative."""
        adds_kw: Floats = np.vstack([self.event_kw, self.draw_kw[-1]]) - self.draw_kw
        return adds_kw

    def each_event_adds_kw(self, tried: Floats, checked: Group, now: int) -> Floats:
        """Candidate x shift x day, then today x slot: the most that this event adds to the mean draw.

        A candidate draws no more than one of the `lower_points` does, plus what `checked` farms can charge
        by the rest of its allowance. Beyond the coming intervals it is 0.
        """
        coming = slots_from(now)[:BID_SPAN]
        raised_kw = checked.charging_kw(tried[:, None, coming] - tried[lower_points(len(tried))][:, coming])
        most_kw = (self.event_days_kw + raised_kw[:, :, None, None]).min(1)
        adds_kw = np.zeros((*most_kw.shape[:-1], DAY))
        adds_kw[..., coming] = most_kw - self.draw_kw[:, None, None, coming]
        return adds_kw

    def above_mean_kw(self, now: int) -> tuple[Floats, Floats]:
        """Candidate x BID_SPAN intervals from `now`: what the worst day adds to the mean; and today."""
        above_kw = self.days_kw - self.draw_kw[:-1, None, slots_from(now)[:BID_SPAN]]
        return above_kw[:, :-1].max(1).clip(0), above_kw[:, -1].clip(0)

    def miss_kw(self, now: int) -> float:
        """How far the hour before interval `now` was above what the six days before it predict."""
        above_week_kw = self.recent_draw_kw - self.draw_kw[0, slots_from(now)[-INTERVALS_PER_HOUR:]].mean()
        return float(above_week_kw) * WEEK_DAYS / (WEEK_DAYS - 1)

    def usual_kw(self, now: int) -> float:
        """The week's mean demand in the intervals of `recent_kw`."""
        return float(self.demand_kw[slots_from(now)[-settings.RECENT :]].mean())

    def expected_load_kw(self, now: int) -> Floats:
        """By slot, the draw with idle batteries if demand stays as high as it has lately been.

        Demand beyond the level from which farms back off is taken for a shifted routine, which won't last.
        """
        level = np.clip(self.recent_kw / max(self.usual_kw(now), 1e-9), 1, settings.BACK_OFF_FROM)
        load_kw: Floats = self.draw_kw[-1] + (level - 1) * self.demand_kw
        return load_kw


def check_layout(candidates: Sequence[Allowances]) -> SumLayout:
    """The sections of the secure sum. `CheckVector` says what each one means.

    An open slot's range starts at zero, so no farm can prove an export there to make room for charging.
    So does the swing's, so none can cancel the spikes of others.
    """
    is_open = np.array([unpack(candidate.firm) > CLOSED for candidate in candidates])
    is_metered = bool(candidates[0].headroom)
    return SumLayout(
        {
            "draw_kw": np.where(is_open, ValueKind.BOUND, ValueKind.NET_BOUND),
            **dict.fromkeys(("event_kw", "days_kw", "later_days_kw"), ValueKind.BOUND),
            **dict.fromkeys(("event_days_kw", "highest_kw", "swing_kw"), ValueKind.BOUND),
            "variance": ValueKind.VARIANCE,
            **dict.fromkeys(("demand_kw", "recent_kw"), ValueKind.DEMAND),
            **dict.fromkeys(("recent_draw_kw", "bid_kw"), ValueKind.NET_BOUND),
            "bid_days_kw": ValueKind.EXCESS,
        },
        draw_kw=(len(candidates), DAY),
        event_kw=(len(candidates) - 1, DAY),
        days_kw=(len(candidates) - 1, WEEK_DAYS + 1, BID_SPAN),
        later_days_kw=(WEEK_DAYS, _later_intervals(candidates)),
        event_days_kw=(2, 2 * design_shift(candidates) + 1, WEEK_DAYS + 1, BID_SPAN),
        highest_kw=(HALF_HOURS,),
        swing_kw=(HALF_HOURS,),
        variance=(HALF_HOURS,),
        demand_kw=(HALF_HOURS,),
        recent_kw=(),
        recent_draw_kw=(),
        bid_kw=(STEPS * is_metered, BID_SPAN),
        bid_days_kw=(len(_bands(candidates)) * is_metered, WEEK_DAYS + 1, BID_SPAN),
        last_hour_kw=(INTERVALS_PER_HOUR * is_metered,),
    )


def lower_points(count: int) -> list[int]:
    """Which of so many candidates are the search's near and far points below its first: the last open two."""
    return [max(count - 3, 0), max(count - 2, 0)]


def _bands(candidates: Sequence[Allowances]) -> Sequence[int]:
    """The first step of each band, for which the sum holds each day's highest excess over the mean."""
    return range(NO_SALE + 1) if len(candidates) <= MOST_WITH_EACH_STEP else _WIDE_BANDS


def _later_intervals(candidates: Sequence[Allowances]) -> int:
    """After BID_SPAN, those from which the design event can move a routine into this round or the next."""
    return design_shift(candidates) + INTERVALS_PER_HOUR


def design_shift(candidates: Sequence[Allowances]) -> int:
    """The slots by which these candidates' design event moves routines, either way."""
    return int(max(np.abs(unpack(each.event.shifts)).max() for each in candidates))


def read_check_vector(sections: Mapping[str, Floats]) -> CheckVector:
    """The unpacked sections of `check_layout`, with half hours spread over slots, and bands over steps."""
    middles, bid_days_kw = 2 * np.arange(HALF_HOURS) + 0.5, sections["bid_days_kw"]
    if len(bid_days_kw) == len(_WIDE_BANDS):
        bid_days_kw = bid_days_kw.repeat(np.diff([*_WIDE_BANDS, NO_SALE + 1]), 0)
    # The sum holds it twice, and noise only adds. One long tail could close a fallback for hours.
    highest_kw = np.minimum(sections["highest_kw"], sections["swing_kw"] + sections["demand_kw"])
    return CheckVector(
        draw_kw=sections["draw_kw"],
        event_kw=sections["event_kw"],
        days_kw=sections["days_kw"],
        later_days_kw=sections["later_days_kw"],
        event_days_kw=sections["event_days_kw"],
        highest_kw=np.repeat(highest_kw, 2),
        swing_kw=np.repeat(sections["swing_kw"], 2),
        variance=np.repeat(sections["variance"], 2) * VARIANCE_UNIT_KW,
        demand_kw=np.interp(np.arange(DAY), middles, sections["demand_kw"], period=DAY),
        recent_kw=float(sections["recent_kw"]),
        recent_draw_kw=float(sections["recent_draw_kw"]),
        bid_kw=sections["bid_kw"],
        bid_days_kw=bid_days_kw,
        last_hour_kw=sections["last_hour_kw"],
    )


def worst_case_draw(
    site: Site,
    week: Week,
    now: int,
    claim_kwh: Floats,
    candidates: Sequence[Allowances],
    cap_kw: float,
    bids: Bids | None = None,
    earlier: Week | None = None,
    shadow_kw: float = 0.0,
) -> dict[str, Floats]:
    """One farm's value for every section of `check_layout` but the last hour. `claim_kwh` is by interval.

    In a candidate's design event, each day's demand is moved and raised, and there is no sun.
    The farm backs off only as it would with no rise, so the draw bounds that of any smaller rise.
    Today is the mean day, with demand as far above the usual as it was in the last hour.
    Demand is counted as it is after any jump that matters on a feeder of `cap_kw`; the limit is not moved.
    Spikes count in the event, the single days, today's rise and the highest demand. In the rest they could
    refuse rounds.
    `earlier` is the week before `now - design_shift`. Its oldest readings count in the highest demand and in
    the oldest day's event, which can bring a weekly peak late from there.
    `shadow_kw` is the power of a battery that nothing commands. No limit holds its own programme, so it
    charges in full in every open slot, and on top of the highest demand. In a closed slot it could
    refuse rounds.
    """
    slots, kw = slots_from(now), float(site.battery.kw)
    firm = unpack(b"".join(each.firm for each in candidates)).reshape(-1, DAY)[:, slots]
    open_kw = (baseline_kw(site, week) + firm * bounded_claim_kwh(site, claim_kwh)).clip(0)
    if shadow_kw:
        kw, open_kw = shadow_kw, np.full_like(open_kw, np.inf)
    firm_kw = np.where(firm > CLOSED, open_kw, -np.inf)

    demand_kw = demand_after_jumps(week.demand_kw, cap_kw)
    spiked_kw = np.maximum(demand_kw, _with_possible_spikes(site, week))
    load_kw = demand_kw - week.solar_kw
    shifts = unpack(b"".join(each.event.shifts for each in candidates)).reshape(-1, DAY)[:, slots]
    back_off_kw = back_off_from_kw(week)

    def in_event_kw(row: int, moved_kw: Floats, limit_kw: Floats) -> Floats:
        """The draw in one candidate's event. `moved_kw` is the demand, as ... x the first columns."""
        near = slice(moved_kw.shape[-1])
        risen_kw = (1 + candidates[row].event.rise) * moved_kw
        limit_kw = limit_kw[near] - (moved_kw - back_off_kw[near]).clip(0)
        draw_kw: Floats = np.maximum(risen_kw, np.minimum(limit_kw, risen_kw + kw))
        return draw_kw

    event_kw = np.empty((len(candidates) - 1, DAY))
    for row, readings in enumerate(_READINGS + shifts[:-1, None].astype(np.intp)):
        # Nothing precedes the oldest day. The newest readings can't stand in: they lack a late routine.
        moved_kw = spiked_kw.take(readings, mode="wrap")
        event_kw[row] = in_event_kw(row, moved_kw, firm_kw[row]).mean(0, where=readings >= 0)

    most = design_shift(candidates)
    oldest_kw = _with_possible_spikes(site, earlier)[0, :most] if earlier else spiked_kw[0, DAY - most :]
    rise_kw = _last_hours_rise_kw(week, demand_kw, spiked_kw)
    moved_kw = _moved_days_kw(np.append(oldest_kw, spiked_kw), rise_kw)
    # As if open, so that these bound the higher allowances too.
    event_days_kw = [in_event_kw(row, moved_kw, open_kw[row]) for row in lower_points(len(candidates))]

    days_kw = _draws_kw(load_kw, firm_kw, kw)
    days_kw = np.where(firm[:, None] > CLOSED, days_kw.clip(0), days_kw)

    today_kw = load_kw[:, :BID_SPAN].mean(0) + rise_kw
    each_day_kw = np.vstack([(spiked_kw - week.solar_kw)[:, :BID_SPAN], today_kw])
    bid_kw, bid_days_kw = _bid_draws_kw(each_day_kw, bids, _bands(candidates))
    is_metered = bool(candidates[0].headroom)
    each_day_kw = each_day_kw + (firm_kw[:-1, None, :BID_SPAN] - each_day_kw).clip(0, kw)
    later = slice(BID_SPAN, BID_SPAN + _later_intervals(candidates))
    later_kw = _draws_kw(spiked_kw - week.solar_kw, firm_kw[:1], kw)[0, :, later]

    highest_kw = spiked_kw.max(0)
    highest_kw[DAY - most :] = np.maximum(highest_kw[DAY - most :], oldest_kw)

    def by_slot(kw: Floats) -> Floats:
        return np.roll(kw, now % DAY, axis=-1)

    highest_kw = by_slot(highest_kw).reshape(-1, 2).max(1) + shadow_kw
    mean_kw = by_slot(demand_kw.mean(0)).reshape(-1, 2).mean(1)
    return {
        "draw_kw": by_slot(days_kw.mean(1)),
        "event_kw": by_slot(event_kw),
        "days_kw": each_day_kw.clip(0),
        "later_days_kw": later_kw.clip(0),
        "event_days_kw": np.array(event_days_kw),
        "highest_kw": highest_kw,
        "swing_kw": highest_kw - mean_kw,
        "variance": by_slot(days_kw[0].var(0, ddof=1) / VARIANCE_UNIT_KW).reshape(-1, 2).mean(1),
        "demand_kw": mean_kw,
        "recent_kw": demand_kw[-1, -settings.RECENT :].mean(),
        "recent_draw_kw": days_kw[0, -1, -INTERVALS_PER_HOUR:].mean(),
        "bid_kw": bid_kw[: STEPS * is_metered],
        "bid_days_kw": bid_days_kw[: len(bid_days_kw) * is_metered],
    }


def _last_hours_rise_kw(week: Week, demand_kw: Floats, spiked_kw: Floats) -> float:
    """How far what was read of the last hour, spikes included, is above the earlier days' sound readings.

    What replaced an unsound one may be today's own, and would cancel the rise. Where no earlier day has a
    sound one, all that is above the week's lowest demand may be a rise, on top of the coming routine.
    """
    hour = slice(-INTERVALS_PER_HOUR, None)
    latest_kw, is_sound = spiked_kw[-1, hour], week.is_sound[:-1, hour]
    usual_kw = np.full_like(latest_kw, demand_kw.min())
    np.divide(demand_kw[:-1, hour].sum(0, where=is_sound), is_sound.sum(0), usual_kw, where=is_sound.any(0))
    is_read = week.is_sound[-1, hour] | (latest_kw > demand_kw[-1, hour])
    return float((latest_kw - usual_kw).mean(where=is_read if is_read.any() else True))


def _moved_days_kw(demand_kw: Floats, rise_kw: float) -> Floats:
    """Shift x day, then today x BID_SPAN intervals: the demand, from the latest routine to the earliest.

    `demand_kw` is a row of the week's readings, after as many as the design event's shift reaches back to.
    """
    days_kw = demand_kw[_READINGS[:, :BID_SPAN] + np.arange(2 * (len(demand_kw) - WEEK) + 1)[:, None, None]]
    return np.concatenate([days_kw, days_kw.mean(1, keepdims=True) + rise_kw], axis=1)


def _bid_draws_kw(load_kw: Floats, bids: Bids | None, bands: Sequence[int]) -> tuple[Floats, Floats]:
    """The sum's `bid_kw`, with NO_SALE last, and its `bid_days_kw` by band. `load_kw` is day x interval."""
    draws_kw = np.tile(load_kw, (NO_SALE + 1, 1, 1))
    if bids:
        draws_kw[:STEPS] += bids.rooms_kw(load_kw)
    means_kw = draws_kw[:, :WEEK_DAYS].mean(1)
    return means_kw, np.maximum.reduceat(draws_kw - means_kw[:, None], bands)


def _with_possible_spikes(site: Site, week: Week) -> Floats:
    """The week's demand, with each spike that the farm's connection, battery and sun could have supplied."""
    most_kw = GridConnection.of(site).import_kw + site.battery.kw + week.solar_kw
    read_kw = week.demand_kw + week.spikes_kw
    return np.where(read_kw <= most_kw, read_kw, week.demand_kw)


@numba.njit(cache=True)
def _draws_kw(load, limits, battery_kw):  # type: ignore[no-untyped-def]
    """Limit x day x column. `load` is day x column, and `limits` is limit x column."""
    draws = np.empty((len(limits), WEEK_DAYS, DAY))
    for row in range(len(limits)):
        for day in range(WEEK_DAYS):
            for column in range(DAY):
                limit = limits[row, column]
                draws[row, day, column] = max(load[day, column], min(limit, load[day, column] + battery_kw))
    return draws
