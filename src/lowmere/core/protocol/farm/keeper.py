"""A farm's part as a keeper in secure aggregation: it checks others' proofs, and totals their masks."""

import hashlib
from collections.abc import Sequence

from msgspec.structs import replace

from lowmere.core.protocol.codec import encode
from lowmere.core.protocol.farm.state import LAST_ATTEMPT, Clocks, Reaction
from lowmere.core.protocol.farm.trust import Trust
from lowmere.core.protocol.messages import (
    SUM_FORMAT,
    MaskTotal,
    Query,
    Sketch,
    Unmask,
)
from lowmere.core.protocol.summing import enforce_privacy_budget, sum_context
from lowmere.core.protocol.validation import (
    validate_round,
)
from lowmere.core.secagg.halves import half_of
from lowmere.core.secagg.keeper import KeeperSession
from lowmere.core.secagg.mask_keys import SignedMaskKey
from lowmere.core.secagg.masks import MAX_FARMS, Refusal


class FarmKeeper:
    """Answers one challenge and gives one total in each attempt, since a second would leak a draw (P5)."""

    def __init__(self, trust: Trust, nonce: bytes) -> None:
        """`nonce` is new at each start, so even with an old disk it opens no seed that it may have used."""
        self._trust, self.nonce = trust, nonce
        self._keeping: tuple[tuple[int, int, bytes], KeeperSession] | None = (
            None  # keyed as `Saved.keeper_answer`
        )
        self._cards: dict[SignedMaskKey, SignedMaskKey] = {}  # those that it has been sent, by abbreviation

    def meet(self, cards: Sequence[SignedMaskKey]) -> None:
        """Keep these cards, and agree keys with their farms."""
        if len(self._cards) + len(cards) > 2 * MAX_FARMS:
            self._cards.clear()
        self._cards.update((card.abbreviated(), card) for card in cards)
        self._trust.keyring.meet(cards)

    def sketch(self, moment: Clocks, query: Query) -> Reaction:
        """Its part in checking farms' range proofs: its shares of them, evaluated at the owner's challenge.

        After a reboot it gives none in an attempt that it had begun.
        """
        trust = self._trust
        validate_round(query.round, trust.timetable, moment.now_s)
        enforce_privacy_budget(query, trust.timetable, moment.now_s, trust.identity.least_noise_kw)
        if query.keeper_nonce != self.nonce:  # Unreadable seeds could get farms named.
            return Reaction()
        terms = sum_context(trust.feeder_id, query)
        kept = query.round, query.attempt, hashlib.sha256(encode((terms.digest, query.challenge))).digest()
        if not self._keeping or self._keeping[0] != kept:
            if kept[:2] <= max(
                trust.saved.keeper_answer[:2], self._keeping[0][:2] if self._keeping else (0, 0)
            ):
                raise Refusal(f"round {query.round}, attempt {query.attempt} is past, or had a challenge")
            self._keeping = kept, KeeperSession(trust.keyring, terms, query.challenge, self.nonce)
        self.meet([card for card in query.cards if card.feeder_id])
        cards = [self._cards.get(card, card) for card in query.cards]
        if not all(card.feeder_id for card in cards):  # An unreadable seed could get a farm named.
            return Reaction()
        words = self._keeping[1].sketches(cards, query.connections, query.seeds)
        words = words if query.half is None else half_of(words, query.half)
        save = None if trust.saved.keeper_answer == kept else replace(trust.saved, keeper_answer=kept)
        return Reaction(save, Sketch(query.round, query.attempt, query.part, words))

    def total(self, ask: Unmask) -> Reaction:
        """The total of the masks of the farms in the sum, if this attempt's challenge is on disk."""
        kept = self._trust.saved.keeper_answer
        if not self._keeping or self._keeping[0] != kept or kept[:2] != (ask.round, ask.attempt):
            return Reaction()
        if ask.sum_format != SUM_FORMAT:
            return Reaction()
        total, key = self._keeping[1].total(ask.left_out, ask.farms, ask.member, ask.sections)
        return Reaction(reply=MaskTotal(ask.round, ask.attempt, total, SUM_FORMAT, key))

    def discard_rounds_after(self, latest: int) -> None:
        """Cut its record of a later round back to the end of `latest`."""
        if self._trust.saved.keeper_answer[0] > latest:
            self._trust.saved = replace(self._trust.saved, keeper_answer=(latest, LAST_ATTEMPT, b""))
            self._keeping = None
