"""A farm's grant: the most power that the live signal lets its battery take (P8).

The grant is a lease. It is zero at boot, each signal sets it anew, and nothing of it is saved. With w the
battery's kW, and `measured` its power in the samples that the owner's reading may rest on:

    ceiling = the lowest of (measured + the increments that the owner takes it not to show yet)
    base    = min(setpoint, ceiling), and under a cut at most (1 - cut) * the power measured now
    grant   = max(0, base + increment * w)
    grant   = min(0, min(0, measured now) - discharge * w)    if discharge > 0, or the last grant was < 0

The owner counts the same measured power and the same increments, so the grants add up to no more than its
reading plus the headroom that it shares out. Power that a battery did not take, because it stalled or was
full, is no longer its own. Cuts and discharge build on measured power too, so repeating them does not
compound while a slow battery has yet to answer. What a farm does not take of a grant at once is gone, since
the owner will share it out again, in signals that this farm may miss. So charging rises only at a signal,
unless the last had room for every battery's full power.

Room that two meters have just measured may be taken beyond the award. There a farm takes only BEYOND_AWARD of
each increment. Cuts are alike for all, so awards still rank the room whenever it is scarce. A whole cut may
be a probe of the meters, which must be short. So after one, a farm returns at the full rate to where it was.

LIFE_S after the last signal, only the fallback allowance is left. A farm that was under that climbs to it
slowly, so that an owner which still steers the others sees the rise coming. It first waits for `pause_s`, if
the owner's last reading left no room for the allowances.
"""

import math
from typing import Any, NamedTuple

import numba

from lowmere.core.live.interface import NO_LEASE
from lowmere.core.secagg.live.values import LATE_TICKS, TICK_S

LIFE_S = 25.0  # from a signal's issue; with 3 s between samples, a battery is on its allowance within 30 s
INCREMENT_LIFE_S = 12.0  # from its issue: after that, the owner may have shared out the same headroom again
CLIMB_S = 300.0  # after a lapse, from no charging to the battery's full power
BEYOND_AWARD = 0.25  # Chosen: see journal/decisions/room-beyond-the-awards.md.
BY_METERS_S = LATE_TICKS * TICK_S  # Only two meters give a younger reading, since a sum carries late reports.
RETURN_S = 60.0  # after a whole cut

_ISSUED, _TAKEN, _KW = range(3)
_SAMPLES, _INCREMENTS = 32, 16  # enough for the oldest reading, and for the slowest battery's response
GRANT_FIELDS = [
    ("grant_kw", "f8"),  # negative while the feeder asks for discharge
    ("releases_awards", "i8"),  # whether its last signal did, and has not lapsed
    ("stopped_kw", "f8"),  # the charging that the last whole cut stopped
    ("stopped_s", "f8"),  # and when that cut was last issued
    ("signal_s", "f8"),  # when that signal was issued. All times here are the farm's uptime.
    ("lapses_s", "f8"),  # inf until the first sample
    ("pause_s", "f8"),  # from then until it climbs
    ("kept_kw", "f8"),  # the charging from which it climbs after a lapse
    ("sample_count", "i8"),
    ("samples", "f8", (_SAMPLES, 2)),  # a ring: the time, and the battery's measured kW
    ("increment_count", "i8"),
    ("increments", "f8", (_INCREMENTS, 3)),  # a ring: when each was issued and taken, and its kW
]


class HeardSignal(NamedTuple):
    """A live signal, dated by the farm's uptime. The other fields are those of the owner's `Decision`."""

    issued_s: float
    cut: float = 0.0
    increment: float = 0.0
    discharge: float = 0.0
    reading_age_s: float = 0.0
    response_s: float = 0.0
    pause_s: float = 0.0
    releases_awards: bool = True
    export_cut: float = NO_LEASE
    export_increment: float = 0.0
    export_shed: float = 0.0

    def is_fresh(self, uptime_s: float) -> bool:
        """Whether it has yet to lapse."""
        return uptime_s < self.issued_s + LIFE_S


NO_SIGNAL = HeardSignal(-math.inf)


def long_lapsed(states: Any) -> None:
    """Make farms' states those of farms that have run with no signal for long, and are on their allowance."""
    states["lapses_s"] = -1e9


