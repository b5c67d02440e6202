"""The control step: one sample of a farm's meter goes in, and the battery's kW comes out.

`turn` validates a sample, and takes a `step` on it. `decide.py` can only make its result smaller.
A real farm calls it every 3 s, and the simulators every 10 s. It does no I/O, and keeps what it remembers in
a `STATE` record.

The planner thinks in quarter-hour means, but a milking plant starts in a second. So at every sample, with
`limit` the award while a fresh live signal releases it, the connection while two meters' signal does, and the
fallback allowance otherwise:

    battery <= grant                                  see grant.py; even from its own surplus sun
    battery <= max(room(limit), -charged / soon)      and, if it charges, <= limit - load
    battery <= room(share)                            in fallback
    battery <= max(0, import_kw - load)               a fuse knows no means
    battery <= the site's own limit - load            nor does that, so it may call for discharge
    battery <= room(peak limit)                       with a demand charge; see peak_limit.py
    battery >= -load                                  it never discharges into the grid, or below its backup
    room(bound) = bound - load + (bound - mean draw so far) * covered / left

`covered` and `left` are the sampled and the remaining time of the interval, `charged` is the net energy
that the battery has taken in it so far, and `soon` is about SOON_S.

`room` is the power that ends the interval with its mean draw at the bound, if the load stays. So when the
load jumps, the battery first backs off and then gives back what it has charged in this interval. A mean that
is already over the limit is made good `soon`, and not over all that is `left`: later the load may be too high
for that, or too low to take any discharge. What it charged under a grant fitted the feeder's measured draw,
so a lapse asks for none of that back.

The limit on solar is set in the same turn (export.py). Charging is then bounded once more, by the load that
this limit will leave, so that the two commands together keep every bound.
"""

import math
from typing import NamedTuple

import numba
import numpy as np

from lowmere.core.control.export import (
    excess_kw,
    leave_kw,
    lower_price_leave,
    may_curtail_for_price,
    shown_charging_kw,
    solar_limit_kw,
    track_solar,
)
from lowmere.core.control.grant import BY_METERS_S, LIFE_S, renew_grant
from lowmere.core.control.meter_validator import HUGE_IMPORT, LEAST_MOVE_KW, validate
from lowmere.core.control.planner import BatteryParams, Targets, move_kw
from lowmere.core.control.tracking import (
    BATTERY,
    COVERED,
    DEMAND,
    DRAW,
    FIGURE,
    INTERVAL,
    LATE_S,
    LOAD,
    SETPOINT,
    SOLAR,
    STEADY_S,
    TIME,
    ControlSample,
    track,
)
from lowmere.core.grid.site import INTERVALS_PER_HOUR
from lowmere.core.grid.time import INTERVAL_S

SOON_S = 15.0  # or twice that if a figure is late, since the making up is then seen late too
# A correction is spread over at least this many of the battery's response times, or it would overshoot.
RESPONSES = 3.0
# Of the connection: a smaller excess may be a meter's noise, while the battery charges right up to it.
METER_NOISE = 0.02
WATT_KW = 0.001  # No meter shows less, so a rise by halves takes the last of the room whole.
LEAST_LEFT_S = 6.0  # a command lasts a few seconds, however little of the interval is left
# Discharge slows as the charge nears `backup_kwh`, so that a late gauge or a last command can't go below it.
BACKUP_TAPER_S = 45.0
# A refill starts when the backup is short by either part: of the battery, or of the backup. The second does
# not count a fall that our own discharge caused, or a coarse gauge would make the battery cycle.
REFILL_SLACK, REFILL_PART = 0.02, 0.05


class Bounds(NamedTuple):
    """What binds a farm's battery in one interval. Limits are on the farm's draw, in kW."""

    allowance_kw: float  # the fallback allowance, which needs no signal; -inf where it may not charge
    award_kw: float  # what the sale gave it, which only a grant releases
    share_kw: float = math.inf  # finite only in fallback
    import_kw: float = math.inf  # the connection, which bounds every sample and not just the mean
    backup_kwh: float = 0.0
    export_share_kw: float = math.inf  # what it may export with no lease; finite only under an export cap
    export_kw: float = 0.0  # the connection that way
    needed_export_kw: float = 0.0  # what it may export with no lease, since an import cap needs that solar
    site_limit_kw: float = math.inf  # its own timed limit now. `import_kw` has it, and `share_kw` its mean
    measured_kw: float = -math.inf  # what a grant may release in place of the award, if two meters steer
    export_costs: float = 0.0  # 1 while export costs money, if the farm can curtail
    needed_solar_kw: float = 0.0  # that an import cap needs, and that no cap on export may take away


