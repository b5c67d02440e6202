"""The owner's side of the bids: the lowest congestion price at which the inequality holds.

Arrays are by slot, or step x slot. `bids.py` has the farm's side.
"""

import numpy as np

from lowmere.core.grid.arrays import Floats, pack, slots_from, unpack
from lowmere.core.grid.site import DAY, INTERVALS_PER_HOUR
from lowmere.core.limits import settings
from lowmere.core.limits.bids import NO_SALE, price_at
from lowmere.core.limits.inequality import UNUSED, Terms
from lowmere.core.limits.scales import BID_SPAN


def cleared(steps: Terms, firm: Terms, cap_kw: Floats, safety: float, now: int) -> tuple[bytes, Terms]:
    """The packed step that clears each of BID_SPAN intervals from `now`, and that sale's terms by slot.

    `steps` has a row for each step and for NO_SALE. The first that passes is mixed with the one before, until
    the cap is met. Slots with no sale have the `firm` terms, since no farm goes beyond firm in them.
    """
    slots = slots_from(now)[:BID_SPAN]
    spare_kw = ((1 - UNUSED) * cap_kw - steps.total_kw(safety))[:, slots]
    passing, passes = (spare_kw >= 0).argmax(0), (spare_kw >= 0).any(0)
    failing, columns = (passing - 1).clip(0), np.arange(BID_SPAN)
    left_kw, over_kw = spare_kw[passing, columns], -spare_kw[failing, columns]
    part = np.divide(left_kw, left_kw + over_kw, out=np.zeros(BID_SPAN), where=passing > 0)
    step = unpack(pack(np.where(passes, passing - part, NO_SALE)))  # as farms will read it
    terms, part, is_sold = Terms(*(kw.copy() for kw in firm)), passing - step, step < NO_SALE
    for kw, by_step_kw in zip(terms, steps, strict=True):
        mixed_kw = (1 - part) * by_step_kw[passing, slots] + part * by_step_kw[failing, slots]
        kw[slots[is_sold]] = mixed_kw[is_sold]
    return pack(step), terms


def with_price(usual_price: bytes, sale: bytes, now: int) -> bytes:
    """The packed fading mean of each slot's price, with that of the hour that `sale` has cleared."""
    price, hour = unpack(usual_price) if usual_price else np.zeros(DAY), slots_from(now)[:INTERVALS_PER_HOUR]
    price[hour] += settings.PRICE_GAIN * (price_at(unpack(sale)[:INTERVALS_PER_HOUR]).mean() - price[hour])
    return pack(price)
