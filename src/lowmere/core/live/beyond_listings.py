"""Farms that tell the live sum of load beyond their listed connections: what is reserved, and who is named.

A farm tells only that its load is beyond, and whether that has passed twice its connection in the last day
(P5). It counts at twice its connection, or after such a load at the most that any fuse would carry, or at its
declared peak if that is higher. Past both, it marks its meter as doubted. It then counts as over the cap by
itself until a round has its peak, and at twice that peak afterwards. Any of these may stop all charging,
since the cap comes before P7, until the operator has decided.
"""

from collections.abc import Collection, Sequence

import numpy as np

from lowmere.alarms import Alarm, AlarmKind
from lowmere.core.grid.arrays import Floats
from lowmere.core.grid.site import MOST_CONNECTIONS, Feeder
from lowmere.core.limits.reserve import FarmBounds
from lowmere.core.live.meter_monitor import MOST_DRAW
from lowmere.core.secagg.live.values import FAR_BEYOND, SumReading

NAMED_AFTER = 6  # sums, so that a motor's start pages nobody
NAMED_FOR_S = 900.0  # after the last of them
MOST_NAMED = 5


def most_beyond_kw(bounds: FarmBounds, feeder: Feeder) -> Floats:
    """By farm, the load beyond its connection that is reserved for: if just beyond, far, or unbounded.

    A farm that was caught cheating could as well hide any load, so its word adds nothing to what it declared.
    """
    far_kw = np.maximum((MOST_CONNECTIONS - 1) * bounds.import_kw, bounds.beyond_kw)
    peak_kw = bounds.import_kw + bounds.beyond_kw
    is_declared = peak_kw >= MOST_CONNECTIONS * bounds.import_kw
    huge_kw = far_kw + np.where(is_declared, (FAR_BEYOND - 1) * peak_kw, MOST_DRAW * feeder.cap_kw)
    told_kw = (FAR_BEYOND - 1) * bounds.import_kw, far_kw, huge_kw
    most_kw = np.where(bounds.is_disproved, bounds.beyond_kw, told_kw)
    return np.where([each in feeder.overruled for each in bounds.site_ids], 0.0, most_kw)


def told_beyond_kw(most_kw: Floats, reading: SumReading) -> float:
    """The reserve for all that farms told of in one sum, given `most_beyond_kw`."""
    each_kw = most_kw[0]
    for is_marked, marked_kw in zip((reading.is_far_beyond, reading.is_doubted), most_kw[1:], strict=True):
        each_kw = each_kw if is_marked is None else np.where(is_marked, marked_kw, each_kw)
    return float(each_kw @ reading.is_beyond)


class FarmsBeyond:
    """Counts the sums in which each farm has lately told of such load."""

    def __init__(self) -> None:
        self._told: dict[str, tuple[int, float]] = {}  # how often, and when last

    def note(self, now_s: float, site_ids: Sequence[str], reading: SumReading) -> None:
        """Take a sum. Load past any fuse is named at once, since making up for it takes room for long."""
        self._told = {each: told for each, told in self._told.items() if abs(now_s - told[1]) < NAMED_FOR_S}
        for row in np.flatnonzero(reading.is_beyond).tolist():
            sums = NAMED_AFTER if reading.is_doubted is not None and reading.is_doubted[row] else 1
            self._told[site_ids[row]] = self._told.get(site_ids[row], (0, now_s))[0] + sums, now_s

    def alarms(self, overruled: Collection[str]) -> tuple[Alarm, ...]:
        """One that names the farms, if there are any."""
        named = sorted(
            each for each, (sums, _) in self._told.items() if sums >= NAMED_AFTER and each not in overruled
        )
        if not named:
            return ()
        farms = ", ".join(named[:MOST_NAMED]) + " and others" * (len(named) > MOST_NAMED)
        text = f"the live sum is told of load beyond the listed connection of {farms}"
        return (Alarm(AlarmKind.BEYOND_CONNECTION, f"{text}, which can stop all charging while it lasts"),)
