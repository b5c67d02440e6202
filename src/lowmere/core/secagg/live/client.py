"""A farm's part in one epoch of the live sum: it makes a stock of one-time pads, and spends one a tick."""

from collections.abc import Callable

import numpy as np

from lowmere.core.secagg.field import stream
from lowmere.core.secagg.keepers import GROUPS
from lowmere.core.secagg.live.shares import EPOCH_TICKS, SHAPE, Range, SharedPads, Terms, binding, seal_of
from lowmere.core.secagg.live.values import BITS, TOP_LEVEL, level_of
from lowmere.core.secagg.masks import Keyring, Refusal, check_groups
from lowmere.core.secagg.proof import BLINDS, COLUMNS, masked_share
from lowmere.core.secagg.ranges import Integers

Entropy = Callable[[int], bytes]  # so many secret random bytes
Dither = Callable[[int], float]  # for a tick, from 0 to 1


class Pads:
    """One stock. It is random and never saved, so no restart, old disk or second owner can reuse a pad."""

    def __init__(self, terms: Terms, range: Range, entropy: Entropy, seeded: Dither | None = None) -> None:
        """Only a simulation gives `seeded`, which then stands in for the secret rounding."""
        check_groups([[seat.card for seat in group] for group in terms.groups])
        if range.span_kw < 0:
            raise Refusal(f"the range is {range.low_kw} to {range.high_kw} kW, but must not be reversed")
        self.terms, self.range, self._secret = terms, range, entropy(16)
        self.pads: Integers = (stream(self._secret, b"pads", EPOCH_TICKS) & TOP_LEVEL).astype(np.int64)
        self._dither = stream(self._secret, b"dither", EPOCH_TICKS) / 2**31
        self._seeds = [entropy(16) for _ in terms.groups]
        self._spent, self._seeded = terms.first_tick - 1, seeded

    def shared(self, keyring: Keyring, site_id: str) -> SharedPads:
        """The shares of the pads, with a proof that each is BITS bits. Raises Refusal for a bad card."""
        digest = self.terms.digest()
        bound, masks, wrapped = binding(digest, site_id, self.range), np.zeros(SHAPE.words, np.int64), b""
        for number in range(GROUPS):
            seed = self._seeds[number]
            masks += stream(seed, digest, SHAPE.words)
            wrapped += b"".join(
                keyring.wrap_for(seat.card, seed, bound) for seat in self.terms.groups[number]
            )
        seals = b"".join(seal_of(bound, seed) for seed in self._seeds)
        blinds = stream(self._secret, b"blinds", BLINDS * COLUMNS)
        return SharedPads(masked_share(self.pads, blinds, masks, bound + seals, 2, BITS), wrapped, seals)

    def can_report(self, tick: int) -> bool:
        """Whether it has a pad for this tick, and has used none for this tick or a later one."""
        return self._spent < tick and self.terms.covers(tick)

    def dither(self, tick: int) -> float:
        """The secret number from 0 to 1 by which this tick's value is rounded."""
        return self._seeded(tick) if self._seeded else float(self._dither[tick - self.terms.first_tick])

    def level(self, tick: int, kw: float) -> int:
        """The level that stands for `kw` at this tick."""
        level: int = level_of(float(kw), *self.range, self.dither(tick))
        return level

    def spend(self, tick: int, level: int) -> int:
        """The level under this tick's pad."""
        if not self.can_report(tick):
            raise Refusal(f"the pad for tick {tick} is spent, or is not in this stock")
        self._spent = tick
        return int(level ^ self.pads[tick - self.terms.first_tick]) & TOP_LEVEL
