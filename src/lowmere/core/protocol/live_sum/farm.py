"""A farm's side of the live sum, as a pure machine. It saves nothing."""

import hashlib
import math
import os
from collections.abc import Callable
from typing import TypeVar

import numpy as np

from lowmere.core.protocol.codec import encode
from lowmere.core.protocol.live_sum.messages import (
    LiveFromFarm,
    LiveToFarm,
    PassedSeeds,
    Ready,
    StockQuery,
    StockSketch,
)
from lowmere.core.protocol.live_sum.polled.messages import Deal, Poll, Report, Stock, TickAnswer, TickEntry
from lowmere.core.secagg.live.client import Dither, Entropy, Pads
from lowmere.core.secagg.live.keeper import Keeper, NoiseWords
from lowmere.core.secagg.live.shares import (
    BEYOND,
    JUST_BEYOND,
    MAX_EPOCHS,
    NONCE_BYTES,
    PadShares,
    Seat,
    Terms,
)
from lowmere.core.secagg.live.values import (
    FAR_BEYOND,
    FAR_BEYOND_S,
    NOISE_WORDS,
    TICK_S,
    Quantity,
    Ranges,
    ages_at,
    is_load_beyond,
    is_load_doubted,
    is_summable,
    level_of,
    noise_units,
    reading_of,
    summable_ages,
)
from lowmere.core.secagg.mask_keys import SignedMaskKey
from lowmere.core.secagg.masks import Keyring, Refusal
from lowmere.core.secagg.proof import warm_up_proofs
from lowmere.core.secagg.ranges import Integers

# Reports that a farm may send unasked after a poll. With their acks, polls at every tick cost 38 MB a month.
MOST_REPEATS = 30
# It earns one value a tick, a little early so as to recover from early ticks, and can save up so many. More
# would let an owner average the noise away.
VALUE_EVERY_S, MOST_SAVED_VALUES = 0.9 * TICK_S, 12
_MOST_ENDED = 2**14  # epochs that a keeper remembers having kept: over a year's

T = TypeVar("T")


