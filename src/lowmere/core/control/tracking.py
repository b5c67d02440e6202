"""What the control step remembers of a farm's samples: the last few seconds, and the interval's means so far.

The state is a numpy record, so that compiled code can step one farm or a whole feeder of them.
"""

from typing import Any, NamedTuple

import numba
import numpy as np

from lowmere.core.control.export import EXPORT_FIELDS
from lowmere.core.control.grant import GRANT_FIELDS
from lowmere.core.grid.time import INTERVAL_S

# A figure is one device's reported value. It is late if it trails the other device's.
# The load is the meter less the battery, and the two are not read at one instant. If our own charging is
# taken for a fall in the load, that invites more. So the worst load of this long counts.
STEADY_S = 15.0
LATE_S = 13.0  # by which one of the two figures may trail the other: ten seconds, and a sample
LONGEST_GAP_S = 30.0  # between samples; nothing is known of a longer one
_FADE = 0.999  # by which each sample multiplies `meter_sync_score`: it halves in about half an hour
_MOST_RECENT = 24

TIME, DRAW, FIGURE, SETPOINT, LOAD = range(5)  # columns of a recent sample; FIGURE is the battery's kW
INTERVAL, BEGAN, COVERED, DEMAND, SOLAR, BATTERY, SAVING = range(7)  # an `IntervalMean`, as an array
STATE = np.dtype(
    [
        ("now_s", "f8"),
        ("peak_kw", "f8"),  # of the load, in this interval
        ("load_kw", "f8"),  # at the last sample
        ("meter_sync_score", "f8"),  # kW, fading: positive while meter and battery report in step
        ("response_s", "f8"),  # that the battery takes to answer a setpoint; a real farm measures it
        ("mean", "f8", 7),
        ("opening", "f8", 7),  # the mean's first LATE_S, which a late figure fills from the interval before
        ("ended", "f8", 7),  # the interval that the last sample closed; its number is -1 if there is none
        ("count", "i8"),
        ("recent", "f8", (_MOST_RECENT, 5)),  # the samples of the last STEADY_S, oldest first
        ("setpoint_kw", "f8"),  # as last commanded
        ("connection_room_kw", "f8"),  # the most charging that the connection allowed at the last step
        ("draw_room_kw", "f8"),  # the same for the co-op's limit; -inf where charging is closed
        ("awarded_in", "f8"),  # the last interval in which a signal released its award
        ("passed_in", "f8"),  # and room beyond that
        ("is_refilling", "i8"),  # its backup
        ("spent_to_kwh", "f8"),  # the charge at which its own last discharge ended
        ("keeps_full", "i8"),  # at the farmer's wish
        *GRANT_FIELDS,
        *EXPORT_FIELDS,
        ("is_shadow", "i8"),  # if so nothing is commanded, and the setpoint stands for the battery's power
        # The site meter validator's:
        ("largest_kw", "f8"),  # of the figures that were believed, fading
        ("largest_s", "f8"),  # when that was last brought up to date
        ("wild_since_s", "f8"),  # since when every figure has been far larger
        ("still_kw", "f8"),  # the meter's last figure
        ("still_since_s", "f8"),  # since when it has not changed
        ("still_battery_kw", "f8"),  # the battery's power that goes with it
        ("still_solar_kw", "f8"),  # and the solar's
        ("moved_s", "f8"),  # when the battery left that power
    ]
)


class ControlSample(NamedTuple):
    """A farm at one moment. It stands for the time since the sample before."""

    now_s: float
    demand_kw: float
    solar_kw: float
    battery_kw: float  # as measured; positive is charging
    setpoint_kw: float  # as last commanded
    stored_kwh: float


class Flows(NamedTuple):
    """A farm's power, in kW."""

    demand_kw: float = 0.0
    solar_kw: float = 0.0
    battery_kw: float = 0.0


class IntervalMean(NamedTuple):
    """One interval, so far."""

    interval: int
    began_s: float  # at its first sample
    covered_s: float = 0.0
    mean: Flows = Flows()
    saving: float = 0.0  # against an idle battery


def new_states(count: int) -> Any:
    """An array of `STATE` records that have seen no sample."""
    states = np.zeros(count, STATE)
    states["now_s"] = states["peak_kw"] = states["largest_s"] = states["signal_s"] = -np.inf
    states["awarded_in"], states["lapses_s"] = -1, np.inf
    states["solar_limit_kw"], states["export_signal_s"] = np.inf, -np.inf
    states["spent_to_kwh"] = states["price_leave_kw"] = np.inf
    states["wild_since_s"], states["still_kw"] = np.inf, np.nan
    for mean in ("mean", "opening", "ended"):
        states[mean][:, INTERVAL] = -1
    return states


def copy_of(state: Any) -> Any:
    """A copy of one record. numpy's own goes field by field, and takes twenty times as long."""
    return np.frombuffer(bytearray(state.tobytes()), STATE)[0]


def interval_means(state: Any) -> list[IntervalMean]:
    """The means that the last sample changed. The last is the interval in progress."""
    rows = (state[name].tolist() for name in ("ended", "mean"))
    return [IntervalMean(int(i), s, c, Flows(*kw), saved) for i, s, c, *kw, saved in rows if i >= 0]


