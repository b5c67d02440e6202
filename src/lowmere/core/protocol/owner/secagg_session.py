"""One attempt at the secure sum. It lives in memory: a new owner starts another, with new masks.

Check -> MaskedShare every farm sends its masked values, with a proof that they fit its connection
Query -> Sketch      the set is closed; keepers evaluate their shares of the proofs at a fresh challenge
Unmask -> MaskTotal  keepers total their shares of the farms that passed, and add the noise
"""

import secrets

import numpy as np

from lowmere.core.grid.arrays import Floats
from lowmere.core.protocol.messages import Check, MaskedShare, MaskTotal, Query, Reason, Sketch, Unmask
from lowmere.core.protocol.summing import sum_context
from lowmere.core.secagg.field import WORD, Words
from lowmere.core.secagg.keeper import KEY_BYTES, LockedTotal
from lowmere.core.secagg.keepers import MIN_SUM
from lowmere.core.secagg.mask_keys import SignedMaskKey
from lowmere.core.secagg.masked_sum import QUORUM, MaskedSum, ProofVerdict, Share, agreed_total
from lowmere.core.secagg.proof import SKETCH_WORDS
from lowmere.core.secagg.ranges import GridConnection

FARMS_PER_QUERY = 512  # so that a keeper's answer fits in one message


