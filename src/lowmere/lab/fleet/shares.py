"""Suggested shares of a feeder's cap, from its farms' own readings."""

import numpy as np

from lowmere.core.grid.arrays import Floats

USUAL_PEAK_PERCENTILE = 99  # A farm is above this for a quarter of an hour a day.


def suggest_shares(load_kw: Floats, battery_kw: Floats, spare_kw: float) -> Floats:
    """Shares in kW, rounded down to 10 W, that divide `spare_kw` between farms.

    `load_kw` is farm x interval, with NaN in gaps. Each farm first gets its usual peak, since it draws that
    whatever its share is. What is left can only be used for charging, so it goes by the batteries' power:

        share = usual peak + (spare - sum of usual peaks) * battery kW / sum of battery kW

    If the usual peaks add up to more than there is, all are scaled down alike.
    """
    peaks_kw = np.nanpercentile(load_kw, USUAL_PEAK_PERCENTILE, axis=1).clip(min=0)
    if (left_kw := spare_kw - peaks_kw.sum()) < 0:
        shares_kw = peaks_kw * spare_kw / peaks_kw.sum()
    else:
        weights = battery_kw if battery_kw.any() else np.ones(len(battery_kw))
        shares_kw = peaks_kw + left_kw * weights / weights.sum()
    return np.asarray(np.floor(100 * shares_kw) / 100)
