"""The money that a feeder's farms saved yesterday, which the co-op learns only from the hourly secure sum.

That sum holds kW within each farm's connection, so money is sent as the kW that would cost as much in HOURS
at the round's mean price. It then gets the same masks, noise and range proof as a draw, so one farm can
move the total by no more than that many hours of its connection's range. A gain and a loss are sent apart,
since a farm that can't export can send nothing negative; and the noise's mean cancels between the two.
Only the day's first sum holds it, since the mean of many would have less noise to hide a farm in.
It is asked for only if enough farms have one: see contributors.py.
See journal/fixes/pages/the-fleets-money.md.
"""

import math
from collections.abc import Sequence
from datetime import date, datetime, time, timedelta
from zoneinfo import ZoneInfo

import numpy as np
from msgspec import Struct

from lowmere.core.grid.arrays import Floats
from lowmere.core.grid.site import DAY
from lowmere.core.grid.tariff import RoundInputs, prices, reference_price
from lowmere.core.grid.time import INTERVAL_S, local_time_at
from lowmere.core.limits.summed import LAYOUT
from lowmere.core.protocol.codec import decode

HOURS = 8.0
KEPT = 2 * DAY + 8  # intervals: yesterday and today, even if the clocks go back


class DaysSaving(Struct, frozen=True):
    """What some farms saved together in one local day, against idle batteries and after wear."""

    day: date
    money: float
    noise: float  # the standard deviation of what the sum's noise added to `money`
    currency: str
    farms: int  # that were in the sum


class OwnSavings:
    """One farm's measured saving in each recent interval."""

    def __init__(self) -> None:
        self._money: dict[int, float] = {}

    def note(self, interval: int, money: float) -> None:
        """Take an interval's saving so far."""
        if interval not in self._money:
            self._money = {each: was for each, was in self._money.items() if abs(each - interval) <= KEPT}
        self._money[interval] = money

    def covers_yesterday(self, outlook: RoundInputs) -> bool:
        """Whether the battery was steered at any time yesterday, and there are prices to send that by."""
        return any(each in self._money for each in _yesterdays(outlook)) and bool(_money_per_kw(outlook))

    def added_to(self, values_kw: Floats, outlook: RoundInputs) -> Floats:
        """The farm's values for a round's sum, with yesterday's saving in its place."""
        money = sum(self._money.get(interval, 0.0) for interval in _yesterdays(outlook))
        if not (money and math.isfinite(money) and (money_per_kw := _money_per_kw(outlook))):
            return values_kw
        values_kw = values_kw.copy()
        LAYOUT.unpack(values_kw)["saving_kw"][:] = np.clip([money, -money], 0, None) / money_per_kw
        return values_kw


def summed_saving(
    summed_kw: Floats, checked: Sequence[str], outlook: RoundInputs, noise_kw: float
) -> DaysSaving | None:
    """Yesterday's saving, from the `checked` farms' totals by section. None if they have no prices."""
    totals_kw = [LAYOUT.unpack(row)["saving_kw"] for row in np.atleast_2d(summed_kw) if row.any()]
    rates = (_money_per_kw(outlook.for_farm(site_id)) for site_id in checked)
    if not (totals_kw and (money_per_kw := next(filter(None, rates), 0.0))):
        return None
    gain_kw, loss_kw = np.sum(totals_kw, 0).tolist()
    money, noise = money_per_kw * (gain_kw - loss_kw), money_per_kw * noise_kw * math.sqrt(2 * len(totals_kw))
    return DaysSaving(_yesterday(outlook), round(money, 2), round(noise, 2), outlook.currency, len(checked))


def known_saving(stored: bytes, outlook: RoundInputs) -> DaysSaving | None:
    """The encoded saving, if it is already yesterday's."""
    saving = decode(stored, DaysSaving) if stored else None
    return saving if saving and saving.day == _yesterday(outlook) else None


def _yesterday(outlook: RoundInputs) -> date:
    return local_time_at(outlook.now, outlook.timezone).date() - timedelta(1)


def _yesterdays(outlook: RoundInputs) -> range:
    """The intervals of the last whole local day."""
    day, zone = _yesterday(outlook), ZoneInfo(outlook.timezone)
    midnights = (datetime.combine(day + timedelta(days), time(), zone) for days in (0, 1))
    return range(*(int(each.timestamp() // INTERVAL_S) for each in midnights))


def _money_per_kw(outlook: RoundInputs) -> float:
    tariff = prices(outlook, outlook.now, DAY)
    return HOURS * reference_price(outlook, tariff[0]) if tariff else 0.0
