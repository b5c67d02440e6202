"""One attempt at the secure sum. It lives in memory: a new owner starts another, with new masks.

Check -> MaskedShare every farm sends its masked values, with a proof that they fit its connection
Query -> Sketch      the set is closed; keepers evaluate their shares of the proofs at a fresh challenge
Unmask -> MaskTotal  keepers total their shares of the farms that passed, and add the noise

The masked values stay at the relays, which sketch and add them while the keepers do the same.
"""

import secrets
from collections import Counter
from collections.abc import Iterable
from itertools import filterfalse
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from lowmere.core.grid.arrays import Floats
from lowmere.core.limits.gaps import Gaps, exposed_farms
from lowmere.core.protocol.messages import Check, MaskedShare, MaskTotal, Query, Reason, Sketch, Unmask
from lowmere.core.protocol.owner.partial_sums import PartialSums
from lowmere.core.protocol.owner.round_config import RoundConfig
from lowmere.core.protocol.owner.sketches import PartSketches
from lowmere.core.protocol.relay.machine import Relays
from lowmere.core.protocol.summing import sum_context
from lowmere.core.secagg.field import WORD, Words
from lowmere.core.secagg.keeper import KEY_BYTES, LockedTotal, by_section
from lowmere.core.secagg.keepers import MIN_SUM
from lowmere.core.secagg.mask_keys import SignedMaskKey
from lowmere.core.secagg.masked_sum import QUORUM, ProofJudge, ProofVerdict, agreed_total, reveal
from lowmere.core.secagg.masks import SEED_BYTES
from lowmere.core.secagg.proof import SKETCH_WORDS
from lowmere.core.secagg.ranges import GridConnection

FARMS_PER_QUERY = 512  # so that a keeper's answer fits in one message


class _Part(NamedTuple):
    """The farms of one query, and the answers to it."""

    cards: tuple[SignedMaskKey, ...]
    connections: tuple[GridConnection, ...]
    seeds: NDArray[np.uint8]  # farm x keeper x byte
    sketches: PartSketches