class SecAggSession:
    """The draws and the keepers' answers of one attempt."""

    def __init__(self, feeder_id: str, check: Check, missing: set[str], ends_s: float) -> None:
        self.check = check
        self.missing = missing  # farms whose draws are awaited
        self.ends_s = ends_s  # of the wait for draws, and then of each wait for keepers
        self.closed = False  # No more draws are taken.
        self.groups = [[card.site_id for card in group] for group in check.keepers]
        self.left_out: tuple[str, ...] | None = None  # once the proofs are judged, and that is stored
        self._keepers = [keeper for group in self.groups for keeper in group]
        self._sum = MaskedSum(sum_context(feeder_id, check), self._keepers)
        self._cards: dict[str, SignedMaskKey] = {}
        self._challenge: int | None = None
        self._parts: list[tuple[str, ...]] = []
        self._sketches: dict[str, dict[int, bytes]] = {}  # by keeper and part
        self._verdict: tuple[int, ProofVerdict] | None = None  # and the number of keepers that it rests on
        self._totals: dict[str, LockedTotal] = {}

    @property
    def sites(self) -> tuple[str, ...]:
        """The farms whose draws were taken."""
        return self._sum.sites

    @property
    def passed(self) -> tuple[str, ...]:
        """The farms whose draws were taken and not left out: those in the sum."""
        return tuple(sorted(self._cards.keys() - set(self.left_out or ())))

    def has_draw_of(self, site_id: str) -> bool:
        """Whether this farm's masked draw has been taken."""
        return site_id in self._cards

    def add_draw(
        self, card: SignedMaskKey, listed: GridConnection, least_import_kw: float, draw: MaskedShare
    ) -> Reason | None:
        """Take a farm's masked draw. Returns the reason if it is rejected.

        `listed` is the farm's connection by the roster. It may prove its values against a smaller one, down
        to `least_import_kw`. Under that it would clip load that the check doesn't reserve for.
        """
        if card.site_id in self._cards:
            return "duplicate"
        if self.closed:
            return "late"
        self.missing.discard(card.site_id)
        if draw.sum_format != self.check.sum_format:
            return "stale"
        if not draw.connection.fits_within(listed) or draw.connection.import_kw < least_import_kw:
            return "stale"  # An honest farm may have heard of a change that this round doesn't know.
        if not self._sum.add(card.site_id, Share(draw.masked, draw.seeds, draw.connection)):
            return "malformed"
        self._cards[card.site_id] = card
        return None

    def challenge(self) -> None:
        """Draw the challenge. Call it only once the set is stored, so that no proof can be fitted to it."""
        self._challenge, sites = secrets.randbits(62), self.sites
        self._parts = [
            sites[first : first + FARMS_PER_QUERY] for first in range(0, len(sites), FARMS_PER_QUERY)
        ]
        self._sum.close(self._challenge)

    def questions(self, keeper: str) -> list[Query | Unmask]:
        """What this farm has been asked as a keeper and has yet to answer."""
        if self._challenge is None or keeper not in self._keepers:
            return []
        check, answered = self.check, self._sketches.get(keeper, {})
        asked: list[Query | Unmask] = [
            self._query(keeper, part, self._challenge)
            for part in range(len(self._parts))
            if part not in answered
        ]
        if self.left_out is not None and keeper not in self._totals and len(self.passed) >= MIN_SUM:
            member = next(group.index(keeper) for group in self.groups if keeper in group)
            asked.append(
                Unmask(check.round, check.attempt, self.left_out, len(self.passed), check.sum_format, member)
            )
        return asked

    def add_sketch(self, site_id: str, sketch: Sketch) -> Reason | None:
        """Take a keeper's sketch. Returns the reason if it is rejected."""
        if site_id not in self._keepers or sketch.part >= len(self._parts):
            return "unexpected"
        if len(sketch.words) != 4 * SKETCH_WORDS * len(self._parts[sketch.part]):
            return "malformed"
        self._sketches.setdefault(site_id, {}).setdefault(sketch.part, sketch.words)
        return None

    def add_masks(self, site_id: str, masks: MaskTotal) -> Reason | None:
        """Take a keeper's total. Returns the reason if it is rejected."""
        if self.left_out is None or site_id not in self._keepers:
            return "unexpected"
        if masks.sum_format != self.check.sum_format:
            return "stale"
        if (len(masks.total), len(masks.key)) != (4 * self._sum.context.shape.values, KEY_BYTES):
            return "malformed"
        self._totals.setdefault(site_id, LockedTotal(masks.total, masks.key))
        return None

    def silent(self) -> list[str]:
        """The keepers that have not answered the present question."""
        answered = self._sketched() if self.left_out is None else self._totals
        return [keeper for keeper in self._keepers if keeper not in answered]

    def verdict(self) -> ProofVerdict | None:
        """What the sketches so far show; None until two keepers of each group have given theirs."""
        sketched = self._sketched()
        groups = [[keeper for keeper in group if keeper in sketched] for group in self.groups]
        if min(map(len, groups)) < QUORUM:
            return None
        if not self._verdict or self._verdict[0] != len(sketched):
            words = [{keeper: self._words(keeper) for keeper in group} for group in groups]
            self._verdict = len(sketched), self._sum.judge(words)
        return self._verdict[1]

    def undecided(self) -> list[list[str]]:
        """The groups in which no two keepers whose totals count have given the same one."""
        return [group for group in self.groups if self._total_of(group) is None]

    def is_divided(self, group: list[str]) -> bool:
        """Whether the keepers of an undecided group have differed, on sketches or on totals."""
        sketched = self._sketched().intersection(group)
        return len(self._totals.keys() & group) > 1 or sketched != self._backers(group)

    def reveal(self) -> Floats:
        """The sum of the farms that passed. Call it only when no group is undecided."""
        return self._sum.reveal(self.passed, [self._total_of(group) or b"" for group in self.groups])

    def _total_of(self, group: list[str]) -> bytes | None:
        return agreed_total({each: self._totals[each] for each in self._backers(group) & self._totals.keys()})

    def _backers(self, group: list[str]) -> set[str]:
        """The keepers that hold the very shares that passed. Only their totals count.

        Otherwise a keeper could give its two fellows different seeds for its own share, and side with the
        first on the proof and with the second on the total.
        """
        assert self._verdict
        verdict, number = self._verdict[1], self.groups.index(group)
        is_in = np.array([site_id not in verdict.left_out for site_id in self.sites])
        accepted = verdict.sketches[number][is_in]
        sketched = self._sketched().intersection(group)
        return {keeper for keeper in sketched if np.array_equal(self._words(keeper)[is_in], accepted)}

    def _sketched(self) -> set[str]:
        return {keeper for keeper, parts in self._sketches.items() if len(parts) == len(self._parts)}

    def _words(self, keeper: str) -> Words:
        data = b"".join(words for _, words in sorted(self._sketches[keeper].items()))
        return np.frombuffer(data, WORD).reshape(-1, SKETCH_WORDS)

    def _query(self, keeper: str, part: int, challenge: int) -> Query:
        check, context, site_ids = self.check, self._sum.context, self._parts[part]
        return Query(
            check.round,
            check.attempt,
            context.subject,
            context.kinds.tobytes(),
            check.noise_kw,
            challenge,
            part,
            tuple(self._cards[site_id] for site_id in site_ids),
            tuple(self._sum.shares[site_id].connection for site_id in site_ids),
            b"".join(self._sum.seed_for(keeper, site_id) for site_id in site_ids),
        )
