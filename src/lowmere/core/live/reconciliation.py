"""Compares the feeder's meters with the farms' own summed draw, once a round. Each checks the other.

    corrected meter = checked farms + absent farms + other load

Absent farms' draw is known only as a range, and nothing within that range is held against the meters.

    the meter shows less    readings are scaled up. Far under the farms' draw alone, it is not used
    the meter shows more    load that is no member's (losses, a village), or a false sum: it is reserved for

One farm that overstates its draw looks just like a meter that reads low. So the meter is blamed only for more
than any one farm can have done.
"""

import math
from typing import NamedTuple

import msgspec
import numpy as np
from msgspec.structs import replace

from lowmere.alarms import Alarm, AlarmKind
from lowmere.core.grid.arrays import Floats, pack, unpack
from lowmere.core.grid.site import DAY, INTERVALS_PER_HOUR
from lowmere.core.limits import settings

HOURS = DAY // INTERVALS_PER_HOUR
ALARMING_EXCESS = 0.05  # of the cap: other load that is new by this much is told


class FarmsDraw(NamedTuple):
    """What all of a feeder's farms drew, in kW in each of the last four intervals, by the secure sum."""

    least_kw: Floats
    likely_kw: Floats
    most_kw: Floats
    noise_kw: float  # the standard deviation of each value; it is the mean of the sum's noise too
    one_farm_kw: float  # the most by which one farm can have moved the sum


class _Compared(NamedTuple):
    """The meter's mean over some intervals, and the range that the farms and the other load give for it."""

    intervals: float
    read_kw: float
    least_kw: float
    likely_kw: float
    most_kw: float
    scale: float  # that was on the readings when they began

    @classmethod
    def pooled(cls, rows: Floats) -> "_Compared":
        """Several as one. Each is a row, and the newest is first."""
        means = cls(*np.average(rows, 0, rows[:, 0]).tolist())
        return means._replace(intervals=float(rows[:, 0].sum()), scale=float(rows[-1, -1]))

    @property
    def error_kw(self) -> float:
        """How far the scaled reading is below the range; negative if it is above."""
        return -_outside(self.scale * self.read_kw, self.least_kw, self.most_kw)

    def whole_bias(self, cap_kw: float) -> float:
        """The bias that takes the whole error away; less of it at a low draw, which says little."""
        error_kw = self.likely_kw - self.scale * self.read_kw
        return _bias(self.scale + error_kw * self.read_kw / max(self.read_kw, cap_kw / 2) ** 2)