class SecAggSession:
    """The draws and the keepers' answers of one attempt."""

    def __init__(
        self, config: RoundConfig, check: Check, relays: Relays, missing: set[str], ends_s: float
    ) -> None:
        self.check, self._config = check, config
        self.missing = missing  # farms whose draws are awaited
        self.ends_s = ends_s  # of the wait for draws, and then of each wait for keepers
        self.draws: dict[str, tuple[SignedMaskKey, MaskedShare]] = {}  # by farm, less the masked words
        self.closed = False  # No more draws are taken.
        self.sites: tuple[str, ...] = ()  # the farms of `draws`, sorted, once it is closed
        self.partial = PartialSums(check, config.sections, relays)
        self.groups = [[card.site_id for card in group] for group in check.keepers]
        self.left_out: tuple[str, ...] | None = None  # once the proofs are judged, and that is stored
        self.passed: tuple[str, ...] = ()  # the rest: those in the sum
        self.exposed: set[str] = set()  # those that are left out since too few others have readings
        self._keepers = [keeper for group in self.groups for keeper in group]
        self._context = sum_context(config.feeder.feeder_id, check)
        self._challenge: int | None = None
        self._parts: list[_Part] = []
        self.follow_ups: list[tuple[str, Query]] = []  # questions that answers have given rise to
        self._sections = b""  # of the farms that passed, if the feeder has branches
        self._sketches: dict[str, Words] = {}  # farm x word, by keeper that has answered for every part
        self._verdict: tuple[int, ProofVerdict] | None = None  # and the number of keepers that it rests on
        self._totals: dict[str, LockedTotal] = {}

    def add_draw(
        self, relay: str, card: SignedMaskKey, least_import_kw: float, draw: MaskedShare, fault: Reason | None
    ) -> Reason | None:
        """Take a draw that this relay holds, unless it found a `fault`. Returns the reason if it is rejected.

        A farm may prove its values against a smaller connection than the roster's, down to `least_import_kw`.
        Under that it would clip load that the check doesn't reserve for.
        """
        if card.site_id in self.draws:
            return "duplicate"
        if self.closed:
            return "late"
        self.missing.discard(card.site_id)
        listed = self._config.connections[card.site_id]
        if not draw.connection.fits_within(listed) or draw.connection.import_kw < least_import_kw:
            return "stale"  # An honest farm may have heard of a change that this round doesn't know.
        if not fault:
            self.draws[card.site_id], self.partial.holders[card.site_id] = (card, draw), relay
        return fault

    def forget(self, relay: str) -> list[str]:
        """Wait again for the draws that a lost relay held, unless the set is closed. Returns their farms."""
        holders = self.partial.holders
        lost = [] if self.closed else [site_id for site_id, holder in holders.items() if holder == relay]
        for site_id in lost:
            del self.draws[site_id], holders[site_id]
        self.missing.update(lost)
        return lost

    def needs_missing_farms(self) -> bool:
        """Whether without them there would be no sum at all, or none after one false proof."""
        sizes = Counter(map(self._config.sections.__getitem__, self.draws))
        return len(self.draws) <= MIN_SUM or max(sizes.values()) < MIN_SUM

    def close(self) -> None:
        """Take no more draws."""
        self.closed, self.sites = True, tuple(sorted(self.draws))

    def challenge(self) -> None:
        """Draw the challenge. Call it only once the set is stored, so that no proof can be fitted to it."""
        self._challenge, sites = secrets.randbits(62), self.sites
        for first in range(0, len(sites), FARMS_PER_QUERY):
            cards, draws = zip(
                *map(self.draws.__getitem__, sites[first : first + FARMS_PER_QUERY]), strict=True
            )
            seeds = np.frombuffer(b"".join([draw.seeds for draw in draws]), np.uint8)
            connections, sketches = (
                tuple([draw.connection for draw in draws]),
                PartSketches(self.groups, len(draws)),
            )
            self._parts.append(_Part(cards, connections, seeds.reshape(len(draws), -1, SEED_BYTES), sketches))
        self.partial.ask(sites, self._challenge)

    def unsummable(self, failed: frozenset[str]) -> tuple[str, ...]:
        """These farms, those that too few others' readings would hide, and any section left too small."""
        sections, has_branches = self._config.sections, self._config.feeder.section_count > 1
        # Nothing proves that a draw lacks what its farm says it withheld, so a liar could count twice (P7).
        overruled = self.gaps(self.draws.keys() & self._config.feeder.overruled)
        left_out, doubted = set(failed), {site_id for site_id, gaps in overruled.items() if gaps != Gaps()}
        for section in range(self._config.feeder.section_count):
            proved = [each for each in self.sites if sections[each] == section and each not in left_out]
            others = self.gaps(each for each in proved if each not in doubted) if doubted else {}
            if len(others) - len(exposed_farms(others)) >= MIN_SUM:  # Otherwise silence would do as much.
                left_out, proved = left_out | doubted.intersection(proved), list(others)
            exposed = exposed_farms(self.gaps(proved)) if len(proved) >= MIN_SUM else set()
            left_out.update(proved if has_branches and len(proved) - len(exposed) < MIN_SUM else exposed)
            self.exposed |= exposed
        return tuple(sorted(left_out))

    def leave_out(self, left_out: tuple[str, ...]) -> None:
        """Settle which farms are in the sum."""
        self.left_out, self.passed = left_out, tuple(filterfalse(set(left_out).__contains__, self.sites))
        if self._config.feeder.section_count > 1:
            self._sections = bytes(self._config.sections[each] for each in self.passed)
        self.partial.ask(self.passed)

    def gaps(self, site_ids: Iterable[str]) -> dict[str, Gaps]:
        """What these farms have said beside their draws."""
        return {site_id: self.draws[site_id][1].gaps for site_id in site_ids}

    def questions(self, keeper: str) -> list[Query | Unmask]:
        """What this farm has been asked as a keeper and has yet to answer."""
        if self._challenge is None or keeper not in self._keepers:
            return []
        check = self.check
        asked: list[Query | Unmask] = [
            self._query(keeper, part, self._challenge)
            for part in range(len(self._parts))
            if keeper not in self._parts[part].sketches.wholes
        ]
        if self.left_out is not None and keeper not in self._totals and len(self.passed) >= MIN_SUM:
            member = next(group.index(keeper) for group in self.groups if keeper in group)
            asked.append(
                Unmask(
                    check.round,
                    check.attempt,
                    self.left_out,
                    len(self.passed),
                    check.sum_format,
                    member,
                    self._sections,
                )
            )
        return asked

    def add_sketch(self, site_id: str, sketch: Sketch) -> Reason | None:
        """Take a keeper's sketch. Returns the reason if it is rejected."""
        if self._challenge is None or site_id not in self._keepers or sketch.part >= len(self._parts):
            return "unexpected"
        if not (sketches := self._parts[sketch.part].sketches).fits(sketch.words):
            return "malformed"
        for keeper in sketches.add(site_id, sketch.words):
            self.follow_ups.append((keeper, self._query(keeper, sketch.part, self._challenge)))
        for keeper in sketches.wholes.keys() - self._sketches.keys():
            if all(keeper in part.sketches.wholes for part in self._parts):
                data = b"".join(part.sketches.wholes[keeper] for part in self._parts)
                self._sketches[keeper] = np.frombuffer(data, WORD).reshape(-1, SKETCH_WORDS)
        return None

    def add_masks(self, site_id: str, masks: MaskTotal) -> Reason | None:
        """Take a keeper's total. Returns the reason if it is rejected."""
        if self.left_out is None or site_id not in self._keepers:
            return "unexpected"
        if masks.sum_format != self.check.sum_format:
            return "stale"
        words = self._context.shape.values * (max(self._sections, default=0) + 1)
        if (len(masks.total), len(masks.key)) != (4 * words, KEY_BYTES):
            return "malformed"
        self._totals.setdefault(site_id, LockedTotal(masks.total, masks.key))
        return None

    def silent(self) -> list[str]:
        """The keepers that have not answered the present question."""
        answered = self._sketches if self.left_out is None else self._totals
        return [keeper for keeper in self._keepers if keeper not in answered]

    def verdict(self) -> ProofVerdict | None:
        """What the sketches show; None until the relays and two keepers of each group have answered."""
        sketched = self._sketches
        groups = [[keeper for keeper in group if keeper in sketched] for group in self.groups]
        if min(map(len, groups)) < QUORUM or self.partial.awaited():
            return None
        if not self._verdict or self._verdict[0] != len(sketched):
            words = [{keeper: sketched[keeper] for keeper in group} for group in groups]
            self._verdict = len(sketched), ProofJudge(self.sites, self.partial.sketches()).judge(words)
        return self._verdict[1]

    def undecided(self) -> list[list[str]]:
        """The groups in which no two keepers whose totals count have given the same one."""
        return [group for group in self.groups if self._total_of(group) is None]

    def is_divided(self, group: list[str]) -> bool:
        """Whether the keepers of an undecided group have differed, on sketches or on totals."""
        sketched = self._sketches.keys() & group
        return len(self._totals.keys() & group) > 1 or sketched != self._backers(group)

    def reveal(self) -> Floats:
        """The sum of the farms that passed; with branches, by section. No group or relay may be awaited."""
        feeder = self._config.feeder
        connections = by_section([self.draws[each][1].connection for each in self.passed], self._sections)
        connections += [[]] * (feeder.section_count - len(connections))
        totals = [self._total_of(group) or b"" for group in self.groups]
        summed_kw = reveal(self._context, connections, totals + self.partial.totals())
        return summed_kw if feeder.section_count > 1 else summed_kw[0, :]

    def _total_of(self, group: list[str]) -> bytes | None:
        return agreed_total({each: self._totals[each] for each in self._backers(group) & self._totals.keys()})

    def _backers(self, group: list[str]) -> set[str]:
        """The keepers that hold the very shares that passed. Only their totals count.

        Otherwise a keeper could give its two fellows different seeds for its own share, and side with the
        first on the proof and with the second on the total.
        """
        assert self._verdict
        verdict, number = self._verdict[1], self.groups.index(group)
        return {
            keeper
            for keeper in self._sketches.keys() & group
            if all(
                self.sites[word // SKETCH_WORDS] in verdict.left_out
                for word in np.flatnonzero(self._sketches[keeper] != verdict.sketches[number])
            )
        }

    def _query(self, keeper: str, part: int, challenge: int) -> Query:
        check, context, (cards, connections, seeds, sketches) = self.check, self._context, self._parts[part]
        return Query(
            check.round,
            check.attempt,
            context.subject,
            context.kinds.tobytes(),
            check.noise_kw,
            challenge,
            part,
            cards,
            connections,
            seeds[:, self._keepers.index(keeper)].tobytes(),
            sketches.half_wanted(keeper),
            check.keeper_nonces[self._keepers.index(keeper)],
        )