@numba.njit(cache=True)
def renew_grant(  # type: ignore[no-untyped-def]
    state, uptime_s, measured_kw, setpoint_kw, battery_kw, signal, awarded_kw=math.inf
):
    """Bring `state.grant_kw` up to date at a sample, and return whether charging may rise within it.

    Only a signal that is newer than the last one counts. Charging above `awarded_kw` is beyond the award.
    """
    row = state.sample_count % _SAMPLES
    state.samples[row, 0], state.samples[row, 1] = uptime_s, measured_kw
    state.sample_count += 1
    if state.lapses_s == math.inf:  # A signal that lapsed before the boot must not shorten this wait.
        state.signal_s, state.lapses_s = uptime_s - LIFE_S, uptime_s + LIFE_S
    is_new = state.signal_s < signal.issued_s  # though it may have lapsed while the farm had no sound sample
    if is_new:
        _take(state, uptime_s, measured_kw, setpoint_kw, battery_kw, signal, awarded_kw)
    if is_new or uptime_s < state.lapses_s:
        state.kept_kw = max(min(state.grant_kw, setpoint_kw, measured_kw), 0.0)
    if uptime_s >= state.lapses_s:
        climbed_kw = battery_kw * max(uptime_s - state.lapses_s - state.pause_s, 0.0) / CLIMB_S
        state.grant_kw, state.releases_awards = min(state.kept_kw + climbed_kw, battery_kw), False
    return is_new or signal.increment >= 1 or uptime_s >= state.lapses_s


@numba.njit(cache=True)
def _take(state, uptime_s, measured_kw, setpoint_kw, battery_kw, signal, awarded_kw):  # type: ignore[no-untyped-def]
    state.signal_s, state.lapses_s = signal.issued_s, signal.issued_s + LIFE_S
    state.pause_s, state.releases_awards = signal.pause_s, signal.releases_awards
    if signal.discharge > 0 or state.grant_kw < 0:
        state.grant_kw = min(min(measured_kw, 0.0) - signal.discharge * battery_kw, 0.0)
        return
    base_kw = min(setpoint_kw, _ceiling_kw(state, signal))
    if signal.cut > 0:
        base_kw = min(base_kw, (1 - signal.cut) * measured_kw)
    added_kw = signal.increment * battery_kw if uptime_s <= signal.issued_s + INCREMENT_LIFE_S else 0.0
    was_kw = state.stopped_kw * (signal.issued_s < state.stopped_s + RETURN_S)
    if signal.cut >= 1:
        state.stopped_kw, state.stopped_s = max(was_kw, measured_kw), signal.issued_s
    awarded_kw = max(awarded_kw, was_kw)
    added_kw -= (1 - BEYOND_AWARD) * min(max(base_kw + added_kw - awarded_kw, 0.0), added_kw)
    state.grant_kw = max(base_kw + added_kw, 0.0)
    row = state.increment_count % _INCREMENTS
    state.increments[row, _ISSUED], state.increments[row, _TAKEN] = signal.issued_s, uptime_s
    state.increments[row, _KW] = added_kw
    state.increment_count += 1


@numba.njit(cache=True)
def _ceiling_kw(state, signal):  # type: ignore[no-untyped-def]
    """The least that the owner can have counted for this battery.

    Its figure is from the time of the signal's oldest reading, or a whole number of ticks later. The first
    sample after each of those times stands for it, with the increments that the owner counts, by their issue.
    The other samples since then only show a stall, so they get the increments by when the farm took them.
    """
    oldest_s = signal.issued_s - signal.reading_age_s
    read_s = oldest_s + signal.reading_age_s // TICK_S * TICK_S
    ceiling_kw, later_kw = math.inf, state.samples[(state.sample_count - 1) % _SAMPLES, 1]
    for sample in range(state.sample_count - 1, max(state.sample_count - _SAMPLES, 0) - 1, -1):
        sampled_s, measured_kw = state.samples[sample % _SAMPLES, 0], state.samples[sample % _SAMPLES, 1]
        while sampled_s <= read_s and read_s > oldest_s - TICK_S / 2:
            ceiling_kw = min(ceiling_kw, later_kw + _added_kw(state, _ISSUED, read_s - signal.response_s))
            read_s -= TICK_S
        ceiling_kw = min(ceiling_kw, measured_kw + _added_kw(state, _TAKEN, sampled_s - signal.response_s))
        if sampled_s <= oldest_s:
            break
        later_kw = measured_kw
    return ceiling_kw


@numba.njit(cache=True, inline="always")
def _added_kw(state, column, since_s):  # type: ignore[no-untyped-def]
    """The increments that were issued, or taken, after this time."""
    added_kw = 0.0
    for number in range(state.increment_count - 1, max(state.increment_count - _INCREMENTS, 0) - 1, -1):
        if state.increments[number % _INCREMENTS, column] <= since_s:
            break
        added_kw += state.increments[number % _INCREMENTS, _KW]
    return added_kw
