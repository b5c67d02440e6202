"""What the cap check takes from a round's sums, which are by section. It drops what can't be true.

A farm must keep any spike that its own connection could have supplied. Only the sum shows that all of them
can't be true at once, as after a fault that many meters or one import had in common. That day's reading then
counts as missing, and the other days' highest demands stand for the mean.
"""

from collections.abc import Mapping
from typing import NamedTuple

import numpy as np

from lowmere.alarms import Alarm, AlarmKind
from lowmere.core.grid.arrays import Bools, Floats, slots_from
from lowmere.core.grid.history import WEEK_DAYS
from lowmere.core.grid.site import Feeder
from lowmere.core.grid.tariff import RoundInputs
from lowmere.core.limits.alarms import slot_in_words
from lowmere.core.limits.gaps import BLOCKS, NO_GAPS, Gaps, unmeasured_kw
from lowmere.core.limits.reserve import FarmBounds
from lowmere.core.limits.scales import BID_SPAN, BLOCK
from lowmere.core.limits.summed import LAYOUT, Summed

NOISE_TAIL = 30.0  # times the noise's deviation: more than it ever adds to a value
MOST_CARRIED = 5.0  # times its usual cap: more than any feeder carries for a quarter-hour


class UsableSums(NamedTuple):
    """Each section's sum, or zeros if there is none that can be used."""

    read_kw: Floats  # section x value
    unmeasured_kw: Floats  # section x block: demand that may be there on any day, though no reading shows it
    doubt: Alarm | None = None  # why the sums were dropped whole
    notices: tuple[Alarm, ...] = ()  # of any part that was


def usable_sums(
    feeder: Feeder,
    farms: FarmBounds,
    checked: Bools,
    outlook: RoundInputs,
    summed_kw: Floats | None,
    noise_kw: float,
    gaps: Mapping[str, Gaps],
) -> UsableSums:
    """From the `checked` farms' sums, or None, and what they said beside them."""
    count = feeder.section_count
    none = UsableSums(np.zeros((count, LAYOUT.length)), np.zeros((count, BLOCKS)))
    if summed_kw is None:
        return none
    given_kw = np.atleast_2d(summed_kw)
    if given_kw.shape != none.read_kw.shape or not np.isfinite(given_kw).all():
        return none._replace(doubt=_implausible("it is not a row of finite values of the right length"))
    sums = _without_impossible_peaks(given_kw, outlook.nominal_cap_kw, farms.import_kw.max(initial=0))
    stated_kw = unmeasured_kw([gaps.get(each, NO_GAPS) for each in farms.site_ids])
    stated_kw = np.minimum(stated_kw, (farms.import_kw * checked)[:, None])
    np.add.at(sums.unmeasured_kw, np.array(feeder.sections, int), stated_kw)
    whole = Summed(**LAYOUT.unpack(sums.read_kw.sum(0))).with_unmeasured(sums.unmeasured_kw.sum(0))
    if doubt := _why_implausible(whole, farms, checked, outlook, count * noise_kw):
        return none._replace(doubt=doubt)
    return sums if checked.any() else none


def _without_impossible_peaks(sums_kw: Floats, cap_kw: float, connection_kw: float) -> UsableSums:
    """Drop each quarter-hour of one day that is impossible, even if a farm with this connection has lied.

    It may hide a true peak of the same block, so what is taken off that day counts as unmeasured.
    """
    whole = Summed(**LAYOUT.unpack(sums_kw.sum(0)))
    worst_kw = whole.days_kw.max(0)
    # No day's load is above its peak, so the worst day drew at least what the others leave of the mean.
    others_kw = (whole.days_kw.sum(0) - worst_kw).repeat(BLOCK)
    least_kw = np.minimum(WEEK_DAYS * whole.load_kw - others_kw, worst_kw.repeat(BLOCK))
    mended = UsableSums(sums_kw.astype(float), np.zeros((len(sums_kw), BLOCKS)))
    if not len(slots := np.flatnonzero(least_kw > MOST_CARRIED * cap_kw + connection_kw)):
        return mended
    for row, dropped_kw in zip(mended.read_kw, mended.unmeasured_kw, strict=True):
        load_kw, days_kw, *_ = Summed(**LAYOUT.unpack(row))  # These are views of the row.
        for block in np.unique(slots // BLOCK):
            day, own = whole.days_kw[:, block].argmax(), slots[slots // BLOCK == block]
            kept_kw = np.delete(days_kw[:, block], day)
            load_kw[own] = np.minimum(load_kw[own], kept_kw.mean())
            dropped_kw[block] = max(days_kw[day, block] - kept_kw.max(), 0.0)
            days_kw[day, block] -= dropped_kw[block]
    text = (
        f"on one day of the last week, farms' meters together read at least {least_kw.max():.0f} kW at "
        f"{slot_in_words(int(least_kw.argmax()))}. No feeder carries that, so the other days count"
    )
    return mended._replace(notices=(Alarm(AlarmKind.PEAKS_OVERSTATED, text),))


def _why_implausible(
    whole: Summed, farms: FarmBounds, checked: Bools, outlook: RoundInputs, noise_kw: float
) -> Alarm | None:
    """Why the `checked` farms can't have made this sum, even with one liar among them; None if they can."""
    load_kw, days_kw, bid_kw, *_ = whole
    slack_kw = NOISE_TAIL * noise_kw + (farms.import_kw + farms.export_kw).max(initial=0)
    if np.abs(load_kw).max() > MOST_CARRIED * outlook.nominal_cap_kw + slack_kw:
        return _implausible("the load is many times the cap")
    if min((bid_kw - load_kw[slots_from(outlook.now)[:BID_SPAN]]).min(), days_kw.min()) < -slack_kw:
        return _implausible("it falls as charging rises, or holds a negative amount")
    # A liar can overstate its own peak. It can't take the others' demand out of the sum.
    declared_kw = farms.usual_kw[checked & ~farms.is_unheard]
    if days_kw.max() < 0.1 * (declared_kw.sum(0).max() - declared_kw.max(initial=0)):
        return _implausible("the load is far below the peaks that the same farms declared")
    return None


def _implausible(why: str) -> Alarm:
    return Alarm(AlarmKind.SUM_IMPLAUSIBLE, f"the sum is implausible: {why}")
