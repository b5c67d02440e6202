"""One attempt at the secure sum. It lives in memory: a new owner starts another, with new masks."""

import itertools
from collections import Counter
from collections.abc import Callable

import numpy as np

from lowmere.grid.arrays import Floats
from lowmere.protocol.messages import Check, Draw, Masks, Reason, Unmask
from lowmere.protocol.policy import sum_layout
from lowmere.secagg.cards import Card
from lowmere.secagg.masks import MaskedSum

WITNESSES = 2  # keepers of one group whose word is taken, for a total or against a farm


class Attempt:
    def __init__(self, check: Check, missing: set[str], ends_s: float) -> None:
        self.check = check
        self.missing = missing  # farms whose draws are awaited
        self.ends_s = ends_s  # of the wait for draws, and then of the wait for keepers
        self.closed = False  # No more draws are taken.
        self.asked = False  # The set is stored, and the keepers have it.
        self._length = sum_layout(check.candidates).length
        self._groups = [[card.site_id for card in group] for group in check.keepers]
        self._group_of = {site_id: i for i, group in enumerate(self._groups) for site_id in group}
        self._sum = MaskedSum(self._length, self._groups)
        self._cards: dict[str, Card] = {}
        self._totals: dict[str, bytes] = {}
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
        self._totals.setdefault(site_id, masks.total)
        return None

    def unanswered(self) -> list[str]:
        """The members of every group of which none has answered."""
        return [site_id for group in self._groups if not self._votes(group) for site_id in group]

    def awaited(self) -> list[str]:
        """Keepers that haven't spoken, in groups whose total is not yet borne out."""
        doubtful = [g for g in self._groups if max(self._votes(g).values(), default=0) < WITNESSES]
        spoken = self._totals.keys() | self._accusations.keys()
        return [site_id for group in doubtful for site_id in group if site_id not in spoken]

    def silent(self) -> list[str]:
        """Those of the unanswered that haven't said why."""
        return [site_id for site_id in self.unanswered() if site_id not in self._accusations]

    def spoilers(self) -> set[str]:
        """Farms whose seeds a group could not open. One keeper's word can neither bar nor clear a farm."""
        spoilers: set[str] = set()
        for group in (group for group in self._groups if not self._votes(group)):
            accused = Counter(site_id for keeper in group for site_id in self._accusations.get(keeper, ()))
            spoilers |= {site_id for site_id, count in accused.items() if count >= WITNESSES}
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

    def reveal(self, is_plausible: Callable[[Floats], bool]) -> tuple[Floats, set[str]]:
        """The sum, and the keepers whose totals were wrong. Each group votes; plausibility breaks a tie."""
        tallies = [self._votes(group) for group in self._groups]
        leaders = [[total for total in votes if votes[total] == max(votes.values())] for votes in tallies]
        choices = list(itertools.product(*leaders))
        if len(choices) > 1:
            plausible = [totals for totals in choices if is_plausible(self._sum.reveal(totals))]
            if len(plausible) != 1:  # Nobody can be blamed, and the highest sum is the safest.
                return max(map(self._sum.reveal, plausible or choices), key=np.sum), set()
            choices = plausible
        wrong = {keeper for keeper, total in self._totals.items() if total not in choices[0]}
        return self._sum.reveal(choices[0]), wrong

    def _votes(self, group: list[str]) -> Counter[bytes]:
        return Counter(self._totals[keeper] for keeper in group if keeper in self._totals)
