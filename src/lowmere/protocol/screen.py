"""What a farm makes sure of before it computes with a message, or saves it to compute with later.

Compiled loops don't check their indexes, and a saved message would crash the farm again after each restart.
"""

import math

import numpy as np

from lowmere.battery.physics import DAY
from lowmere.battery.policy import HORIZON, PARAMETERS, PRICE_HISTORY, Outlook, Policy
from lowmere.protocol.codec import Malformed
from lowmere.protocol.messages import MAX_FARM_MESSAGE_BYTES, Check
from lowmere.protocol.outcome import Outcome

MAX_INTERVAL = 2**31
MAX_CANDIDATES = MAX_FARM_MESSAGE_BYTES // (4 * DAY)  # No draw could hold more.


def screen_outlook(outlook: Outlook) -> None:
    _require(max(abs(outlook.now), abs(outlook.first)) < MAX_INTERVAL, "the outlook's time")
    for prices in outlook.import_price, outlook.export_price:
        _require(len(prices) in range(0, 4 * (PRICE_HISTORY + 2 * HORIZON) + 1, 4), "the number of prices")
    _require(0 <= outlook.nominal_cap_kw < 2.0**127 and _holds(outlook.cap_kw, HORIZON), "the cap")


def screen_check(check: Check) -> None:
    _require(0 < len(check.candidates) <= MAX_CANDIDATES, "the number of candidates")
    _require(math.isfinite(check.noise_kw) and math.copysign(1, check.noise_kw) > 0, "the noise")
    for candidate in check.candidates:
        _screen_policy(candidate)


def screen_outcome(outcome: Outcome) -> None:
    limit = outcome.limit
    _require(math.isfinite(outcome.start_s) and 0 < outcome.length_s < math.inf, "the round's time")
    rows = limit.allowance, limit.fallback_allowance, limit.share_scale, limit.relief
    _require(all(_holds(row, DAY) for row in rows), "the limit")
    _screen_policy(outcome.policy)


def _screen_policy(policy: Policy) -> None:
    _require(_holds(policy.parameters, len(PARAMETERS), most=1), "a policy's parameters")
    rows = policy.allowance, policy.stress, policy.price or policy.stress
    _require(all(_holds(row, DAY) for row in rows), "a policy")


def _holds(data: bytes, count: int, most: float = math.inf) -> bool:
    if len(data) != 4 * count:
        return False
    values = np.frombuffer(data, "<f4")
    return bool(np.isfinite(values).all() and np.abs(values).max() <= most)


def _require(is_sound: bool, what: str) -> None:
    if not is_sound:
        raise Malformed(f"{what} can't be right")