class StepInputs(NamedTuple):
    """What the control step needs besides its sample. It changes only when the farm plans again."""

    targets: Targets
    bounds: Bounds
    battery: BatteryParams  # its kWh is the part above the backup


IDLE = StepInputs(Targets(), Bounds(-math.inf, -math.inf), BatteryParams(0.0, 0.0, 1.0, 0.0))


@numba.njit(cache=True)
def turn(state, clocks, figures, ratings, inputs, signal):  # type: ignore[no-untyped-def]
    """The validator's verdict on a sample. The battery's kW until the next is left in `state.setpoint_kw`.

    `clocks` is the time and the uptime in s. `figures` is the meter's, the solar's and the battery's kW, and
    the stored kWh. `signal` is the newest `HeardSignal`, however old.
    """
    (now_s, uptime_s), (grid_kw, solar_kw, battery_kw, stored_kwh) = clocks, figures
    verdict, throttle = validate(state, uptime_s, grid_kw, solar_kw, battery_kw, ratings)
    was_kw, state.setpoint_kw = state.setpoint_kw, 0.0
    was_limit_kw = state.solar_limit_kw
    state.solar_limit_kw = max(inputs.bounds.export_share_kw, inputs.bounds.needed_solar_kw)
    if verdict <= HUGE_IMPORT:
        demand_kw = grid_kw - battery_kw + solar_kw
        if state.is_shadow:  # What it charges by itself is load (P3). Its discharge can't be counted on.
            demand_kw, battery_kw = demand_kw + max(battery_kw, 0.0), was_kw
        sample = ControlSample(now_s, demand_kw, solar_kw, battery_kw, was_kw, stored_kwh)
        awarded_kw = np.inf
        if passes_award(inputs.bounds, signal):
            awarded_kw, inputs = (
                max(inputs.bounds.award_kw - demand_kw + solar_kw, 0.0),
                _with_award(inputs, inputs.bounds.measured_kw),
            )
            state.passed_in = now_s // INTERVAL_S
        was_signal_s = state.signal_s
        may_rise = renew_grant(state, uptime_s, battery_kw, was_kw, ratings.battery_kw, signal, awarded_kw)
        exported_kw, least_kw, state.shown_kw = np.inf, -np.inf, figures[2]
        if inputs.bounds.export_share_kw < np.inf:
            exported_kw = leave_kw(state, uptime_s, sample, inputs.bounds, signal)
        else:
            state.exported_over_kws = 0.0  # Only a cap's excess is made up for.
        is_priced = may_curtail_for_price(state, inputs.bounds, signal)
        if not is_priced:
            state.price_leave_kw = np.inf
        if state.price_leave_kw < np.inf and inputs.bounds.award_kw < 0:
            inputs = _with_award(inputs, 0.0)  # Curtailment has raised the draw, under grants of its own.
        exported_kw = min(exported_kw, state.price_leave_kw)
        if exported_kw < np.inf:
            state.shown_kw = shown_charging_kw(figures[2], grid_kw)
            least_kw = excess_kw(state, sample, was_limit_kw, exported_kw, inputs.battery.kw)
        if uptime_s < signal.issued_s + LIFE_S:
            inputs = _without_required_discharge(inputs)
        state.setpoint_kw = throttle * step(state, sample, inputs, least_kw) + 0.0  # never -0.0
        if not may_rise:
            state.setpoint_kw = min(state.setpoint_kw, max(was_kw, 0.0))
        if is_priced and state.signal_s > was_signal_s:
            lower_price_leave(state, sample)
        exported_kw = min(exported_kw, state.price_leave_kw)
        if exported_kw < np.inf:
            kept_kw = exported_kw - track_solar(state, uptime_s, sample, was_limit_kw, exported_kw)
            _limit_solar(state, sample, inputs.bounds, was_limit_kw, kept_kw)
    else:
        state.price_leave_kw = np.inf
    return verdict


