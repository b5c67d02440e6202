"""Compares the feeder's meter with the farms' own summed draw, once a round. Each checks the other.

meter < farms    the meter reads low. A little is corrected for, and by a lot the meter is not used
meter > farms    load that is no member's (losses, a village), or a false sum. Either way it is reserved for
"""

import math

import msgspec
import numpy as np
from msgspec.structs import replace

from lowmere.alarms import Alarm, AlarmKind
from lowmere.grid.arrays import Floats, pack, unpack
from lowmere.grid.site import DAY, INTERVALS_PER_HOUR

HOURS = DAY // INTERVALS_PER_HOUR
# Parts of the cap by which the meter must fall short, beyond the sum's noise, to be far too low.
LOW_IN_AN_INTERVAL, LOW_IN_AN_HOUR = 0.05, 0.03
CONFIRMING_DRAW = 0.1  # of the cap: a smaller draw can't show that a meter is sound
CONFIRMING_PART = 0.8  # of what the farms and others drew
USUAL_BIAS = 0.02  # the standard deviation of a new meter's error, as a part of its reading
COVERED_BIAS = 0.01  # is left to the regulator's margin
ALARMING_BIAS = 0.03
FADE = 0.98  # a round, of the evidence on the bias
LEARNING = 0.3  # a day, of the other load at one hour
VAGUE = 0.03  # of the cap: with more doubt about absent farms' draw, nothing is learned
ALARMING_EXCESS = 0.05  # of the cap


class Reconciliation(msgspec.Struct, frozen=True):
    """What comparing the meter with the farms has shown so far."""

    through: int = 0  # the interval after the last one compared
    other_kw: bytes = b""  # by hour of the day, the meter less the farms; NaN where not yet seen
    excess_kw: float = 0.0  # by which the last hour's difference was surely above that
    # Fading sums for a weighted least-squares fit of (farms - meter) = bias * farms.
    moment: float = 0.0
    weight: float = 0.0
    short_kw: float = 0.0  # by how much the meter last fell far short; 0 once it has been confirmed again
    confirmed: int = -1  # the last interval in which the farms' draw bore the meter out

    @property
    def bias(self) -> float:
        """The part of the farms' draw that the meter misses."""
        return self.moment / (self.weight + USUAL_BIAS**-2)

    @property
    def correction(self) -> float:
        """The factor for readings. It errs high by one standard deviation, so a new meter is used warily."""
        doubt = 1 / math.sqrt(self.weight + USUAL_BIAS**-2)
        return 1 / (1 - min(max(self.bias + doubt - COVERED_BIAS, 0.0), 0.5))

    def other_load_kw(self) -> Floats:
        """The load to reserve for, by slot. An hour that has not been seen counts as the highest that has."""
        hourly_kw = unpack(self.other_kw) if self.other_kw else np.zeros(HOURS)
        hourly_kw = np.nan_to_num(hourly_kw, nan=np.fmax.reduce(hourly_kw, initial=0.0))
        load_kw: Floats = np.repeat(hourly_kw.clip(0), INTERVALS_PER_HOUR) + self.excess_kw
        return load_kw

    def alarms(self, cap_kw: float) -> tuple[Alarm, ...]:
        """A sentence for each finding that needs the operator."""
        alarms = []
        if self.short_kw:
            text = (
                f"the feeder meter read {self.short_kw:.0f} kW less than the farms' summed draw, so it is "
                "not used, and farms keep to their firm limits"
            )
            alarms.append(Alarm(AlarmKind.METER_READS_LOW, text))
        elif self.bias > ALARMING_BIAS:
            text = f"the feeder meter reads {self.bias:.1%} less than the farms' summed draw"
            alarms.append(Alarm(AlarmKind.METER_BIASED, text))
        if self.excess_kw > ALARMING_EXCESS * cap_kw:
            text = (
                f"the feeder meter read at least {self.excess_kw:.0f} kW more than the farms' summed draw "
                "and the usual other load: there is new load, or the sum is false. It is reserved for"
            )
            alarms.append(Alarm(AlarmKind.UNEXPLAINED_LOAD, text))
        return tuple(alarms)


def reconciled(
    before: Reconciliation,
    now: int,
    meter_kw: Floats,
    checked_kw: Floats,
    absent_kw: Floats,
    noise_kw: float,
    cap_kw: float,
) -> Reconciliation:
    """`before`, with the four intervals up to `now` taken in.

    `meter_kw` is the meter's means, NaN where unknown. `checked_kw` is the sum of the checked farms' draws,
    in which the noise has a mean and a standard deviation of `noise_kw`. `absent_kw` is the most that the
    other farms can have drawn.
    """
    intervals = np.arange(now - INTERVALS_PER_HOUR, now)
    new = np.isfinite(meter_kw) & ((intervals >= before.through) | (before.through > now))
    if not new.any():
        return before
    intervals, meter_kw, absent_kw = intervals[new], meter_kw[new], absent_kw[new]
    least_kw = checked_kw[new] - noise_kw
    hour_noise_kw = noise_kw / math.sqrt(len(intervals))
    short_kw = least_kw - meter_kw
    if (
        short_kw.max() > LOW_IN_AN_INTERVAL * cap_kw + 6 * noise_kw
        or short_kw.mean() > LOW_IN_AN_HOUR * cap_kw + 4 * hour_noise_kw
    ):
        return replace(before, through=now, short_kw=float(short_kw.max()))

    after, hour = replace(before, through=now), int(intervals[-1]) % DAY // INTERVALS_PER_HOUR
    other_kw = unpack(before.other_kw) if before.other_kw else np.full(HOURS, np.nan)
    most_kw = least_kw + absent_kw + np.fmax(other_kw[hour], 0.0)
    agrees = meter_kw >= np.maximum(CONFIRMING_PART * most_kw, CONFIRMING_DRAW * cap_kw)
    if agrees.any():
        after = replace(after, confirmed=int(intervals[agrees][-1]), short_kw=0.0)
    excess_kw = (meter_kw - most_kw).mean() - 3 * hour_noise_kw - COVERED_BIAS * cap_kw
    after = replace(after, excess_kw=max(float(excess_kw), 0.0) if np.isfinite(other_kw[hour]) else 0.0)
    if after.short_kw or absent_kw.max() / 2 > VAGUE * cap_kw:
        return after

    farms_kw = least_kw + absent_kw / 2
    weights = 1 / (noise_kw**2 + (absent_kw / 2) ** 2 + (0.002 * cap_kw) ** 2 + 1e-9)
    seen_kw = (meter_kw - farms_kw).mean()
    was_kw = other_kw[hour] if np.isfinite(other_kw[hour]) else seen_kw
    other_kw[hour] = was_kw + LEARNING * (seen_kw - was_kw)
    return replace(
        after,
        other_kw=pack(other_kw),
        moment=FADE * before.moment + float((weights * farms_kw * (farms_kw - meter_kw)).sum()),
        weight=FADE * before.weight + float((weights * farms_kw**2).sum()),
    )
