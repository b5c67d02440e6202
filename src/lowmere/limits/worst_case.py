"""A farm's part of the secure sum: its worst-case draw under each candidate, and its demand.

The bound uses only readings at least a day old, so it is the same at the check and at dispatch.
"""

from collections.abc import Mapping, Sequence
from typing import NamedTuple

import numba
import numpy as np

from lowmere.grid.arrays import Floats, unpack
from lowmere.grid.history import WEEK_DAYS, Week
from lowmere.grid.site import DAY, INTERVALS_PER_HOUR, Site
from lowmere.limits.envelope import Allowances, bounded_claim_kwh
from lowmere.limits.load_jumps import demand_after_jumps
from lowmere.limits.scales import CLOSED, MAX_OVER_PEAK
from lowmere.secagg.layout import SumLayout
from lowmere.secagg.ranges import VARIANCE_UNIT_KW, ValueKind

HALF_HOURS = DAY // 2
RECENT = 8  # intervals over which the forecast error is measured
_KINDS = {
    "bold_kw": ValueKind.NET_BOUND,
    **dict.fromkeys(("demand_kw", "recent_kw", "usual_kw"), ValueKind.DEMAND),
    "variance": ValueKind.VARIANCE,
}


class CheckVector(NamedTuple):
    """What a farm adds to the secure sum, or that sum, with half-hourly sections spread over the slots."""

    draw_kw: Floats  # the worst case, candidate x slot
    variance: Floats  # kW^2 per slot, of the draw from one day to the next
    demand_kw: Floats  # per slot, the week's mean
    recent_kw: float  # mean demand over the last RECENT intervals
    usual_kw: float  # and over the same intervals of the whole week
    bold_kw: Floats  # the draw under each bold candidate, on the week as it was; none with no meter
    last_hour_kw: Floats  # the real draw in each of the last four intervals; empty with no meter


def check_layout(candidates: Sequence[Allowances]) -> SumLayout:
    """The sections of the secure sum. `CheckVector` says what each one means.

    An open slot's worst case has no sun, so no farm can prove an export there to make room for charging.
    """
    is_open = np.array([unpack(candidate.firm) > CLOSED for candidate in candidates])
    bold_count = sum(bool(candidate.bold) for candidate in candidates)
    return SumLayout(
        {**_KINDS, "draw_kw": np.where(is_open, ValueKind.BOUND, ValueKind.NET_BOUND)},
        draw_kw=(len(candidates), DAY),
        variance=(HALF_HOURS,),
        demand_kw=(HALF_HOURS,),
        recent_kw=(),
        usual_kw=(),
        bold_kw=(bold_count, DAY),
        last_hour_kw=(INTERVALS_PER_HOUR if bold_count else 0,),
    )


def read_check_vector(sections: Mapping[str, Floats]) -> CheckVector:
    """The unpacked sections of `check_layout`, in kW and kW^2 per slot."""
    return CheckVector(
        draw_kw=sections["draw_kw"],
        variance=np.repeat(sections["variance"], 2) * VARIANCE_UNIT_KW,
        demand_kw=np.interp(
            np.arange(DAY), 2 * np.arange(HALF_HOURS) + 0.5, sections["demand_kw"], period=DAY
        ),
        recent_kw=float(sections["recent_kw"]),
        usual_kw=float(sections["usual_kw"]),
        bold_kw=sections["bold_kw"],
        last_hour_kw=sections["last_hour_kw"],
    )


def worst_case_draw(
    site: Site, week: Week, now: int, claim_kwh: Floats, candidates: Sequence[Allowances], cap_kw: float
) -> dict[str, Floats]:
    """Every section of `check_layout` but the last hour.

    A candidate's worst-case draw is that of the last seven days with a battery that is never full:

        closed slot:  mean over days of  demand - solar
        open slot:    mean over days of  max(high, min(import limit, high + battery kW))
                      high = min((1 + demand margin) * demand, MAX_OVER_PEAK * the week's peak), with no sun

    Under a bold allowance it is the same with `high = demand - solar`, as the week really was.

    The import limit here is not cut to `import_kw`, but the secure sum clips the result to the connection.
    It bounds every plan and state of charge, and it rises with the allowance, so a mix of two versions is
    bounded by the larger of their sums. The margin costs little, because it shows only in the load that
    no import limit absorbs. A closed slot needs none: batteries that don't charge can't cause a breach.

    Demand is counted as it is after any jump that matters on a feeder of `cap_kw`. The limit is not moved.
    """
    allowances = np.array([unpack(candidate.firm) for candidate in candidates])
    margins = np.array([unpack(candidate.demand_margin) for candidate in candidates])
    battery = bounded_claim_kwh(site, claim_kwh), float(site.battery.kw)
    demand_kw = demand_after_jumps(week.demand_kw, cap_kw)
    draw_kw, variance = _worst_cases(demand_kw, *week[1:3], now % DAY, allowances, margins, *battery)
    recent = demand_kw[:, -RECENT:]
    bold = unpack(b"".join(candidate.bold for candidate in candidates)).reshape(-1, DAY)
    return {
        "draw_kw": draw_kw,
        "variance": (variance / VARIANCE_UNIT_KW).reshape(-1, 2).mean(1),
        "demand_kw": np.roll(demand_kw.mean(0), now % DAY).reshape(-1, 2).mean(1),
        "recent_kw": recent[-1].mean(),
        "usual_kw": recent.mean(),
        "bold_kw": _bold_cases(demand_kw, *week[1:3], now % DAY, bold, *battery),
    }


@numba.njit(cache=True)
def _bold_cases(demand, solar, baseline, first_slot, allowances, claim, kw):  # type: ignore[no-untyped-def]
    draw = np.zeros(allowances.shape)
    for candidate in range(len(allowances)):
        for column in range(DAY):
            slot = (first_slot + column) % DAY
            allowance = allowances[candidate, slot]
            limit = max(baseline[column] + allowance * claim[column], 0.0) if allowance > CLOSED else -np.inf
            for day in range(WEEK_DAYS):
                net = demand[day, column] - solar[day, column]
                draw[candidate, slot] += max(net, min(limit, net + kw)) / WEEK_DAYS
    return draw


@numba.njit(cache=True)
def _worst_cases(demand, solar, baseline, first_slot, allowances, margins, claim, kw):  # type: ignore[no-untyped-def]
    draw, variance = np.zeros(allowances.shape), np.zeros(DAY)
    most = MAX_OVER_PEAK * demand.max()
    for column in range(DAY):
        slot = (first_slot + column) % DAY
        for candidate in range(len(allowances)):
            allowance, total, squares = allowances[candidate, slot], 0.0, 0.0
            for day in range(WEEK_DAYS):
                drawn = demand[day, column] - solar[day, column]
                if allowance > CLOSED:
                    high = max(drawn, min((1 + margins[candidate, slot]) * demand[day, column], most))
                    drawn = max(high, min(baseline[column] + allowance * claim[column], high + kw))
                total += drawn
                squares += drawn * drawn
            draw[candidate, slot] = total / WEEK_DAYS
            if allowance > CLOSED:
                variance[slot] = max(variance[slot], (squares - total * total / WEEK_DAYS) / (WEEK_DAYS - 1))
    return draw, variance