class Reconciliation(msgspec.Struct, frozen=True):
    """What comparing the meter with the farms has shown so far."""

    through: int = 0  # the interval after the last one compared
    other_kw: bytes = b""  # by hour of the day, the meter less the farms; NaN where not yet seen
    excess_kw: float = 0.0  # by which the last hour's difference was surely above that
    excess_hours: tuple[int, ...] = ()  # hours of the day that had an excess when last seen
    bias: float = 0.0  # the part of the true draw that the meter misses
    weight: float = 0.0  # the evidence for it, in hours at the cap
    short_kw: float = 0.0  # by how much the meter last fell far short; 0 once it has agreed again
    is_meter_at_fault: bool = False  # No one farm can have caused that shortfall.
    revoked: tuple[str, ...] = ()  # the feeder's revoked meters, none of which has taught it anything
    recent: bytes = b""  # the last few comparisons, newest first, since the bias was last taken whole
    suspected: float = 0.0  # a bias that only the last one showed, and that may be noise; it raises no alarm

    @property
    def correction(self) -> float:
        """The factor for readings."""
        known = self.bias if self.is_biased else self.bias - settings.METER_ERROR
        return 1 / (1 - max(known, self.suspected))

    @property
    def is_biased(self) -> bool:
        """Whether the meter reads low by enough to raise an alarm."""
        return self.bias > settings.METER_MISMATCH

    def other_load_kw(self) -> Floats:
        """The load to reserve for, by slot. An hour that has not been seen counts as the highest that has."""
        hourly_kw = unpack(self.other_kw) if self.other_kw else np.zeros(HOURS)
        hourly_kw = np.nan_to_num(hourly_kw, nan=np.fmax.reduce(hourly_kw, initial=0.0))
        load_kw: Floats = np.repeat(hourly_kw, INTERVALS_PER_HOUR) + self.excess_kw
        return load_kw

    def without(self, revoked: tuple[str, ...], now: int) -> "Reconciliation":
        """This, or a fresh start from interval `now` if a meter has been revoked since."""
        kept = self if set(revoked) <= set(self.revoked) else Reconciliation(through=now)
        return replace(kept, revoked=revoked)

    def alarms(self, cap_kw: float) -> tuple[Alarm, ...]:
        """A sentence for each finding that needs the operator."""
        alarms = []
        if self.short_kw and self.is_meter_at_fault:
            text = (
                f"the feeder meter read {self.short_kw:.0f} kW less than the farms' summed draw, so it is "
                "not used, and farms keep to their firm limits"
            )
            alarms.append(Alarm(AlarmKind.METER_READS_LOW, text))
        elif self.short_kw:
            text = (
                f"the farms' summed draw was {self.short_kw:.0f} kW above the measured draw, so farms keep "
                "to their firm limits: a farm overstates its draw, or the meters share an error"
            )
            alarms.append(Alarm(AlarmKind.SUM_ABOVE_METER, text))
        elif self.is_biased:
            text = (
                f"the farms' summed draw and the usual other load are {self.correction - 1:.0%} above the "
                "measured draw, so readings are scaled up: a farm overstates its draw, the other load has "
                "fallen, or the meters share an error"
            )
            alarms.append(Alarm(AlarmKind.SUM_ABOVE_METER, text))
        if self.excess_kw > ALARMING_EXCESS * cap_kw:
            text = (
                f"the feeder meter read at least {self.excess_kw:.0f} kW more than the farms' summed draw "
                "and the usual other load: there is new load, or the sum is false. It is reserved for"
            )
            alarms.append(Alarm(AlarmKind.UNEXPLAINED_LOAD, text))
        return tuple(alarms)


def reconciled(
    before: Reconciliation, now: int, meter_kw: Floats, farms: FarmsDraw, cap_kw: float
) -> Reconciliation:
    """`before`, with the four intervals up to `now` taken in. `meter_kw` is their means, NaN if unknown."""
    intervals = np.arange(now - INTERVALS_PER_HOUR, now)
    if before.through == now:
        return before
    new = np.isfinite(meter_kw) & ((intervals >= before.through) | (before.through > now))
    if not new.any():
        return replace(before, excess_kw=0.0)
    read_kw, least_kw, likely_kw, most_kw = (float(kw[new].mean()) for kw in (meter_kw, *farms[:3]))
    slack_kw = _slack_kw(farms.noise_kw, int(new.sum()), cap_kw)
    hour = int(intervals[new][-1]) % DAY // INTERVALS_PER_HOUR
    other_kw = unpack(before.other_kw) if before.other_kw else np.full(HOURS, np.nan)
    is_known = bool(np.isfinite(other_kw[hour]))
    usual_kw = float(other_kw[hour]) if is_known else 0.0

    after = replace(before, through=now, excess_kw=0.0, suspected=0.0)
    short_kw, correctable_kw = least_kw - read_kw, min(farms.one_farm_kw, settings.MOST_BIAS * cap_kw)
    if short_kw - slack_kw > max(correctable_kw, settings.METER_MISMATCH * abs(least_kw)):
        return replace(after, short_kw=short_kw, is_meter_at_fault=short_kw - slack_kw > farms.one_farm_kw)
    if before.short_kw and read_kw < max(
        (1 - settings.MOST_BIAS) * (likely_kw + usual_kw), settings.SMALL_DRAW * cap_kw
    ):
        return after

    unseen_kw = 0.0 if is_known else settings.MOST_AT_FIRST * cap_kw
    expected_kw = least_kw + usual_kw, likely_kw + usual_kw, most_kw + usual_kw + unseen_kw
    last = _Compared(int(new.sum()), read_kw, *expected_kw, scale=1 / (1 - before.bias))
    after = _fitted(replace(after, short_kw=0.0), last, farms.noise_kw, cap_kw)
    if after.is_biased or after.suspected:  # Or the other load would be unlearned, and hide the error.
        return after

    read_kw *= after.correction
    excess_kw = read_kw - most_kw - usual_kw - slack_kw if read_kw > expected_kw[2] + slack_kw else 0.0
    # An excess is reserved for at once, but learned only when it comes again the next day.
    if not excess_kw or hour in before.excess_hours:
        error_kw = _outside(read_kw - usual_kw, least_kw, most_kw)
        if is_known:
            believed_kw = min(error_kw, settings.MOST_AT_FIRST * cap_kw)
            other_kw[hour] = max(usual_kw + settings.OTHER_LOAD_GAIN * believed_kw, 0.0)
        elif most_kw - least_kw <= settings.MAX_ABSENT_ERROR * cap_kw:
            other_kw[hour] = np.clip(read_kw - likely_kw, 0.0, unseen_kw)
    excess_hours = tuple(each for each in before.excess_hours if each != hour) + (hour,) * bool(excess_kw)
    return replace(after, other_kw=pack(other_kw), excess_kw=excess_kw, excess_hours=excess_hours)


