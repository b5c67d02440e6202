"""A farm under an export cap: how much it may export, and how it keeps to that.

    leave       = max(its fixed share, its lease); with no lease, max(its share, what an import cap needs)
    lease       = (1 - cut) * its measured export, or with no cut its export + the increments not yet seen
    leave       = its measured export - shed * its export connection, while the feeder sheds solar
    battery    >= the surplus beyond the leave, as far as its bounds and its grant allow
    solar limit = demand + the battery's measured charging + leave - what it has exported beyond its leave

Import comes first. The limit on solar never takes the farm's draw past its connection or its own limit, and
is never under the solar that an import cap above it needs: see `limits/needed_solar.py`.

The lease is zero at boot and lapses as a grant does, so a farm that hears nothing is on its share.

Shedding is to export what discharge is to import. It begins only once the feeder is measured over its cap
with every lease ended. It can take the leave under the share, and under zero: the farm's own load and battery
then take up solar that a neighbour can't limit.

While export costs money, a farm that can curtail lowers a leave of its own, down to zero. That raises its
draw as charging does, so each step spends what the battery leaves of a grant:

    price leave = min(price leave, its measured export) - (grant - charging),   at each signal

It ends with the grant, and as soon as the feeder may need that solar.

Solar is limited only by what the battery is measured to take, so a battery that is full or stalls causes no
export. Discharge doesn't lower the limit: the battery only covers load that the sun leaves.
"""

import math

import numba

from lowmere.core.control.grant import BY_METERS_S, INCREMENT_LIFE_S, LIFE_S
from lowmere.core.grid.time import INTERVAL_S

AT_LIMIT = 0.98  # of its limit: solar that gives this much is taken to be curtailed
PROBE = 0.05  # of the battery's kW: what it adds at each sample to find curtailed sun, if it has no surplus
# How old a figure can be: as old as the drivers accept, and one sample more.
METER_LATE_S, SOLAR_LATE_S = 13.0, 33.0
EXCUSED_S = 9.0  # of its leave, which is 1% of a quarter-hour: an excess that the shares leave room for
MAKE_UP_S = 30.0  # over which any more is made up. Faster would swing behind a late meter.
EASE = 0.3  # of what a farm may take back, if its meter does not show the last. More would swing.
CLEAR_STEP, CLEAR_STEP_KW = 0.03, 0.5  # of the solar, and besides: more than its figure's noise
DOUBTED_STEPS = 8  # that the meter must then show at once, after two that it did not
_INCREMENTS, _SAMPLES = 8, 24
_TIME, _SOLAR, _LIMIT, _BATTERY, _SETPOINT, _LEAVE, _DEMAND = range(7)

EXPORT_FIELDS = [
    ("solar_limit_kw", "f8"),  # as last commanded; inf with no export cap
    ("shown_kw", "f8"),  # the battery's power at the last sample, as the live sum is told it
    ("export_lease_kw", "f8"),
    ("price_leave_kw", "f8"),  # what it lets itself export while that costs money; otherwise inf
    ("export_signal_s", "f8"),  # when the last signal with a lease was issued
    ("export_increments", "f8", (_INCREMENTS, 2)),  # newest first: when each was issued, and its kW
    ("is_shedding", "i8"),  # If so, its lease holds even under its share.
    ("steady_demand_kw", "f8"),  # that the limit was last set by
    ("exported_over_kws", "f8"),  # beyond its leave, and not yet made up
    ("prompt_steps", "i8"),  # Over 0 if the meter shows steps in solar together with the solar's figure.
    ("solar_count", "i8"),
    ("solar_samples", "f8", (_SAMPLES, 7)),  # a ring, with the limit and setpoint that each was taken under
]


@numba.njit(cache=True)
def leave_kw(state, uptime_s, sample, bounds, signal):  # type: ignore[no-untyped-def]
    """The most that the farm may export now. It renews the lease."""
    if signal.export_cut >= 0 and state.export_signal_s < signal.issued_s:
        increments, unseen_kw = state.export_increments, 0.0
        for row in range(_INCREMENTS - 1, -1, -1):
            unseen_kw += increments[row, 1] * (increments[row, 0] > signal.issued_s - signal.response_s)
            for column in range(2):  # Assigning a whole row takes the compiler 20 MB.
                increments[row, column] = increments[max(row - 1, 0), column]
        export_kw = sample.solar_kw - sample.demand_kw - sample.battery_kw
        held_kw, share_kw = _held_kw(state, uptime_s, bounds), bounds.export_share_kw
        is_in_time = uptime_s <= signal.issued_s + INCREMENT_LIFE_S
        added_kw = is_in_time * signal.export_increment * bounds.export_kw
        shed_kw = (is_in_time or signal.export_shed > 0) * signal.export_shed * bounds.export_kw
        state.is_shedding = shed_kw > 0 or held_kw < share_kw
        if state.is_shedding:
            state.export_lease_kw = _after_shedding_kw(held_kw, export_kw, shed_kw, share_kw)
        else:
            measured_kw = max(export_kw, 0.0)
            base_kw = (1 - signal.export_cut) * measured_kw if signal.export_cut else measured_kw + unseen_kw
            state.export_lease_kw = min(base_kw, held_kw) + added_kw
        state.export_signal_s = increments[0, 0] = signal.issued_s
        increments[0, 1] = added_kw
    return _held_kw(state, uptime_s, bounds)