class FarmLiveSum:
    """Hands in stocks, answers polls from its last sound sample, and keeps when it is asked to."""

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
        self.counted_peak_kw: Callable[[], float] = float  # the declared peak that the owner reserves by
        self.entropy: Entropy = os.urandom
        # Only a simulation sets these, so that its seed decides the sum's rounding and noise.
        self.seeded_dither: Dither | None = None
        self.seeded_noise: NoiseWords | None = None
        # Whether, at an uptime, it may promise its next report. Whoever sets this must call `repeat` in time.
        self.can_repeat: Callable[[float], bool] = lambda uptime_s: False
        self.repeat_due_s = math.inf  # the uptime of the report that it has promised
        self._polled = self._repeats = 0  # the last poll's tick, and the reports since
        self._spent_until_s = -math.inf  # the uptime by which it will have earned the values that it has sent
        self._far_s = -math.inf  # the uptime at which its load was last FAR_BEYOND
        # The seam for faults. Each is given an honest value, and returns the one that is used.
        self.kw_hook: Callable[[Quantity, float], float] | None = None
        self.level_hook: Callable[[int], int] | None = None
        self.pads_hook: Callable[[Integers], Integers] | None = None
        self._stocks: dict[int, tuple[int, Pads, int]] = {}  # by epoch, with names and connections
        self._nonce = b""
        self._kept: dict[int, tuple[Keeper, dict[bytes, StockSketch]]] = {}  # by epoch, with its answers
        self._begun: set[bytes] = set()  # the digests of all that it has kept under this nonce

    def ready(self) -> Ready:
        """What it tells an owner on connecting. A promise that it made to the last one ends."""
        self.repeat_due_s = math.inf
        self._nonce = self._nonce or self.entropy(NONCE_BYTES)
        return Ready(self._nonce, tuple(name for name, *_ in self._stocks.values()))

    def received(self, uptime_s: float, message: LiveToFarm) -> LiveFromFarm | None:
        """The reply, if there is one. Raises Refusal for a message that is impossible or too revealing."""
        match message:
            case Poll():
                for held in self._stocks, self._kept:
                    for epoch in held.keys() - message.epochs:
                        del held[epoch]
                self._polled, self._repeats, self.repeat_due_s = message.tick, 0, uptime_s
                return self._report(uptime_s, message.tick)
            case Deal():
                return self._stock(message)
            case StockQuery():
                return self._sketch(message)
            case PassedSeeds() if message.epoch in self._kept:
                for number, wrapped in message.seeds:
                    self._kept[message.epoch][0].take_seed(number, wrapped)
            case TickEntry() if message.epoch in self._kept:
                total, *others = self._kept[message.epoch][0].answer(message.entry)
                return TickAnswer(message.entry.tick, total, tuple(others))
        return None

    def repeat(self, uptime_s: float) -> Report | None:
        """The report that it has promised, once that is due."""
        if uptime_s < self.repeat_due_s:
            return None
        self._repeats += 1
        return self._report(uptime_s, self._polled + self._repeats)

    def _stock(self, deal: Deal) -> Stock:
        self._check_noise(deal.terms)
        pads = Pads(deal.terms, deal.range, self.entropy, self.seeded_dither)
        if self.pads_hook:
            pads.pads = self.pads_hook(pads.pads)
        shared = pads.shared(self.keyring, self.card.site_id)
        _put(
            self._stocks,
            deal.terms.epoch,
            (shared.name, pads, deal.range.high_kw),
            MAX_EPOCHS,
        )
        return Stock(deal.terms.epoch, shared)

    def _report(self, uptime_s: float, tick: int) -> Report:
        repeats = self._repeats < MOST_REPEATS and self.can_repeat(uptime_s)
        self.repeat_due_s = self.repeat_due_s + TICK_S if repeats else math.inf
        sample, ciphers, newest = self.read_kw(uptime_s), {}, None
        spent_until_s = max(self._spent_until_s, uptime_s) + VALUE_EVERY_S
        if not sample or spent_until_s > uptime_s + MOST_SAVED_VALUES * VALUE_EVERY_S:
            return Report(tick, {}, 0, repeats)
        self._spent_until_s = spent_until_s
        for name, pads, import_kw in self._stocks.values():
            quantity = pads.terms.quantity
            kw = self.kw_hook(quantity, sample[quantity]) if self.kw_hook else sample[quantity]
            if pads.can_report(tick) and math.isfinite(kw):
                level = pads.level(tick, kw)
                ciphers[name] = pads.spend(tick, self.level_hook(level) if self.level_hook else level)
                newest = (kw, sample[1], import_kw) if quantity == Quantity.DRAW else None
        beyond = self._beyond(uptime_s, *newest) if newest else 0
        is_doubted = self.is_doubted()
        if newest and beyond:
            is_doubted = bool(is_load_doubted(*newest, is_doubted, self.counted_peak_kw()))
        return Report(tick, ciphers, beyond, repeats, bool(is_doubted))

    def _beyond(self, uptime_s: float, draw_kw: float, battery_kw: float, import_kw: float) -> int:
        if not is_load_beyond(draw_kw, battery_kw, import_kw):
            return 0
        if is_load_beyond(draw_kw, battery_kw, FAR_BEYOND * import_kw):
            self._far_s = uptime_s
        return BEYOND if uptime_s - self._far_s < FAR_BEYOND_S else JUST_BEYOND

    def _sketch(self, query: StockQuery) -> StockSketch:
        """A query that is repeated after a reconnection gets the same answer."""
        terms = query.terms
        if terms.epoch not in self._kept or self._kept[terms.epoch][0].terms != terms:
            self._begin(terms)
        (keeper, answers), asked = self._kept[terms.epoch], hashlib.sha256(encode(query)).digest()
        if asked not in answers:
            sketched = keeper.sketch(query.first, query.challenge, query.claims)
            answers[asked] = StockSketch(terms.epoch, query.first, *sketched)
        return answers[asked]

    def _begin(self, terms: Terms) -> None:
        """Begin to keep an epoch. Beginning one twice would allow more challenges, which open the pads."""
        self._check_noise(terms)
        if len(self._begun) >= _MOST_ENDED:
            self._nonce, self._begun = self.entropy(NONCE_BYTES), set()
        keeper = Keeper(self.keyring, terms, Seat(self.card, self._nonce), self.seeded_noise)
        if keeper.digest in self._begun:
            raise Refusal(f"epoch {terms.epoch} has ended")
        self._begun.add(keeper.digest)
        _put(self._kept, terms.epoch, (keeper, {}), MAX_EPOCHS)

    def _check_noise(self, terms: Terms) -> None:
        if not terms.noise_kw >= self._least_noise_kw:
            raise Refusal(f"`noise_kw` is {terms.noise_kw:g}, but must be at least {self._least_noise_kw:g}")


def warm_up_live_sum() -> None:
    """Compile all that the live sum needs, or load it from the cache, so that no tick waits for that."""
    warm_up_proofs()
    nothing = np.zeros(0, np.int64)
    PadShares(0, 0).total(nothing, nothing, nothing)
    level_of(0.0, 0, 1, 0.0), is_summable(0, 0)
    noise_units(np.zeros(NOISE_WORDS, np.int64), 0.0)
    ages = summable_ages(ages_at(0, nothing), nothing)
    reading_of(Ranges(Quantity.DRAW, nothing, nothing), 0.0, 0, 0.0, 0, ages, np.zeros((3, 0), bool))


def _put(held: dict[int, T], key: int, value: T, most: int) -> None:
    """Make `value` the newest of at most so many."""
    held.pop(key, None)
    held[key] = value
    if len(held) > most:
        del held[next(iter(held))]
