"""The learned parameters, and the update to them that a farm sends each round."""

import math
from collections.abc import Sequence

import msgspec
import numpy as np

from lowmere.core.grid.arrays import Floats, pack
from lowmere.core.limits.scales import DAY_PARTS

# The planner's learned parameters. Each lies in [-1, 1], and 0 is neutral.
PARAMETERS = ("recency", "spread", "demand_memory", "solar_memory", "caution", "pace")
MOST_PARAMETERS = 1024  # of any model. Every round stores each farm's step, at 4 bytes a parameter.
# The shared forecaster's, each from -1 to 1. They start halfway to a site that rests on holidays.
FORECASTER_WEIGHTS = {"holiday": 0.5, "holiday_a_week_ago": 0.5, "week_ago": 0, "surprise": 0, "like_days": 0}
STEP_GRAIN = 0.025  # of a step in those weights, which goes in the clear (P5)
MAX_STEP = 0.1  # per parameter and round
ALPHA = 2.0  # times the congestion price: the penalty on a kWh of violation
# Of the mean price. Room that has no price today is congested as soon as every plan counts on it.
LEAST_PENALTY = 0.05
MAX_REPORT = 1e6  # Scores are cut to this, which keeps arithmetic on a lie finite.
INITIAL_PARAMETERS = pack(np.zeros(len(PARAMETERS)))


class LocalUpdate(msgspec.Struct, frozen=True):
    """What one farm sends for a round. Its peaks are for the cap check, and not for learning."""

    step: bytes  # the change to its model's parameters that this farm asks for
    reward: float  # saving over an idle battery, as a fraction of the price of filling the battery once
    violation: float  # energy charged beyond the share, in battery fills
    peaks: bytes  # its usual kW of demand in each of DAY_PARTS; empty from a farm with too little history
    highest_kw: float = 0.0  # its declared peak
    has_sun: bool = True  # as in `Declaration`; under an export cap, also false while its inverter sleeps
    # What the step does to the reward, and to the violation at the congestion price, in the reward's units.
    reward_change: float = 0.0
    violation_change: float = 0.0
    # Whether it is live, and its solar inverter obeys limits. It is left out unless true, so the last
    # release's updates keep their digests.
    curtails: bool | msgspec.UnsetType = msgspec.UNSET
    gap_end: int | msgspec.UnsetType = msgspec.UNSET  # as in `Declaration`; likewise left out if 0
    imports: int | msgspec.UnsetType = msgspec.UNSET  # a number that changes when the farm imports readings
    sun_hours: tuple[int, int] | msgspec.UnsetType = msgspec.UNSET  # as in `Declaration`; left out if all day
    # The change to FORECASTER_WEIGHTS that it asks for, in a signed byte of grains each; left out if none.
    forecaster_step: bytes | msgspec.UnsetType = msgspec.UNSET
    # Whether the round told it of a part in a branch's export cap. The last release can't read one.
    holds_parts: bool | msgspec.UnsetType = msgspec.UNSET
    # Whether its battery is in shadow mode, and whether it was steered at no time yesterday. Left out if not.
    is_shadow: bool | msgspec.UnsetType = msgspec.UNSET
    lacks_saving: bool | msgspec.UnsetType = msgspec.UNSET


def in_grains(step: Floats) -> bytes | msgspec.UnsetType:
    """A step in the forecaster's weights, as an update has it."""
    grains = np.rint(step.clip(-MAX_STEP, MAX_STEP) / STEP_GRAIN).astype(np.int8)
    return grains.tobytes() if grains.any() else msgspec.UNSET


def forecaster_steps(updates: Sequence[LocalUpdate]) -> Floats:
    """Farm x weight. A farm that sends none, as the last release's do, asks for no change."""
    grains = b"".join(each.forecaster_step or bytes(len(FORECASTER_WEIGHTS)) for each in updates)
    steps: Floats = STEP_GRAIN * np.frombuffer(grains, np.int8).astype(float)
    return steps.reshape(-1, len(FORECASTER_WEIGHTS))


def flaw(update: LocalUpdate, parameter_count: int = len(PARAMETERS)) -> str | None:
    """Why an update can't be merged, if it can't. Finite lies are bounded by the merge instead."""
    if len(update.step) != 4 * parameter_count:
        return f"the step must hold {parameter_count} values"
    if len(update.forecaster_step or b"") not in (0, len(FORECASTER_WEIGHTS)):
        return f"the forecaster's step must hold {len(FORECASTER_WEIGHTS)} values or none"
    if len(update.peaks) not in (0, 4 * DAY_PARTS):
        return f"the peaks must hold {DAY_PARTS} values or none"
    if update.sun_hours and not all(0 <= hours <= 24 for hours in update.sun_hours):
        return "the sun's hours must be from 0 to 24"
    scores = update.reward, update.violation, update.reward_change, update.violation_change
    if not all(map(math.isfinite, scores)):
        return "the reward and the violation must be finite"
    if not math.isfinite(sum(np.frombuffer(update.step + update.peaks, "<f4").tolist(), update.highest_kw)):
        return "the step and the peaks must be finite"
    return None
