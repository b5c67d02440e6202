"""What a farm makes sure of before it computes with a message, or saves it to compute with later.

Compiled loops don't check their indexes, and a saved message would crash the farm again after each restart.
A signature shows only who made an outcome, so its times and scales are held to what an honest owner can send.
"""

import math

import numpy as np

from lowmere.grid.site import DAY, MAX_AMOUNT
from lowmere.grid.tariff import HORIZON, PRICE_HISTORY, RoundInputs
from lowmere.grid.time import INTERVAL_S
from lowmere.learning.update import PARAMETERS
from lowmere.limits.scales import CLOSED, MAX_DEMAND_MARGIN, OPEN
from lowmere.protocol.codec import Malformed
from lowmere.protocol.messages import Check, Open
from lowmere.protocol.outcome import Outcome
from lowmere.protocol.policy import Policy
from lowmere.protocol.timetable import Timetable
from lowmere.secagg.masks import MAX_VALUES

MAX_INTERVAL = 2**31
MAX_CANDIDATES = MAX_VALUES // DAY  # No draw could hold more.
ROUNDING_S = 0.001


class FromTheFuture(Malformed):
    """The message's round has not begun by the farm's clock, so that clock or the sender's is wrong."""


def screen_outlook(outlook: RoundInputs) -> None:
    _require(max(abs(outlook.now), abs(outlook.first)) < MAX_INTERVAL, "the outlook's time")
    for prices in outlook.import_price, outlook.export_price:
        _require(len(prices) in range(0, 4 * (PRICE_HISTORY + 2 * HORIZON) + 1, 4), "the number of prices")
    _require(0 <= outlook.nominal_cap_kw < 2.0**127 and _holds(outlook.cap_kw, HORIZON), "the cap")


def screen_check(check: Check) -> None:
    _require(0 < len(check.candidates) <= MAX_CANDIDATES, "the number of candidates")
    _require(math.isfinite(check.noise_kw) and math.copysign(1, check.noise_kw) > 0, "the noise")
    for candidate in check.candidates:
        _screen_policy(candidate)


def screen_open(opened: Open, timetable: Timetable) -> None:
    screen_outlook(opened.outlook)
    _require_within_round("outlook.now", opened.outlook.now, opened.round, timetable)


def screen_times(outcome: Outcome, timetable: Timetable) -> None:
    """Raises Malformed unless the outcome's round, version and times fit the timetable."""
    start_s = timetable.start_of(outcome.round)
    _require_between("version", outcome.version, 0, outcome.round)
    _require_between("start_s", outcome.start_s, start_s - ROUNDING_S, start_s + ROUNDING_S)
    _require_between("length_s", outcome.length_s, timetable.round_s, timetable.round_s)


def screen_outcome(outcome: Outcome, timetable: Timetable) -> None:
    """Everything that needs no clock, so it holds for an outcome on the disk too."""
    limit = outcome.limit
    screen_times(outcome, timetable)
    _require_within_round("limit.issued", limit.issued, outcome.round, timetable)
    _require_row("limit.allowance", limit.allowance, CLOSED, OPEN)
    _require_row("limit.fallback_allowance", limit.fallback_allowance, CLOSED, OPEN)
    _require_row("limit.share_scale", limit.share_scale, 0, 1)
    _require_row("limit.required_discharge", limit.required_discharge, 0, 1)
    if limit.bold_allowance:
        _require_row("limit.bold_allowance", limit.bold_allowance, CLOSED, OPEN)
    if limit.fallback_slope:
        _require_row("limit.fallback_slope", limit.fallback_slope, 0, MAX_AMOUNT)
    _screen_policy(outcome.policy)


def screen_round(round: int, timetable: Timetable, now_s: float) -> None:
    """A farm never goes back a round, so one from the future would shut out all those before it."""
    if round > (latest := timetable.latest_round(now_s)):
        raise FromTheFuture(f"`round` is {round}, but by the farm's clock it can be at most {latest}")


def _screen_policy(policy: Policy) -> None:
    _require(_holds(policy.parameters, len(PARAMETERS), most=1), "a policy's parameters")
    _require(not policy.price, "a policy's price")
    _require_row("policy.allowances.firm", policy.allowances.firm, CLOSED, OPEN)
    _require_row("policy.allowances.demand_margin", policy.allowances.demand_margin, 0, MAX_DEMAND_MARGIN)
    if policy.allowances.bold:
        _require_row("policy.allowances.bold", policy.allowances.bold, CLOSED, OPEN)


def _require_within_round(field: str, interval: int, round: int, timetable: Timetable) -> None:
    first, last = (int(timetable.start_of(each) // INTERVAL_S) for each in (round, round + 1))
    _require_between(field, interval, first, last)


def _require_row(field: str, data: bytes, least: float, most: float) -> None:
    if len(data) != 4 * DAY:
        raise Malformed(f"`{field}` has {len(data)} bytes, but must have {4 * DAY}")
    values = np.frombuffer(data, "<f4")
    for extreme in values.min(), values.max():
        _require_between(field, float(extreme), least, most)


def _require_between(field: str, value: float, least: float, most: float) -> None:
    if not least <= value <= most:
        expected = f"{least}" if least == most else f"between {least} and {most}"
        raise Malformed(f"`{field}` is {value}, but must be {expected}")


def _holds(data: bytes, count: int, most: float = math.inf) -> bool:
    if len(data) != 4 * count:
        return False
    values = np.frombuffer(data, "<f4")
    return bool(np.isfinite(values).all() and np.abs(values).max() <= most)


def _require(is_sound: bool, what: str) -> None:
    if not is_sound:
        raise Malformed(f"{what} can't be right")