def _fitted(before: Reconciliation, last: _Compared, noise_kw: float, cap_kw: float) -> Reconciliation:
    """The bias after a step of recursive least squares. An error that noise can't explain is taken whole.

    Noise averages out and a meter's error does not, so the last few comparisons are also judged together.
    """
    if last.read_kw <= 0:  # Scaling up an export would release more power, not less.
        return before
    rows = np.vstack([last, unpack(before.recent).reshape(-1, len(last))])[: settings.POOLED_ROUNDS]
    scale, hours = last.scale, last.intervals / INTERVALS_PER_HOUR
    fade = settings.BIAS_FADE**hours
    weight = fade * before.weight + hours * (last.read_kw / cap_kw) ** 2
    for count in range(1, len(rows) + 1):
        pooled = _Compared.pooled(rows[:count])
        over_kw, under_kw = (each(noise_kw, pooled.intervals, cap_kw) for each in (_slack_kw, _sure_slack_kw))
        if not -over_kw <= pooled.error_kw <= under_kw:
            return replace(before, bias=pooled.whole_bias(cap_kw), weight=weight, recent=b"")

    error_kw = last.error_kw
    is_suspect = error_kw > _slack_kw(noise_kw, last.intervals, cap_kw)
    after = replace(before, recent=pack(rows), suspected=last.whole_bias(cap_kw) * is_suspect)
    if not error_kw and not before.is_biased:
        return replace(after, bias=fade * before.bias)
    if before.is_biased and last.most_kw - last.least_kw <= settings.MAX_ABSENT_ERROR * cap_kw:
        error_kw = (
            last.likely_kw - scale * last.read_kw
        )  # The range's edge would leave part of a known error.
    scale += error_kw * hours * last.read_kw / cap_kw**2 / (weight + settings.PRIOR_HOURS)
    return replace(after, bias=_bias(scale), weight=weight)


def _slack_kw(noise_kw: float, intervals: float, cap_kw: float) -> float:
    """By how much a sound meter and the sum differ only seldom, in their means over so many intervals."""
    return settings.NOISE_SIGMAS * noise_kw / math.sqrt(intervals) + settings.METER_ERROR * cap_kw


def _sure_slack_kw(noise_kw: float, intervals: float, cap_kw: float) -> float:
    """By how much the sum is all but never above a sound meter.

    The mean of exponential noise has a gamma distribution, whose long tail is taken by Wilson and Hilferty.
    """
    times_mean = (1 - 1 / (9 * intervals) + settings.SURE_SIGMAS / math.sqrt(9 * intervals)) ** 3
    return (times_mean - 1) * noise_kw + settings.METER_ERROR * cap_kw


def _bias(scale: float) -> float:
    return min(1 - 1 / max(scale, 1.0), settings.MOST_BIAS)


def _outside(kw: float, least_kw: float, most_kw: float) -> float:
    """How far `kw` is above a range, or below it if negative."""
    return kw - min(max(kw, least_kw), most_kw)