@numba.njit(cache=True, inline="always")
def _after_shedding_kw(held_kw, export_kw, shed_kw, share_kw):  # type: ignore[no-untyped-def]
    """It builds on the measured export, so that it does not compound behind a slow inverter.

    A farm that imports more than its leave asks goes by that leave, so that all farms shed alike.
    """
    if shed_kw > 0:
        return min(max(export_kw, min(held_kw, 0.0)) - shed_kw, held_kw)
    return min(max(export_kw - shed_kw, min(held_kw, 0.0) - EASE * shed_kw), share_kw)


@numba.njit(cache=True, inline="always")
def _held_kw(state, uptime_s, bounds):  # type: ignore[no-untyped-def]
    if uptime_s >= state.export_signal_s + LIFE_S:
        return max(bounds.export_share_kw, bounds.needed_export_kw)
    lease_kw = min(state.export_lease_kw, bounds.export_kw)
    return max(lease_kw, -bounds.import_kw if state.is_shedding else bounds.export_share_kw)


@numba.njit(cache=True)
def may_curtail_for_price(state, bounds, signal):  # type: ignore[no-untyped-def]
    """Whether export costs money, and a grant says that the feeder can do without it.

    With two meters a whole cut may be a probe, which returning solar would spoil.
    """
    is_full = signal.discharge > 0 or (signal.cut >= 1 and signal.reading_age_s >= BY_METERS_S)
    return (
        bounds.export_costs > 0 and state.releases_awards > 0 and bounds.award_kw > -math.inf and not is_full
    )


@numba.njit(cache=True)
def lower_price_leave(state, sample):  # type: ignore[no-untyped-def]
    """Spend on curtailment what the battery's new setpoint leaves of a new grant."""
    export_kw = sample.solar_kw - sample.demand_kw - max(state.setpoint_kw, 0.0)
    spare_kw = state.grant_kw - max(state.setpoint_kw, 0.0)
    if export_kw > 0 and spare_kw > 0:
        state.price_leave_kw = max(min(state.price_leave_kw, export_kw) - spare_kw, 0.0)


@numba.njit(cache=True)
def excess_kw(state, sample, solar_limit_kw, leave_kw, battery_kw):  # type: ignore[no-untyped-def]
    """The charging that saves solar from curtailment; -inf if none is needed.

    Curtailed sun can't be measured. So while solar is at its limit, the battery takes all the surplus, which
    lets the limit rise.
    """
    # A late figure of the battery's would show each of its steps as a change in the surplus.
    is_late = state.solar_count > 0 and state.meter_sync_score < 0
    demand_kw = state.steady_demand_kw if is_late else sample.demand_kw
    surplus_kw = sample.solar_kw - demand_kw
    if 0 < AT_LIMIT * max(solar_limit_kw, demand_kw + leave_kw) <= sample.solar_kw:
        return max(surplus_kw, sample.battery_kw + PROBE * battery_kw, 0.0)
    # Under a leave below zero, more discharge than this would stand in for the solar that is shed.
    return surplus_kw - leave_kw if surplus_kw > leave_kw or leave_kw < 0 else -math.inf


@numba.njit(cache=True)
def solar_limit_kw(state, sample, bounds, export_kw):  # type: ignore[no-untyped-def]
    """The most that the solar may give to leave this export. `state` has the battery's new setpoint."""
    charging_kw = max(min(sample.battery_kw, state.setpoint_kw), 0.0)
    return max(max(state.steady_demand_kw + charging_kw, 0.0) + export_kw, bounds.needed_solar_kw, 0.0)


