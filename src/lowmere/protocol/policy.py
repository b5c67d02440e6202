"""What passes between farms and the coordinator. Arrays travel as little-endian float32 bytes."""

import math

import msgspec
import numpy as np
from numpy.typing import ArrayLike, NDArray

from lowmere.grid.site import DAY

Floats = NDArray[np.float64]

HORIZON = DAY  # intervals that a check looks ahead
PRICE_HISTORY = DAY  # intervals of past prices that a farm needs in order to train

# The planner's learned parameters. Each lies in [-1, 1], and 0 is neutral.
PARAMETERS = ("recency", "spread", "demand_memory", "solar_memory", "caution", "stored_value")
MAX_STEP = 0.1  # per parameter and round

# An allowance is in kW above the farm's anchor for each kWh of its need (see allowance.py).
CLOSED = -1.0  # no charging at all, not even from the farm's own solar
OPEN = 4.0  # meets any need within one interval, and fills any battery within an hour

MAX_STRESS = 250.0  # what a slot at a fiftieth of the cap needs, next to one at five times the cap

DAY_PARTS = 6  # a farm reports one peak for each: too broad to show its routine


def pack(values: ArrayLike) -> bytes:
    return np.asarray(values, dtype="<f4").tobytes()


def unpack(data: bytes) -> Floats:
    return np.frombuffer(data, dtype="<f4").astype(np.float64)


class Policy(msgspec.Struct, frozen=True):
    parameters: bytes  # PARAMETERS
    allowance: bytes  # per slot
    stress: bytes  # per slot: the check raises demand by this fraction wherever charging is allowed
    price: bytes = b""  # per slot: a congestion price, as a fraction of the mean tariff; mostly empty


class Limit(msgspec.Struct, frozen=True):
    """Travels with every outcome, and can only tighten the active version. Arrays are per slot."""

    issued: int  # interval
    allowance: bytes  # a farm obeys the lower of this and its version's
    fallback_allowance: bytes  # likewise, in fallback
    share_scale: bytes  # below 1 under a temporary cap
    relief: bytes  # the part of its own import that a battery takes on, where load alone is over the cap


class Outlook(msgspec.Struct, frozen=True):
    now: int  # the round's first interval
    first: int  # the interval of the first price
    import_price: bytes  # NaN where unknown; may be empty
    export_price: bytes
    nominal_cap_kw: float
    cap_kw: bytes  # the HORIZON intervals from now, temporary caps applied


class Contribution(msgspec.Struct, frozen=True):
    step: bytes  # the change to PARAMETERS that this farm asks for
    reward: float  # saving over an idle battery, as a fraction of the price of filling the battery once
    violation: float  # energy charged beyond the share, in battery fills
    peaks: bytes  # kW of demand in each of DAY_PARTS; empty from a farm with too little history


# Version 0 leaves the allowance to the limit, and a farm that has heard no limit doesn't charge.
STARTING_POLICY = Policy(pack(np.zeros(len(PARAMETERS))), pack(np.full(DAY, OPEN)), pack(np.zeros(DAY)))


def flaw(contribution: Contribution) -> str | None:
    """Why a contribution can't be merged, if it can't. Finite lies are bounded by the merge instead."""
    if len(contribution.step) != 4 * len(PARAMETERS):
        return f"the step must hold {len(PARAMETERS)} values"
    if len(contribution.peaks) not in (0, 4 * DAY_PARTS):
        return f"the peaks must hold {DAY_PARTS} values or none"
    if not (math.isfinite(contribution.reward) and math.isfinite(contribution.violation)):
        return "the reward and the violation must be finite"
    if not np.isfinite(np.frombuffer(contribution.step + contribution.peaks, dtype="<f4")).all():
        return "the step and the peaks must be finite"
    return None
