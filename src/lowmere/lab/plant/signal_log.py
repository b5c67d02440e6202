"""What a feeder's owner measured and signalled, interval by interval, as `signal.parquet` has it."""

import math
from statistics import fmean

from lowmere.core.live.status import LiveStatus
from lowmere.lab.plant.feeder_load import STEPS

SignalRow = dict[str, float]  # by column
HELD_BACK = 0.03  # of the cap: a smaller increment may be no more than the noise in a reading


def signal_row(statuses: list[LiveStatus]) -> SignalRow:
    """An interval's row, from the owner's status at each step at which the feeder had an owner.

    measured_kw         the mean of the draw that it steered by; NaN with no reading
    signalled           the part of the interval in which a signal was sent
    held_back           and in which that had no more room to give
    cut                 the mean part of their charging that signals took back; NaN with none
    increment_kw        the sum of their increments
    reserve_<name>_kw   the mean of each reserve, where the live sum steers
    """
    draws_kw = [status.draw_kw for status in statuses if status.draw_kw is not None]
    sent = [status for status in statuses if status.cut is not None]
    row = {
        "measured_kw": fmean(draws_kw) if draws_kw else math.nan,
        "signalled": len(sent) / STEPS,
        "held_back": sum(status.increment_kw < HELD_BACK * status.cap_kw for status in sent) / STEPS,
        "cut": fmean(status.cut or 0.0 for status in sent) if sent else math.nan,
        "increment_kw": sum(status.increment_kw for status in sent),
    }
    for name in sent[-1].reserves_kw if sent else ():
        row[f"reserve_{name}"] = fmean(status.reserves_kw.get(name, 0.0) for status in sent)
    return row