@numba.njit(cache=True)
def track_solar(state, uptime_s, sample, was_limit_kw, leave_kw):  # type: ignore[no-untyped-def]
    """Add a sample to the state. Returns the kW by which to stay under the leave, to make up an excess."""
    last = state.solar_samples[(state.solar_count - 1) % _SAMPLES]
    if not 0 <= uptime_s - last[_TIME] <= SOLAR_LATE_S:
        state.solar_count = 0
    seconds, step_kw = uptime_s - last[_TIME] if state.solar_count else 0.0, sample.solar_kw - last[_SOLAR]
    if state.solar_count and abs(step_kw) > CLEAR_STEP * sample.solar_kw + CLEAR_STEP_KW:
        if abs(sample.demand_kw - last[_DEMAND]) < abs(step_kw) / 2:
            state.prompt_steps += 1
        else:  # Once, the load may have stepped with it.
            state.prompt_steps = 1 if state.prompt_steps > 1 else -DOUBTED_STEPS
    row = state.solar_samples[state.solar_count % _SAMPLES]
    row[_TIME], row[_SOLAR], row[_LIMIT] = uptime_s, sample.solar_kw, was_limit_kw
    row[_BATTERY], row[_SETPOINT], row[_LEAVE] = sample.battery_kw, sample.setpoint_kw, leave_kw
    row[_DEMAND] = sample.demand_kw
    was_kw = state.steady_demand_kw if state.solar_count else sample.demand_kw
    state.solar_count += 1

    least_kw, most_kw = _demand_range_kw(state, uptime_s, sample)
    state.steady_demand_kw = min(max(was_kw, least_kw), most_kw)

    recent_leave_kw = _recent(state, _LEAVE, uptime_s - METER_LATE_S)[1]
    over_kw = sample.solar_kw - sample.demand_kw - max(sample.battery_kw, 0.0) - recent_leave_kw
    over_kw = min(over_kw, sample.solar_kw)  # It owes nothing for a leave that it can't reach.
    state.exported_over_kws = max(state.exported_over_kws + over_kw * seconds, 0.0)
    if sample.now_s % INTERVAL_S < seconds:  # A quarter-hour that has ended can't be made up for.
        state.exported_over_kws = 0.0
    owed_kws = max(state.exported_over_kws - EXCUSED_S * max(leave_kw, 0.0), 0.0)
    return owed_kws / MAKE_UP_S


@numba.njit(cache=True)
def _demand_range_kw(state, uptime_s, sample):  # type: ignore[no-untyped-def]
    """The least and the most demand that explain the meter, if the three figures are not of one moment.

    Each change of the limit would otherwise come back as a change of demand, and the limit would swing. So
    the demand is taken to have stayed, as far as recent figures and commands allow. But a figure that has
    been seen to keep up with the meter excuses no fall in demand, which would be exported.
    """
    least_solar_kw, most_solar_kw = _recent(state, _SOLAR, uptime_s - METER_LATE_S)
    least_limit_kw, most_limit_kw = _recent(state, _LIMIT, uptime_s - SOLAR_LATE_S)
    if sample.solar_kw >= AT_LIMIT * least_limit_kw:  # It may have followed any of those limits since.
        least_solar_kw, most_solar_kw = min(least_solar_kw, least_limit_kw), max(most_solar_kw, most_limit_kw)
    most_solar_kw = sample.solar_kw if state.prompt_steps > 0 else most_solar_kw
    most_kw = _recent(state, _BATTERY, uptime_s - METER_LATE_S)[1]
    least_set_kw, most_set_kw = _recent(state, _SETPOINT, uptime_s - METER_LATE_S)
    # A rise in the battery's figure excuses no fall in demand. A late meter then only delays a higher limit.
    least_kw = sample.battery_kw + min(sample.setpoint_kw - most_set_kw, 0.0) * (state.meter_sync_score <= 0)
    most_kw = max(most_kw, sample.battery_kw + sample.setpoint_kw - least_set_kw)
    grid_kw = sample.demand_kw - sample.solar_kw + sample.battery_kw
    return grid_kw + least_solar_kw - most_kw, grid_kw + most_solar_kw - least_kw


@numba.njit(cache=True)
def _recent(state, column, since_s):  # type: ignore[no-untyped-def]
    """The lowest and the highest of a column of the samples since this time."""
    least, most = math.inf, -math.inf
    for number in range(state.solar_count - 1, max(state.solar_count - _SAMPLES, 0) - 1, -1):
        if state.solar_samples[number % _SAMPLES, _TIME] < since_s:
            break
        value = state.solar_samples[number % _SAMPLES, column]
        least, most = min(least, value), max(most, value)
    return least, most


@numba.njit(cache=True)
def shown_charging_kw(battery_kw, grid_kw):  # type: ignore[no-untyped-def]
    """What the farm adds to the live sum of charging, by which the feeder's meters are checked.

    Only charging from the grid counts. A cut in the rest may be curtailed away, and show at no meter.
    """
    return min(battery_kw, max(grid_kw, 0.0))
