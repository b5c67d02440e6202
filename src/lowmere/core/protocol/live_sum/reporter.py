"""A farm's stocks and values for the live sum. None of it is saved, so no pad can be used twice."""

import math
import os
from collections.abc import Callable, Iterable
from typing import NamedTuple

from lowmere.core.secagg.live.client import Dither, Entropy, Pads
from lowmere.core.secagg.live.keeper import Keeper, NoiseWords
from lowmere.core.secagg.live.shares import BEYOND, JUST_BEYOND, Range, Seat, SharedPads, Terms
from lowmere.core.secagg.live.values import (
    FAR_BEYOND,
    FAR_BEYOND_S,
    TICK_S,
    Quantity,
    is_load_beyond,
    is_load_doubted,
)
from lowmere.core.secagg.mask_keys import SignedMaskKey
from lowmere.core.secagg.masks import Keyring, Refusal
from lowmere.core.secagg.ranges import Integers

# It earns one value a tick, a little early so as to recover from early ticks, and can save up so many. More
# would let an owner average the noise away.
VALUE_EVERY_S, MOST_SAVED_VALUES = 0.9 * TICK_S, 12


class Masked(NamedTuple):
    """One sample, under each of some stocks' pads for one tick."""

    ciphers: dict[Pads, int]
    beyond: int = 0
    is_doubted: bool = False


class Reporter:
    """Makes stocks of pads, and masks the farm's last sound sample with them."""

    def __init__(
        self,
        card: SignedMaskKey,
        keyring: Keyring,
        least_noise_kw: float,
        read_kw: Callable[[float], tuple[float, float] | None],
    ) -> None:
        """`read_kw` gives the farm's draw and its battery's power at an uptime, or None if not sound."""
        self.card, self.keyring, self._least_noise_kw, self.read_kw = card, keyring, least_noise_kw, read_kw
        self.is_doubted: Callable[[], bool] = bool  # whether its meter may be hiding load
        self.is_shadow: Callable[[], bool] = bool  # whether its battery gets no commands
        self.counted_peak_kw: Callable[[], float] = float  # the declared peak that the owner reserves by
        self.entropy: Entropy = os.urandom
        # Only a simulation sets these, so that its seed decides the sum's rounding and noise.
        self.seeded_dither: Dither | None = None
        self.seeded_noise: NoiseWords | None = None
        self._spent_until_s = -math.inf  # the uptime by which it will have earned the values that it has sent
        self._far_s = -math.inf  # the uptime at which its load was last FAR_BEYOND
        # The seam for faults. Each is given an honest value, and returns the one that is used.
        self.kw_hook: Callable[[Quantity, float], float] | None = None
        self.level_hook: Callable[[int], int] | None = None
        self.pads_hook: Callable[[Integers], Integers] | None = None

    def new_stock(self, terms: Terms, range: Range) -> tuple[Pads, SharedPads]:
        """Fresh pads, and their shares. Raises Refusal for terms that are too revealing."""
        self._check_noise(terms)
        pads = Pads(terms, range, self.entropy, self.seeded_dither)
        if self.pads_hook:
            pads.pads = self.pads_hook(pads.pads)
        return pads, pads.shared(self.keyring, self.card.site_id)

    def new_keeper(self, terms: Terms, nonce: bytes) -> Keeper:
        """This farm as a keeper of an epoch. Raises Refusal likewise."""
        self._check_noise(terms)
        return Keeper(self.keyring, terms, Seat(self.card, nonce), self.seeded_noise)

    def mask(self, uptime_s: float, tick: int, stocks: Iterable[Pads]) -> Masked:
        """Spend this tick's pad of each stock that still has it. The last stock decides the marks."""
        stocks = [pads for pads in stocks if pads.can_report(tick) and self._contributes(pads)]
        spent_until_s = max(self._spent_until_s, uptime_s) + VALUE_EVERY_S
        is_earned = spent_until_s <= uptime_s + MOST_SAVED_VALUES * VALUE_EVERY_S
        if not (stocks and is_earned and (sample := self.read_kw(uptime_s))):
            return Masked({})
        self._spent_until_s, ciphers, newest = spent_until_s, {}, None
        for pads in stocks:
            quantity = pads.terms.quantity
            kw = self.kw_hook(quantity, sample[quantity]) if self.kw_hook else sample[quantity]
            if math.isfinite(kw):
                level = pads.level(tick, kw)
                ciphers[pads] = pads.spend(tick, self.level_hook(level) if self.level_hook else level)
                newest = (kw, sample[1], pads.range.high_kw) if quantity == Quantity.DRAW else None
        beyond = self._beyond(uptime_s, *newest) if newest else 0
        is_doubted = self.is_doubted()
        if newest and beyond:
            is_doubted = bool(is_load_doubted(*newest, is_doubted, self.counted_peak_kw()))
        return Masked(ciphers, beyond, bool(is_doubted))

    def _contributes(self, pads: Pads) -> bool:
        """Only steered batteries join a sum of charging. A known 0 would count as one of its MIN_SUM (P5)."""
        return pads.terms.quantity == Quantity.DRAW or (pads.range.high_kw > 0 and not self.is_shadow())

    def _beyond(self, uptime_s: float, draw_kw: float, battery_kw: float, import_kw: float) -> int:
        if not is_load_beyond(draw_kw, battery_kw, import_kw):
            return 0
        if is_load_beyond(draw_kw, battery_kw, FAR_BEYOND * import_kw):
            self._far_s = uptime_s
        return BEYOND if uptime_s - self._far_s < FAR_BEYOND_S else JUST_BEYOND

    def _check_noise(self, terms: Terms) -> None:
        if not terms.noise_kw >= self._least_noise_kw:
            raise Refusal(f"`noise_kw` is {terms.noise_kw:g}, but must be at least {self._least_noise_kw:g}")
