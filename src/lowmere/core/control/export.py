"""A farm under an export cap: how much it may export, and how it keeps to that.

    leave       = max(its fixed share, its lease)
    lease       = (1 - cut) * its measured export, or with no cut its export + the increments not yet seen
    battery    >= the surplus beyond the leave, as far as its bounds and its grant allow
    solar limit = demand + the battery's measured power + leave

The lease is zero at boot and lapses as a grant does, so a farm that hears nothing is on its share. Solar is
limited only by what the battery is measured to take, so a battery that is full or stalls causes no export.
"""

import math

import numba

from lowmere.core.control.grant import INCREMENT_LIFE_S, LIFE_S

AT_LIMIT = 0.98  # of its limit: solar that gives this much is taken to be curtailed
PROBE = 0.05  # of the battery's kW: what it adds at each sample to find curtailed sun, if it has no surplus
_INCREMENTS = 8

EXPORT_FIELDS = [
    ("solar_limit_kw", "f8"),  # as last commanded; inf with no export cap
    ("shown_kw", "f8"),  # the battery's power at the last sample, as the live sum is told it
    ("export_lease_kw", "f8"),
    ("export_signal_s", "f8"),  # when the last signal with a lease was issued
    ("export_increments", "f8", (_INCREMENTS, 2)),  # newest first: when each was issued, and its kW
]


@numba.njit(cache=True)
def leave_kw(state, uptime_s, export_kw, bounds, signal):  # type: ignore[no-untyped-def]
    """The most that the farm may export now. It renews the lease, given the measured `export_kw`."""
    if signal.export_cut >= 0 and state.export_signal_s < signal.issued_s:
        increments, unseen_kw = state.export_increments, 0.0
        for row in range(_INCREMENTS - 1, -1, -1):
            unseen_kw += increments[row, 1] * (increments[row, 0] > signal.issued_s - signal.response_s)
            for column in range(2):  # Assigning a whole row takes the compiler 20 MB.
                increments[row, column] = increments[max(row - 1, 0), column]
        measured_kw = max(export_kw, 0.0)
        base_kw = (1 - signal.export_cut) * measured_kw if signal.export_cut else measured_kw + unseen_kw
        is_in_time = uptime_s <= signal.issued_s + INCREMENT_LIFE_S
        added_kw = is_in_time * signal.export_increment * bounds.export_kw
        state.export_lease_kw = min(base_kw, _held_kw(state, uptime_s, bounds)) + added_kw
        state.export_signal_s = increments[0, 0] = signal.issued_s
        increments[0, 1] = added_kw
    return _held_kw(state, uptime_s, bounds)


@numba.njit(cache=True, inline="always")
def _held_kw(state, uptime_s, bounds):  # type: ignore[no-untyped-def]
    lease_kw = state.export_lease_kw if uptime_s < state.export_signal_s + LIFE_S else 0.0
    return max(min(lease_kw, bounds.export_kw), bounds.export_share_kw)


@numba.njit(cache=True)
def excess_kw(sample, solar_limit_kw, leave_kw, battery_kw):  # type: ignore[no-untyped-def]
    """The charging that saves solar from curtailment; -inf if none is needed.

    Curtailed sun can't be measured. So while solar is at its limit, the battery takes all the surplus, which
    lets the limit rise.
    """
    surplus_kw = sample.solar_kw - sample.demand_kw
    if 0 < AT_LIMIT * max(solar_limit_kw, sample.demand_kw + leave_kw) <= sample.solar_kw:
        return max(surplus_kw, sample.battery_kw + PROBE * battery_kw)
    return surplus_kw - leave_kw if surplus_kw > leave_kw else -math.inf


@numba.njit(cache=True)
def solar_limit_kw(sample, setpoint_kw, leave_kw):  # type: ignore[no-untyped-def]
    """The most that the solar may give until the next sample."""
    return max(sample.demand_kw + min(sample.battery_kw, setpoint_kw), 0.0) + leave_kw


@numba.njit(cache=True)
def shown_charging_kw(battery_kw, grid_kw):  # type: ignore[no-untyped-def]
    """What the farm adds to the live sum of charging, by which the feeder's meters are checked.

    Only charging from the grid counts. A cut in the rest may be curtailed away, and show at no meter.
    """
    return min(battery_kw, max(grid_kw, 0.0))