@numba.njit(cache=True)
def _limit_solar(state, sample, bounds, was_limit_kw, export_kw):  # type: ignore[no-untyped-def]
    """Set the limit on solar that leaves this export, and fit the new setpoint to the load under it."""
    export_kw = max(export_kw, -bounds.import_kw)
    most_draw_kw = bounds.award_kw if state.releases_awards else bounds.allowance_kw
    most_draw_kw = min(most_draw_kw, bounds.share_kw, bounds.import_kw)
    if export_kw < -most_draw_kw and solar_limit_kw(state, sample, bounds, export_kw) < sample.solar_kw:
        state.setpoint_kw = min(state.setpoint_kw, 0.0)  # Curtailment alone takes the draw past its bound.
    state.solar_limit_kw = limit_kw = solar_limit_kw(state, sample, bounds, export_kw)
    # The first figure is right if the inverter obeys at once, and the second if it is still catching up.
    lost_kw = max(min(sample.solar_kw, was_limit_kw) - limit_kw, 0.0)
    room_kw = max(most_draw_kw - max(state.load_kw + lost_kw, state.steady_demand_kw - limit_kw), 0.0)
    if limit_kw < sample.solar_kw and state.setpoint_kw > room_kw:
        state.setpoint_kw = state.draw_room_kw = room_kw


@numba.njit(cache=True, inline="always")
def passes_award(bounds, signal):  # type: ignore[no-untyped-def]
    """Whether a grant may go beyond the award, into room that two meters have just measured (P8)."""
    is_measured = signal.releases_awards and signal.reading_age_s < BY_METERS_S
    return is_measured and bounds.measured_kw > bounds.award_kw


@numba.njit(cache=True, inline="always")
def _with_award(inputs, award_kw):  # type: ignore[no-untyped-def]
    targets, bounds, battery = inputs
    return StepInputs(targets, Bounds(bounds[0], award_kw, *bounds[2:]), battery)


@numba.njit(cache=True, inline="always")
def _without_required_discharge(inputs):  # type: ignore[no-untyped-def]
    """That discharge rests on a forecast. A fresh signal rests on a measurement, and asks for its own."""
    targets, bounds, battery = inputs
    return StepInputs(Targets(targets[0], targets[1], targets[2], 0.0, *targets[4:]), bounds, battery)


@numba.njit(cache=True)
def step(state, sample, inputs, least_kw=-math.inf):  # type: ignore[no-untyped-def]
    """The battery's kW until the next sample; positive is charging.

    `state` is a `STATE` record that holds the grant, and is updated. Whatever its plan, it wants to store
    `least_kw`, which would otherwise be curtailed.
    """
    targets, bounds, battery = inputs
    track(state, sample, _saving_per_h(sample, targets, battery))
    limit_kw = bounds.award_kw if state.releases_awards else bounds.allowance_kw
    load_kw, left = _load_range_kw(state)[1], _left(state)
    usable_kwh = min(max(sample.stored_kwh - bounds.backup_kwh, 0.0), battery.kwh)
    if targets.peak_limit_kw < np.inf:  # It is on the interval's mean, so what was drawn over it is made up.
        pace = state.mean[COVERED] / INTERVAL_S / left
        figures = targets[:-1] + (_room_kw(state, 0.0, targets.peak_limit_kw, pace),)  # noqa: RUF005
        targets = Targets(*figures)
    planned_kw, needed_kw = move_kw(targets, usable_kwh, load_kw, limit_kw, battery, left), -math.inf
    slack_kwh = min(REFILL_SLACK * (battery.kwh + bounds.backup_kwh), battery.kwh)  # All backup can't cycle.
    short_kwh = bounds.backup_kwh - max(sample.stored_kwh, 0.0)
    if sample.setpoint_kw < 0:
        state.spent_to_kwh = sample.stored_kwh
    is_used = short_kwh > REFILL_PART * bounds.backup_kwh and sample.stored_kwh < state.spent_to_kwh
    state.is_refilling = short_kwh > 0 and (state.is_refilling > 0 or is_used or short_kwh > slack_kwh)
    if state.is_refilling:
        needed_kw = short_kwh * INTERVALS_PER_HOUR / battery.efficiency / left
        needed_kw = min(needed_kw, max(targets.peak_limit_kw - load_kw, 0.0))
    if least_kw > 0 or state.is_shedding:
        filling_kw = (battery.kwh - usable_kwh) / battery.efficiency * 3600 / BACKUP_TAPER_S
        needed_kw = max(needed_kw, min(least_kw, filling_kw))
    power_kw = bounded_kw(state, sample, max(planned_kw, needed_kw), bounds, battery)
    if load_kw < 0 < power_kw < planned_kw and targets.export_price > targets.import_price:
        # A charge that is cut loses its cheap part, from the grid. What is left may not pay.
        planned_kw = move_kw(targets, usable_kwh, load_kw, load_kw + power_kw, battery, left)
        return min(power_kw, max(planned_kw, needed_kw))
    return power_kw