def interval_savings(state: Any) -> list[tuple[int, float]]:
    """Of each of the `interval_means`, just its interval and its saving."""
    rows = state["ended"].tolist(), state["mean"].tolist()
    return [(int(row[INTERVAL]), row[SAVING]) for row in rows if row[INTERVAL] >= 0]


def highest_load_kw(state: Any) -> float:
    """The highest load of the last STEADY_S."""
    return float(state["recent"][: state["count"], LOAD].max())


def resume(state: Any, mean: IntervalMean) -> None:
    """Take up an interval that was in progress before a restart."""
    state["mean"] = (*mean[:3], *mean.mean, mean.saving)


@numba.njit(cache=True)
def track(state, sample, saving_per_h):  # type: ignore[no-untyped-def]
    """Add a sample to the state."""
    now_s, mean = sample.now_s, state.mean
    seconds, state.now_s = now_s - state.now_s, now_s
    if not 0 <= seconds <= LONGEST_GAP_S:
        seconds, state.count = 0.0, 0
    _remember(state, sample)
    state.ended[INTERVAL] = -1
    if now_s // INTERVAL_S != mean[INTERVAL]:
        before_s = seconds - now_s % INTERVAL_S
        if before_s > 0:
            _add(mean, sample, before_s, saving_per_h)
            _copy(mean, state.ended)
            seconds -= before_s
        for column in range(len(mean)):
            mean[column] = 0.0
        mean[INTERVAL], mean[BEGAN], state.peak_kw = now_s // INTERVAL_S, now_s, -np.inf
    _add(mean, sample, seconds, saving_per_h)
    state.peak_kw = max(state.peak_kw, state.load_kw)
    if mean[COVERED] <= LATE_S:
        _copy(mean, state.opening)


@numba.njit(cache=True)
def _remember(state, sample):  # type: ignore[no-untyped-def]
    recent, old = state.recent, 1 if state.count == _MOST_RECENT else 0
    while old < state.count and recent[old, TIME] < sample.now_s - STEADY_S:
        old += 1
    state.count -= old
    for row in range(state.count):
        for column in range(recent.shape[1]):
            recent[row, column] = recent[row + old, column]
    draw_kw, row = sample.demand_kw - sample.solar_kw + sample.battery_kw, state.count
    state.load_kw = _paired_load_kw(state, sample, draw_kw)
    recent[row, TIME], recent[row, DRAW], recent[row, FIGURE] = sample.now_s, draw_kw, sample.battery_kw
    recent[row, SETPOINT], recent[row, LOAD] = sample.setpoint_kw, state.load_kw
    state.count += 1


@numba.njit(cache=True)
def _paired_load_kw(state, sample, draw_kw):  # type: ignore[no-untyped-def]
    """The load, when the meter's figure may come later than the battery's, or the other way round.

    Each step of the battery then looks like a change of load, and answering that makes another step. So the
    load is taken to have stayed, as far as a recent figure or setpoint of the battery can explain the meter.
    That can hide a real change for LATE_S, but not from the means, which count the figures as they come.
    """
    recent, last, figure_kw = state.recent, state.count - 1, sample.battery_kw
    if last < 0 or sample.now_s - recent[last, TIME] > LATE_S:
        return sample.demand_kw - sample.solar_kw
    battery_kw = figure_kw
    if state.meter_sync_score <= 0:  # late, or not yet known
        # A late meter shows an earlier figure. A late figure has yet to show a change of setpoint.
        least_kw = most_kw = least_coming_kw = most_coming_kw = figure_kw
        for row in range(state.count):
            if sample.now_s - recent[row, TIME] <= LATE_S:
                least_kw, most_kw = min(least_kw, recent[row, FIGURE]), max(most_kw, recent[row, FIGURE])
                moved_kw = figure_kw + sample.setpoint_kw - recent[row, SETPOINT]
                least_coming_kw, most_coming_kw = (
                    min(least_coming_kw, moved_kw),
                    max(most_coming_kw, moved_kw),
                )
        coming_kw = min(max(sample.setpoint_kw, least_coming_kw), most_coming_kw)
        battery_kw = min(max(draw_kw - state.load_kw, min(least_kw, coming_kw)), max(most_kw, coming_kw))
    rise_kw, step_kw = draw_kw - recent[last, DRAW], figure_kw - recent[last, FIGURE]
    state.meter_sync_score = _FADE * state.meter_sync_score + abs(rise_kw) - abs(rise_kw - step_kw)
    return draw_kw - battery_kw


@numba.njit(cache=True, inline="always")
def _add(mean, sample, seconds, saving_per_h):  # type: ignore[no-untyped-def]
    mean[COVERED] += seconds
    weight = seconds / mean[COVERED] if mean[COVERED] else 1.0
    mean[DEMAND] += weight * (sample.demand_kw - mean[DEMAND])
    mean[SOLAR] += weight * (sample.solar_kw - mean[SOLAR])
    mean[BATTERY] += weight * (sample.battery_kw - mean[BATTERY])
    mean[SAVING] += saving_per_h * seconds / 3600


@numba.njit(cache=True, inline="always")
def _copy(source, target):  # type: ignore[no-untyped-def]
    for column in range(len(source)):
        target[column] = source[column]
