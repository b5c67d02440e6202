"""Whether a meter's samples can be believed. Pure: samples and times go in, verdicts come out."""

import math
from typing import NamedTuple

from lowmere.grid.samples import DeviceSample
from lowmere.grid.site import Site

LAG_S = 15.0  # by which the meter's figure and the battery's may be out of step
WILD = 10.0  # times the farm's size
IMPOSSIBLE = 10.0  # times the farm's connection, which no fuse would carry
SIZE_HALF_LIFE_S = 86_400.0
STILL_S = 30.0  # of one figure, before the battery eases off to see whether the meter follows
FIRST_EASING, EASING_TRIPLES_S = 0.01, 3.0  # small, since a steady load is no fault; all of it after 15 s
# A move of the battery that even a coarse meter must show: this part of its kW, and at least so many kW.
PLAIN_MOVE, LEAST_MOVE_KW = 0.05, 1.5


class MeterVerdict(NamedTuple):
    """What is made of one sample."""

    trouble: str = ""  # if there is any, the sample counts as silence
    throttle: float = 1.0  # the part of the wanted power that the battery may be given


class SiteMeterValidator:
    """Finds impossible, wild and stuck readings of a farm's own meter."""

    def __init__(self) -> None:
        self._largest_kw, self._largest_s = 0.0, -math.inf  # of the figures that were believed
        self._wild_since_s = math.inf
        self._figure_kw, self._still_since_s = math.nan, 0.0
        self._battery_kw, self._moved_s = 0.0, math.inf  # what goes with that figure, and when it left that

    def judge(self, now_s: float, sample: DeviceSample, site: Site, is_commanded: bool) -> MeterVerdict:
        """For a sample with all its figures. Only a battery that `is_commanded` can test the meter."""
        if trouble := self._wildness(now_s, sample, site):
            return MeterVerdict(trouble, 0.0)
        return self._stillness(now_s, sample, site) if is_commanded else MeterVerdict()

    def _wildness(self, now_s: float, sample: DeviceSample, site: Site) -> str:
        # A late meter can put the demand out by the battery's whole swing.
        if sample.demand_kw < -(2 * site.battery.kw + site.share_kw):
            return below_zero(sample)
        largest_kw = self._largest_kw * 0.5 ** ((now_s - self._largest_s) / SIZE_HALF_LIFE_S)
        figure_kw = max(abs(sample.grid_kw), abs(sample.solar_kw), abs(sample.battery_kw))
        if figure_kw > IMPOSSIBLE * max(site.import_kw, site.export_kw, site.battery.kw):
            return (
                f"a reading of {figure_kw:g} kW is impossible on a connection of {site.import_kw:g} kW: "
                "is a `unit` in [driver] kW where the device gives W, or is the connection listed too small?"
            )
        if figure_kw > WILD * max(site.share_kw, site.battery.kw, largest_kw):
            self._wild_since_s = min(self._wild_since_s, now_s)
            if now_s - self._wild_since_s < LAG_S:  # What lasts is real: a farm may far outgrow its share.
                return f"a reading of {figure_kw:g} kW is far beyond anything that this farm has shown"
        self._largest_kw, self._largest_s, self._wild_since_s = max(largest_kw, figure_kw), now_s, math.inf
        return ""

    def _stillness(self, now_s: float, sample: DeviceSample, site: Site) -> MeterVerdict:
        """Behind a stuck meter all charging looks free, and no load is seen."""
        if sample.grid_kw != self._figure_kw:
            self._figure_kw, self._still_since_s, self._moved_s = sample.grid_kw, now_s, math.inf
        still_s, plain_kw = now_s - self._still_since_s, max(PLAIN_MOVE * site.battery.kw, LEAST_MOVE_KW)
        if still_s <= LAG_S:
            self._battery_kw = sample.battery_kw
        elif abs(sample.battery_kw - self._battery_kw) > plain_kw:
            self._moved_s = min(self._moved_s, now_s)
        if now_s - self._moved_s >= LAG_S:
            return MeterVerdict(
                f"stuck at {sample.grid_kw:g} kW, though the battery's power has changed", 0.0
            )
        if still_s < STILL_S or abs(self._battery_kw) <= plain_kw:
            return MeterVerdict()
        easing = FIRST_EASING * 3 ** (min(still_s - STILL_S, LAG_S) / EASING_TRIPLES_S)
        return MeterVerdict(throttle=max(1 - easing, 0.0))


def below_zero(sample: DeviceSample) -> str:
    """The sentence for a sample whose demand is negative."""
    cause = sample.trouble or "is the solar missing from [driver], or a sign the wrong way round?"
    return f"the farm exports {-sample.demand_kw:.1f} kW more than its solar and battery account for: {cause}"