@numba.njit(cache=True)
def bounded_kw(state, sample, wanted_kw, bounds, battery):  # type: ignore[no-untyped-def]
    """As much of `wanted_kw` as the bounds and the grant allow. Unsampled time counts as at the bound."""
    limit_kw = mean_limit_kw = bounds.allowance_kw
    if state.releases_awards:
        limit_kw = mean_limit_kw = bounds.award_kw
        state.awarded_in = state.mean[INTERVAL]
    elif state.awarded_in == state.mean[INTERVAL]:
        mean_limit_kw = max(limit_kw, bounds.award_kw)
    if state.awarded_in == state.passed_in == state.mean[INTERVAL]:
        mean_limit_kw = max(mean_limit_kw, bounds.measured_kw)
    (least_load_kw, load_kw), left = _load_range_kw(state), _left(state)
    into_s, covered_s = state.now_s % INTERVAL_S, state.mean[COVERED]
    pace = past_to_left = covered_s / INTERVAL_S / left
    if mean_limit_kw > -np.inf and _spare_kw(state, mean_limit_kw) < 0:
        soon_s = max(SOON_S * (2 if state.meter_sync_score < 0 else 1), RESPONSES * state.response_s)
        pace = covered_s / min(soon_s, INTERVAL_S - into_s)
    if state.keeps_full and bounds.share_kw < np.inf and state.peak_kw <= bounds.share_kw:
        pace = past_to_left = 0.0  # Its load keeps to the share, so any excess was charged before fallback.
    charged_kw = state.mean[BATTERY] + _in_doubt_kw(state, -state.opening[BATTERY], state.opening[COVERED])
    shown_load_kw = sample.demand_kw - sample.solar_kw
    # As far as the connection goes, a rise at the meter that the battery's figure lacks is always load.
    connection_kw = _connection_room_kw(state, max(load_kw, shown_load_kw), bounds.import_kw)
    if state.meter_sync_score < -LEAST_MOVE_KW:
        connection_kw = min(
            _connection_room_kw(state, max(load_kw, shown_load_kw - WATT_KW), bounds.import_kw),
            max(_rise_limit_kw(state, bounds.import_kw), sample.setpoint_kw, 0.0),
        )
    draw_kw = min(
        max(min(limit_kw, bounds.share_kw) - load_kw, 0.0),
        # Load that may be only a late figure's doing cuts nothing, but it allows no rise either.
        max(min(limit_kw, bounds.share_kw) - shown_load_kw, sample.setpoint_kw, 0.0),
        max(_room_kw(state, load_kw, mean_limit_kw, pace), -charged_kw * pace),
        _room_kw(state, load_kw, bounds.share_kw, past_to_left),
        bounds.site_limit_kw - load_kw,
    )
    state.connection_room_kw, state.draw_room_kw = connection_kw, draw_kw if limit_kw > -np.inf else limit_kw
    power_kw = min(wanted_kw, battery.kw, connection_kw, draw_kw)
    most_out_kw = max(0.0, min(battery.kw, least_load_kw))
    power_kw = min(power_kw, max(state.grant_kw, -most_out_kw))
    taper_s = max(BACKUP_TAPER_S, RESPONSES * state.response_s)
    lasts = max(left, taper_s / INTERVAL_S) if bounds.backup_kwh else 1 - into_s / INTERVAL_S
    lasting_kw = (sample.stored_kwh - bounds.backup_kwh) * battery.efficiency * INTERVALS_PER_HOUR / lasts
    # Waiting for a rise to fill the recent samples keeps a spike from being answered with an export. But at
    # full power there is no catching up, so it waits only if the mean has that much to spare under the share.
    over_kw = min(battery.kw, state.load_kw - bounds.share_kw)
    if over_kw > most_out_kw and over_kw * STEADY_S > _spare_kw(state, bounds.share_kw) * covered_s:
        most_out_kw = over_kw
    # A guess that the meter is late may only make discharge smaller. The battery's figure may be late too.
    most_out_kw = min(most_out_kw, shown_load_kw + max(sample.battery_kw - sample.setpoint_kw, 0.0))
    return max(power_kw, -max(0.0, min(most_out_kw, lasting_kw))) + 0.0  # never -0.0


