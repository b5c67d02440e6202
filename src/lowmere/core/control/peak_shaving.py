"""Peak shaving: the lowest draw that a battery can hold, and the charge that it must keep for that.

Loads are in kW, and a limit is on the farm's draw. `peak_limit.py` chooses the limits by these.
"""

import numba
import numpy as np

from lowmere.core.control.planner import move_kw, targets_at
from lowmere.core.grid.site import DAY, INTERVALS_PER_HOUR

# A reserve covers each past day with this much of the week's highest load added, and also that day so many
# intervals early and late. journal/decisions/demand-charges.md has the trials of all three figures.
SURPRISE, SHIFT = 0.1, 2
SURE_ROOM = 0.5  # of the room to charge in: what a reserve counts on, since a grant may not come
_HALVINGS = 10


@numba.njit(cache=True)
def lowest_peak_kw(load_kw, holds, battery, stored_kwh):  # type: ignore[no-untyped-def]
    """The lowest limit that the battery can keep in the intervals that `holds` marks, if it knew the load."""
    high_kw = 0.0
    for step in range(len(load_kw)):
        high_kw = max(high_kw, load_kw[step] * holds[step])
    low_kw = max(high_kw - battery.kw, 0.0)
    for _ in range(_HALVINGS):
        limit_kw, left_kwh = (low_kw + high_kw) / 2, stored_kwh
        for step in range(len(load_kw)):
            power_kw = min(limit_kw - load_kw[step], battery.kw) if holds[step] else battery.kw
            left_kwh = min(left_kwh + _stored_kwh(power_kw, battery), battery.kwh)
            if left_kwh < 0:
                break
        low_kw, high_kw = (limit_kw, high_kw) if left_kwh < 0 else (low_kw, limit_kw)
    return high_kw


@numba.njit(cache=True)
def reserve_kwh(days_kw, peak_limit_kw, import_limit_kw, battery):  # type: ignore[no-untyped-def]
    """By interval, the charge at its end with which the worst of these days stays under its peak limit.

    `peak_limit_kw` is by day too. Each day is taken to repeat, so its last hours keep what the
    next morning needs.
    """
    most_kwh, surprise_kw = np.zeros(DAY), 0.0
    for day in range(len(days_kw)):
        for step in range(DAY):
            surprise_kw = max(surprise_kw, SURPRISE * days_kw[day, step])
    for day in range(len(days_kw)):
        for shift in range(DAY - SHIFT, DAY + SHIFT + 1, SHIFT):
            needed_kwh = 0.0
            for later in range(2 * DAY - 1, -1, -1):
                step = later % DAY
                most_kwh[step] = max(most_kwh[step], needed_kwh)
                load_kw = days_kw[day, (step + shift) % DAY] + surprise_kw
                power_kw = max(peak_limit_kw[day, step] - load_kw, -battery.kw)
                if power_kw > 0:
                    power_kw = SURE_ROOM * min(power_kw, battery.kw, max(import_limit_kw[step] - load_kw, 0))
                needed_kwh = min(max(needed_kwh - _stored_kwh(power_kw, battery), 0.0), battery.kwh)
    return most_kwh


@numba.njit(cache=True)
def run_days(values, days_kw, inputs, battery):  # type: ignore[no-untyped-def]
    """The battery's kW if one day's plan is followed on each of these days in turn, and the kWh gained.

    The last day is run first as well, so that the start is as the plan would have left it.
    """
    targets = [targets_at(values[step], inputs, step, battery) for step in range(DAY)]
    power_kw, stored_kwh, first_kwh = np.zeros(days_kw.shape), battery.kwh / 2, 0.0
    for day in range(-1, len(days_kw)):
        first_kwh = stored_kwh if day == 0 else first_kwh
        for step in range(DAY):
            load_kw, limit_kw = days_kw[day, step], inputs.import_limit_kw[step]
            power_kw[day, step] = move_kw(targets[step], stored_kwh, load_kw, limit_kw, battery, 1.0)
            stored_kwh += _stored_kwh(power_kw[day, step], battery)
    return power_kw, stored_kwh - first_kwh


@numba.njit(cache=True, inline="always")
def _stored_kwh(power_kw, battery):  # type: ignore[no-untyped-def]
    flow_kw = power_kw * battery.efficiency if power_kw > 0 else power_kw / battery.efficiency
    return flow_kw / INTERVALS_PER_HOUR
