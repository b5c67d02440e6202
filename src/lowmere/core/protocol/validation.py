"""What a farm makes sure of before it computes with a message, or saves it to compute with later.

Compiled loops don't check their indexes, and a saved message would crash the farm again after each restart.
A signature shows only who made an outcome, so its times and scales are held to what an honest owner can send.
"""

import math

import numpy as np

from lowmere.core.grid.holidays import DAYS_AFTER, DAYS_BEFORE
from lowmere.core.grid.site import DAY, MAX_AMOUNT
from lowmere.core.grid.tariff import HORIZON, PRICE_HISTORY, RoundInputs
from lowmere.core.grid.time import INTERVAL_S, Timetable, checked_timezone
from lowmere.core.grid.tree import MAX_SUMMED
from lowmere.core.limits.bids import NO_SALE, PRICES
from lowmere.core.limits.envelope import CapLimits
from lowmere.core.limits.export import AMPLE
from lowmere.core.limits.scales import BID_SPAN, CLOSED, FALLBACK_LIFE, OPEN
from lowmere.core.protocol.codec import Malformed
from lowmere.core.protocol.messages import Check, Open
from lowmere.core.protocol.outcome import Outcome
from lowmere.core.protocol.policy import Policy
from lowmere.core.protocol.settings import MAX_CURRENCY
from lowmere.learning import price
from lowmere.learning.update import PARAMETERS

MAX_INTERVAL = 2**31
MAX_FLOAT32 = float(np.finfo(np.float32).max)
ROUNDING_S = 0.001


class FromTheFuture(Malformed):
    """The message's round has not begun by the farm's clock, so that clock or the sender's is wrong."""


def validate_outlook(outlook: RoundInputs) -> None:
    """Raises Malformed unless the times, the caps and the number of prices are in range."""
    _require_between("outlook.now", outlook.now, 1 - MAX_INTERVAL, MAX_INTERVAL - 1)
    _require_between("outlook.first", outlook.first, 1 - MAX_INTERVAL, MAX_INTERVAL - 1)
    for field, prices in ("import_price", outlook.import_price), ("export_price", outlook.export_price):
        if len(prices) not in range(0, 4 * (most := PRICE_HISTORY + 2 * HORIZON) + 1, 4):
            raise Malformed(
                f"`outlook.{field}` has {len(prices)} bytes, but must be up to {most} floats of 4"
            )
    _require_between("outlook.nominal_cap_kw", outlook.nominal_cap_kw, 0, math.nextafter(2.0**127, 0))
    _require_row("outlook.cap_kw", outlook.cap_kw, -MAX_FLOAT32, MAX_FLOAT32, HORIZON)
    for field, spans in (
        ("outlook.branch_caps", [span for _, span in outlook.branch_caps]),
        ("outlook.export_caps", outlook.export_caps or ()),
        ("outlook.site_limits", [span for each in outlook.site_limits or () for span in each.spans]),
    ):
        for start, end, cap_kw in spans:
            _require_between(field, cap_kw, 0, MAX_FLOAT32)
            for interval in start, end:
                _require_between(field, interval, -MAX_INTERVAL, MAX_INTERVAL)
    _validate_own_limits(outlook)
    _require_between("outlook.export_cap_kw", outlook.export_limit_kw, 0, math.inf)
    for _, cap_kw in outlook.later_caps:
        _require_between("outlook.later_caps", cap_kw, -MAX_FLOAT32, MAX_FLOAT32)
    for _, cap_kw in outlook.branches:
        _require_between("outlook.branches", cap_kw, 0, MAX_FLOAT32)
    _require_between("len(outlook.holidays)", len(outlook.holidays or ()), 0, DAYS_BEFORE + 1 + DAYS_AFTER)
    _require_between("outlook.reference_price", outlook.reference_price, 0, MAX_FLOAT32)
    _require_between("len(outlook.currency)", len(outlook.currency), 0, MAX_CURRENCY)
    try:
        checked_timezone(outlook.timezone)
    except ValueError as error:
        raise Malformed(f"`outlook.timezone`: {error}") from None


def _validate_own_limits(outlook: RoundInputs) -> None:
    for own in outlook.site_limits or ():
        _require_between("outlook.site_limits", own.unlimited_kw, 0, MAX_FLOAT32)
        for _, part in own.parts:
            _require_between("outlook.site_limits", part, 0, 1)
    for limit in outlook.charge_limits or ():
        for start, end, room_kw in (0, 0, limit.room_kw), *limit.spans:
            _require_between("outlook.charge_limits", room_kw, -MAX_FLOAT32, MAX_FLOAT32)
            for interval in start, end:
                _require_between("outlook.charge_limits", interval, -MAX_INTERVAL, MAX_INTERVAL)
        for _, bound_kw, part in limit.farms:
            _require_between("outlook.charge_limits", bound_kw, 0, MAX_FLOAT32)
            _require_between("outlook.charge_limits", part, 0, 1)