@numba.njit(cache=True, inline="always")
def _saving_per_h(sample, targets, battery):  # type: ignore[no-untyped-def]
    """The bill with an idle battery, less the bill with this one and its wear."""
    idle_kw = sample.demand_kw - sample.solar_kw
    draw_kw = idle_kw + sample.battery_kw
    idle = idle_kw * (targets.import_price if idle_kw > 0 else targets.export_price)
    run = draw_kw * (targets.import_price if draw_kw > 0 else targets.export_price)
    return idle - run + battery.wear_per_kwh * min(sample.battery_kw, 0.0)


@numba.njit(cache=True, inline="always")
def _left(state):  # type: ignore[no-untyped-def]
    """The part of the interval that is still to come."""
    return max(INTERVAL_S - state.now_s % INTERVAL_S, LEAST_LEFT_S) / INTERVAL_S


@numba.njit(cache=True, inline="always")
def _load_range_kw(state):  # type: ignore[no-untyped-def]
    """The lowest and the highest load of the recent samples."""
    least_kw, most_kw = np.inf, -np.inf
    for row in range(state.count):
        least_kw, most_kw = min(least_kw, state.recent[row, LOAD]), max(most_kw, state.recent[row, LOAD])
    return least_kw, most_kw


@numba.njit(cache=True, inline="always")
def _rise_limit_kw(state, import_kw):  # type: ignore[no-untyped-def]
    """The most to which charging may rise within the connection, once a figure has been seen to be late.

    A late meter may be showing the battery's lowest recent power. Behind a late battery figure a rise counts
    twice, as load too. So each takes only half of the room, and none has to be taken back.
    """
    recent, last = state.recent, state.count - 1
    room_kw = import_kw - recent[last, DRAW]
    most_kw = min(recent[last, FIGURE], recent[last, SETPOINT]) + (room_kw + WATT_KW) / 2
    for row in range(state.count):
        if recent[row, TIME] >= state.now_s - LATE_S:
            most_kw = min(most_kw, recent[row, FIGURE] + room_kw)
    return most_kw


@numba.njit(cache=True)
def _connection_room_kw(state, load_kw, import_kw):  # type: ignore[no-untyped-def]
    """The most charging that keeps the meter within the connection.

    A figure over it is never put down to lateness: all of the excess comes off at once. It comes off the
    lowest recent setpoint, since a late meter may be showing that one, and not the present one.
    """
    recent, least_kw = state.recent, np.inf
    for row in range(state.count):
        least_kw = min(least_kw, recent[row, SETPOINT])
        if recent[row, DRAW] > (1 + METER_NOISE) * import_kw:
            load_kw = max(load_kw, recent[row, DRAW] - least_kw)
        elif recent[row, DRAW] > import_kw:
            load_kw = max(load_kw, recent[row, DRAW] - recent[row, SETPOINT])
    return max(import_kw - load_kw, 0.0)


@numba.njit(cache=True)
def _room_kw(state, load_kw, bound_kw, pace):  # type: ignore[no-untyped-def]
    return bound_kw if np.isinf(bound_kw) else bound_kw - load_kw + _spare_kw(state, bound_kw) * pace


@numba.njit(cache=True)
def _spare_kw(state, bound_kw):  # type: ignore[no-untyped-def]
    """By how much the mean draw so far is surely under the bound."""
    mean, opening = state.mean, state.opening
    opening_draw_kw = opening[DEMAND] - opening[SOLAR] + opening[BATTERY]
    opening_kw = _in_doubt_kw(state, bound_kw - opening_draw_kw, opening[COVERED])
    unseen_kw = _in_doubt_kw(state, state.peak_kw - bound_kw, LATE_S)  # The peak may be back already.
    return bound_kw - (mean[DEMAND] - mean[SOLAR] + mean[BATTERY]) - opening_kw - unseen_kw


@numba.njit(cache=True)
def _in_doubt_kw(state, power_kw, seconds):  # type: ignore[no-untyped-def]
    """The largest error that meter lag can cause in the interval's running mean; 0 if none is detected."""
    if state.meter_sync_score >= 0 or not state.mean[COVERED]:
        return 0.0
    return max(power_kw, 0.0) * min(seconds / state.mean[COVERED], 1.0)
