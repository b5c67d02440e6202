"""One attempt at the private sum. It lives in memory: a new owner starts another, with new masks."""

import numpy as np
from numpy.typing import NDArray

from lowmere.battery.congestion import sum_length
from lowmere.privacy.cards import Card
from lowmere.privacy.masks import MaskedSum
from lowmere.protocol.messages import Check, Draw, Masks, Reason, Unmask


class Attempt:
    def __init__(self, check: Check, missing: set[str], ends_s: float) -> None:
        self.check = check
        self.missing = missing  # farms whose draws are awaited
        self.ends_s = ends_s  # of the wait for draws, and then of the wait for keepers
        self.closed = False  # No more draws are taken.
        self.asked = False  # The set is stored, and the keepers have it.
        self._length = sum_length(check.candidates)
        self._groups = [[card.site_id for card in group] for group in check.keepers]
        self._group_of = {site_id: i for i, group in enumerate(self._groups) for site_id in group}
        self._sum = MaskedSum(self._length, self._groups)
        self._cards: dict[str, Card] = {}
        self._answers: dict[int, bytes] = {}
        self._accusations: dict[str, set[str]] = {}

    @property
    def sites(self) -> tuple[str, ...]:
        return self._sum.sites

    def has_draw_of(self, site_id: str) -> bool:
        return site_id in self._cards

    def add_draw(self, card: Card, draw: Draw) -> Reason | None:
        if card.site_id in self._cards:
            return "duplicate"
        if self.closed:
            return "late"
        if not self._sum.add(card.site_id, draw.masked, draw.seeds):
            return "malformed"
        self._cards[card.site_id] = card
        self.missing.discard(card.site_id)
        return None

    def add_masks(self, site_id: str, masks: Masks) -> Reason | None:
        if not self.asked or site_id not in self._group_of:
            return "unexpected"
        if masks.unreadable:
            self._accusations[site_id] = self._cards.keys() & masks.unreadable
            return None
        if len(masks.total) != 4 * self._length:
            return "malformed"
        self._answers.setdefault(self._group_of[site_id], masks.total)
        return None

    def unanswered(self) -> list[str]:
        """The members of every group of which none has answered."""
        return [site_id for site_id, group in self._group_of.items() if group not in self._answers]

    def silent(self) -> list[str]:
        """Those of the unanswered that haven't said why."""
        return [site_id for site_id in self.unanswered() if site_id not in self._accusations]

    def spoilers(self) -> set[str]:
        """Farms whose seeds no member of some group could open. One honest member's answer clears them."""
        spoilers: set[str] = set()
        for number, group in enumerate(self._groups):
            accusations = [self._accusations[keeper] for keeper in group if keeper in self._accusations]
            if accusations and number not in self._answers:
                spoilers |= set.intersection(*accusations)
        return spoilers

    def questions(self, keepers: list[str]) -> dict[str, Unmask]:
        check, subject = self.check, self.check.subject()
        cards = tuple(self._cards[site_id] for site_id in self.sites)
        return {
            keeper: Unmask(
                check.round, check.attempt, subject, self._length, cards, self._sum.seeds_for(keeper)
            )
            for keeper in keepers
        }

    def reveal(self) -> NDArray[np.float64]:
        return self._sum.reveal([self._answers[group] for group in range(len(self._groups))])
