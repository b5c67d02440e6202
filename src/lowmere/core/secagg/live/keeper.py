"""A keeper's part in one epoch of the live sum: it helps to check stocks, and totals its shares each tick."""

import hashlib
from collections.abc import Callable, Sequence

import msgspec
import numpy as np

from lowmere.core.secagg.field import WORD, P, stream
from lowmere.core.secagg.keeper import UNREADABLE
from lowmere.core.secagg.keepers import MIN_SUM
from lowmere.core.secagg.live.shares import (
    PASSED_BYTES,
    SHAPE,
    Claim,
    Entry,
    PadShares,
    Seat,
    Terms,
    binding,
    seal_of,
)
from lowmere.core.secagg.live.values import NOISE_WORDS, Quantity, is_summable, noise_units
from lowmere.core.secagg.masks import MAX_FARMS, SEED_BYTES, Keyring, Refusal, check_groups
from lowmere.core.secagg.proof import SKETCH_WORDS, Challenge
from lowmere.core.secagg.ranges import Integers

NoiseWords = Callable[[int, int, int], Integers]  # NOISE_WORDS for a tick, a section and a group


class Keeper:
    """Sketches each stock at one challenge, and answers each tick once, since more would expose farms."""

    def __init__(self, keyring: Keyring, terms: Terms, seat: Seat, seeded: NoiseWords | None = None) -> None:
        """Only a simulation gives `seeded`, which then stands in for the group's secret noise."""
        check_groups([[each.card for each in group] for group in terms.groups])
        if not (group := next((group for group in terms.groups if seat in group), None)):
            raise Refusal("the epoch was not dealt to this keeper since it last started")
        self.terms, self.digest, self._keyring = terms, terms.digest(), keyring
        self._seeded, self._group = seeded, terms.groups.index(group)
        self._fellows = [each.card for each in group if each != seat]
        for fellow in self._fellows:
            keyring.pad_for(fellow, b"")  # It refuses a bad card now, and not midway through a batch.
        self._claims: list[Claim] = []  # by the stock's number
        self._sketched: set[bytes] = set()  # seals
        self._farm_numbers: dict[str, int] = {}
        self._farms, self._seeds = np.zeros(0, np.int64), np.zeros((0, 16), np.uint8)  # by the stock's number
        self._sections = np.zeros(0, np.int64)  # likewise
        self._can_hide = np.zeros(0, bool)  # A draw whose range has no width hides no other.
        self._shares, self._answered = PadShares(terms.first_tick, 0), -1

    def sketch(self, first: int, challenge: int, claims: Sequence[Claim]) -> tuple[bytes, bytes]:
        """SKETCH_WORDS for each stock, numbered from `first`; and each seed, hidden for each fellow.

        A farm that gave one keeper no seed could otherwise stop that keeper from answering any tick.
        A seed's pad is named by its seal, so none hides two seeds; and the seal shows a false one.
        """
        if first != len(self._claims) or first + len(claims) > MAX_FARMS:
            raise Refusal(f"the stocks are numbered from {first}, but must follow {len(self._claims)} others")
        if any(len(claim.seed) != SEED_BYTES or claim.range.span_kw < 0 for claim in claims):
            raise Refusal(f"each stock must have a range, and a seed of {SEED_BYTES} bytes")
        self._add(claims)
        at, words = Challenge(SHAPE, challenge), np.full((len(claims), SKETCH_WORDS), UNREADABLE, WORD)
        passed = []
        for index, claim in enumerate(claims):
            bound = binding(self.digest, claim.card.site_id, claim.range)
            seed = self._keyring.unwrap_from(claim.card, claim.seed, bound)
            if not seed or seal_of(bound, seed) != claim.seal or claim.seal in self._sketched:
                passed.append(bytes(PASSED_BYTES * len(self._fellows)))
                continue
            self._sketched.add(claim.seal)
            words[index] = at.sketch(self._keep(first + index, seed))
            passed += [_xor(seed, self._keyring.pad_for(fellow, claim.seal)) for fellow in self._fellows]
        return words.tobytes(), b"".join(passed)

    def take_seed(self, number: int, hidden: bytes) -> None:
        """Keep a seed that a fellow has passed on, if it is the one that its farm sealed."""
        if number >= len(self._claims) or len(hidden) != PASSED_BYTES:
            raise Refusal(f"a seed must have {PASSED_BYTES} bytes, and be for a stock that was asked about")
        claim = self._claims[number]
        bound = binding(self.digest, claim.card.site_id, claim.range)
        for fellow in self._fellows:
            seed = _xor(hidden, self._keyring.pad_from(fellow, claim.seal))
            if seal_of(bound, seed) == claim.seal:
                self._keep(number, seed)

    def answer(self, entry: Entry) -> list[int]:
        """For each section up to the entry's highest, its share of the sum, with its group's noise."""
        if entry.tick <= self._answered:
            raise Refusal(f"`tick` is {entry.tick}, but tick {self._answered} has been answered")
        numbers, ages, ciphers = entry.reports()
        _require_fresh(ages)
        if numbers[-1] >= len(self._claims):
            raise Refusal("a report uses a pad of which this holder has no share")
        sections, asked = self._sections[numbers], msgspec.msgpack.encode(entry)
        totals = [0] * (sections.max() + 1)
        for section in np.flatnonzero(np.bincount(sections)):
            rows = sections == section
            _require_fresh(ages[rows & self._can_hide[numbers]])
            total = self._shares.total(numbers[rows], entry.tick - ages[rows], ciphers[rows])
            # Only the group knows its seeds. Any change to the entry changes the noise, so it never cancels.
            secret = hashlib.sha256(self.digest + self._seeds[numbers[rows]].tobytes() + asked)
            words = stream(secret.digest(), b"noise", NOISE_WORDS).astype(np.int64)
            if self._seeded:
                words = self._seeded(entry.tick, int(section), self._group)
            totals[section] = int(total + noise_units(words, float(self.terms.noise_kw))) % P
        if np.bincount(self._farms[numbers]).max() > 1:
            raise Refusal("the entry counts a farm twice")
        self._answered = entry.tick
        return totals

    def _add(self, claims: Sequence[Claim]) -> None:
        known = self._farm_numbers
        farms = np.array([known.setdefault(claim.card.site_id, len(known)) for claim in claims], np.int64)
        self._claims += claims
        self._farms = np.concatenate([self._farms, farms])
        self._sections = np.append(self._sections, [claim.section for claim in claims])
        can_hide = [claim.range.span_kw > 0 or self.terms.quantity != Quantity.DRAW for claim in claims]
        self._can_hide = np.append(self._can_hide, np.array(can_hide, bool))
        self._seeds = np.pad(self._seeds, ((0, len(claims)), (0, 0)))
        self._shares.reserve(len(self._claims))

    def _keep(self, number: int, seed: bytes) -> np.ndarray:
        share = stream(seed, self.digest, SHAPE.words)
        self._seeds[number] = np.frombuffer(seed, np.uint8)
        self._shares.put(number, share, self._claims[number].range)
        return share


def _xor(seed: bytes, pad: int) -> bytes:
    return (int.from_bytes(seed) ^ pad).to_bytes(PASSED_BYTES)


def _require_fresh(ages: Integers) -> None:
    if not is_summable(fresh := np.count_nonzero(ages == 0), len(ages)):
        raise Refusal(f"{fresh} of {len(ages)} reports are fresh; expected half, and at least {MIN_SUM}")