def validate_check(check: Check) -> None:
    """Raises Malformed unless the noise and the one candidate are in range."""
    _require_between("len(candidates)", len(check.candidates), 1, 1)
    if not math.isfinite(check.noise_kw) or math.copysign(1, check.noise_kw) < 0:
        raise Malformed(f"`noise_kw` is {check.noise_kw}, but must be finite, and have no minus sign")
    _validate_policy(check.candidates[0])


def validate_open(opened: Open, timetable: Timetable) -> None:
    """Raises Malformed unless the outlook is in range, and is that of the message's round."""
    validate_outlook(opened.outlook)
    _require_within_round("outlook.now", opened.outlook.now, opened.round, timetable)


def validate_times(outcome: Outcome, timetable: Timetable) -> None:
    """Raises Malformed unless the outcome's round, version and times fit the timetable."""
    start_s = timetable.start_of(outcome.round)
    _require_between("version", outcome.version, 0, outcome.round)
    _require_between("start_s", outcome.start_s, start_s - ROUNDING_S, start_s + ROUNDING_S)
    _require_between("length_s", outcome.length_s, timetable.round_s, timetable.round_s)


def validate_outcome(outcome: Outcome, timetable: Timetable) -> None:
    """Raises Malformed unless the outcome is in range. It needs no clock, so it suits a saved one too."""
    validate_times(outcome, timetable)
    limit = outcome.limit
    _require_between("limit.export_share", limit.export_share or 0.0, 0, 1)
    for _, share in limit.branch_export_shares:
        _require_between("limit.branch_export_shares", share, 0, 1)
    for share, _ in limit.lower_export_shares:
        _require_between("limit.lower_export_shares", share, 0, 1)
    _require_between("limit.export_cap_kw", limit.export_cap_kw or 0.0, 0, MAX_FLOAT32)
    for _, shares in limit.needed_export_shares + limit.needed_parts_of_shares:
        _require_row("limit.needed_export_shares", shares, 0, 1)
    if limit.export_room:
        _require_row("limit.export_room", limit.export_room, 0, AMPLE)
    _require_between("limit.absorbs", limit.absorbs, 0, 1)
    _require_between("len(limit.branches)", len(limit.branches), 0, MAX_SUMMED)
    for each in limit, *(own for _, own in limit.branches):
        _require_within_round("limit.issued", each.issued, outcome.round, timetable)
        _validate_limits(each)
    _validate_policy(outcome.policy)


def _validate_limits(limit: CapLimits) -> None:
    _require_row("limit.headroom", limit.headroom, CLOSED, OPEN)
    _require_row("limit.fallback_allowance", limit.fallback_allowance, CLOSED, OPEN)
    _require_row("limit.share_scale", limit.share_scale, 0, 1)
    _require_row("limit.required_discharge", limit.required_discharge, 0, 1)
    if limit.cleared:
        _require_row("limit.cleared", limit.cleared, 0, NO_SALE, BID_SPAN)
    if limit.usual_price:
        _require_row("limit.usual_price", limit.usual_price, 0, 2 * max(PRICES))
    if limit.learned_price:
        _require_row("limit.learned_price", limit.learned_price, 0, price.MOST)
    _require_between("limit.penalty", limit.penalty, 0, 1)
    _require_row("limit.fallback_slope", limit.fallback_slope, 0, MAX_AMOUNT)
    _require_between("limit.fallback_life", limit.fallback_life, 0, FALLBACK_LIFE)
    for field in "nominal_cap_kw", "firm_cap_kw", "ceiling_kw":
        _require_between(f"limit.{field}", getattr(limit, field) or 0.0, 0, MAX_FLOAT32)


def validate_round(round: int, timetable: Timetable, now_s: float) -> None:
    """Raises FromTheFuture for a round that can't have begun by `now_s`.

    A farm never goes back a round, so one from the future would shut out all those before it.
    """
    if round > (latest := timetable.latest_round(now_s)):
        raise FromTheFuture(f"`round` is {round}, but by the farm's clock it can be at most {latest}")


def _validate_policy(policy: Policy) -> None:
    _require_row("policy.parameters", policy.parameters, -1, 1, len(PARAMETERS))
    _require_row("policy.allowance", policy.allowance, CLOSED, OPEN)


def _require_within_round(field: str, interval: int, round: int, timetable: Timetable) -> None:
    first, last = (int(timetable.start_of(each) // INTERVAL_S) for each in (round, round + 1))
    _require_between(field, interval, first, last)


def _require_row(field: str, data: bytes, least: float, most: float, count: int = DAY) -> None:
    if len(data) != 4 * count:
        raise Malformed(f"`{field}` has {len(data)} bytes, but must have {4 * count}")
    values = np.frombuffer(data, "<f4")
    for extreme in values.min(), values.max():
        _require_between(field, float(extreme), least, most)


def _require_between(field: str, value: float, least: float, most: float) -> None:
    if not least <= value <= most:
        expected = f"{least}" if least == most else f"between {least} and {most}"
        raise Malformed(f"`{field}` is {value}, but must be {expected}")
