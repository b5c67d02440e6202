"""Why a battery gets its setpoint. `decide` is the only place that sets it. Pure: no I/O, and no memory.

1. The plan wants a power, and the compiled step (`step.py`) keeps that within the farm's `Limit`s: its
   connection, its own timed limit, the co-op's limit on its draw, and its grant. Studies run only this step.
2. Each condition that a check has found bounds the power, by its row in `health.py`.
3. A battery that answers late must leave its grant early.

The lowest bound wins, and its name is the reason that the farmer is shown.
"""

import math
from enum import Enum
from typing import Any, NamedTuple

from lowmere.core.control.health import Condition, Health, least_step_kw
from lowmere.core.grid.site import RESPONSE_STEP_S
from lowmere.core.secagg.live.values import TICK_S

COMMAND_TIMEOUT_S = 15.0  # after which the battery stops by itself, if we have died
SIGNAL_SLACK_S = 4.0  # for a signal that comes late, where the battery would overrun its grant anyway
NEAR, NEAR_KW = 0.02, 0.5  # of the battery's kW, and at least: a limit that is this near has been reached


class Limit(Enum):
    """What bounds a sound battery. Each value is for the farmer, after "It is held back, as"."""

    CLOSED = "the co-op has not opened charging at this time"
    SITE = "the farm is drawing all that the network operator's limit for it allows"
    CONNECTION = "the farm's connection can take no more"
    DRAW = "the farm is drawing all that the co-op's limit allows"
    GRANT = "{network} has no more room for it for now"
    GRANT_ENDING = "its grant is about to lapse, and the battery answers late"


class Bound(NamedTuple):
    """The most that a battery may charge and discharge, for one named reason. Both are 0 or more."""

    name: Limit | Condition
    charge_kw: float = math.inf
    discharge_kw: float = math.inf


class Lease(NamedTuple):
    """How long charging above the fallback allowance may last."""

    left_s: float = math.inf  # until a command under the newest signal must have run out
    life_s: float = math.inf  # the same, at that signal's issue
    firm_kw: float = math.inf  # the charging that needs no signal
    response_s: float = 0.0  # that the battery takes to answer


class Decision(NamedTuple):
    """What to send to the battery, and why."""

    setpoint_kw: float = 0.0  # positive is charging
    hold_s: int = 1  # after which it runs out. If 0, nothing is sent, and the last command runs out.
    must_stop: bool = False  # with no timer renewed, since it may not be taking its zeros
    reason: Limit | Condition | None = None  # the bound that it has reached; None if it follows its plan


def decide(
    state: Any, rated_kw: float, health: Health, lease: Lease, site_limit_kw: float = math.inf
) -> Decision:
    """The battery's setpoint, after the control step has left its own result in `state`."""
    stepped_kw, step_kw = float(state["setpoint_kw"]), least_step_kw(rated_kw)
    bounds = [
        Bound(name, min(name.charge * step_kw, charge_kw), min(name.discharge * step_kw, discharge_kw))
        for name, _, charge_kw, discharge_kw in health.found.values()
    ]
    # A new limit on either direction is one more `Bound` in this list, and one more name in `Limit`.
    setpoint_kw, reason = _lowest(stepped_kw, bounds)
    hold_s, firm_kw = _timed(setpoint_kw, lease)
    if firm_kw < setpoint_kw:
        setpoint_kw, reason = firm_kw, Limit.GRANT_ENDING
    state["setpoint_kw"] = setpoint_kw  # The next step, and the next grant, build on it.
    must_stop = Condition.STOPPED in health or (Condition.OVERDUE in health and not setpoint_kw)
    reason = reason or _reached_limit(state, stepped_kw, rated_kw, site_limit_kw)
    return Decision(setpoint_kw, hold_s, must_stop, reason)


def _lowest(wanted_kw: float, bounds: list[Bound]) -> tuple[float, Limit | Condition | None]:
    """As much of the wanted power as all bounds allow, and the name of the one that cut it."""
    most_kw, reason = abs(wanted_kw), None
    for name, charge_kw, discharge_kw in bounds:
        if (bound_kw := charge_kw if wanted_kw > 0 else discharge_kw) < most_kw:
            most_kw, reason = bound_kw, name
    return math.copysign(most_kw, wanted_kw) + 0.0, reason  # never -0.0


def _reached_limit(state: Any, stepped_kw: float, rated_kw: float, site_limit_kw: float) -> Limit | None:
    """The limit on charging that the step has reached. A plan that knows of one stops just short."""
    near_kw = stepped_kw + max(NEAR * rated_kw, NEAR_KW)
    if stepped_kw < -NEAR_KW:
        return None
    if state["draw_room_kw"] == -math.inf:
        return Limit.CLOSED
    if site_limit_kw - state["load_kw"] <= near_kw:
        return Limit.SITE
    if state["connection_room_kw"] <= near_kw:
        return Limit.CONNECTION
    if state["draw_room_kw"] <= near_kw:
        return Limit.DRAW
    return Limit.GRANT if state["grant_kw"] < min(stepped_kw + NEAR_KW, rated_kw) else None


def _timed(setpoint_kw: float, lease: Lease) -> tuple[int, float]:
    """A command's hold, and the most that it may charge. A late battery may time its hold from arrival."""
    if lease.response_s <= RESPONSE_STEP_S or setpoint_kw <= lease.firm_kw:
        return whole_hold_s(lease.left_s), math.inf
    most_late_s = lease.life_s - TICK_S  # Any more would end a command before the next signal is due.
    is_too_late = lease.response_s > most_late_s + 2 * RESPONSE_STEP_S  # Rounding and a ramp add those.
    if (left_s := lease.left_s - min(lease.response_s, most_late_s - SIGNAL_SLACK_S * is_too_late)) > 0:
        return math.ceil(min(left_s, COMMAND_TIMEOUT_S)), math.inf
    if lease.left_s > most_late_s - SIGNAL_SLACK_S:
        return 0, math.inf  # The signal may only be late, and a lower setpoint ends the grant.
    return whole_hold_s(lease.left_s), lease.firm_kw


def whole_hold_s(left_s: float) -> int:
    """For how long a command may last, if it must have run out in `left_s`."""
    return max(math.floor(min(COMMAND_TIMEOUT_S, left_s)), 1)
