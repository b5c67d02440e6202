"""A proof, on additive shares, that every level of a farm is from 0 to TOP_LEVEL.

It is the fully linear proof of Prio3 (Boneh et al., CRYPTO 2019, section 4; the IETF's VDAF draft), with one
parallel-sum gadget. This folder's README.md has the soundness argument.

    farm           writes each level as DIGITS digits, in a table with BLINDS more rows of random words. Each
                   column is a polynomial f. With T(x) = x (x - 1) ... (x - 7), which is 0 only at a digit,
                   a proof is the polynomial  sum over columns of weight * T(f),  so 0 at the digits' rows
    each holder    evaluates its share of the columns and of the proofs at a challenge: its sketch
    the owner      adds the sketches, and tests that the proofs are that sum at the challenge

The live sum's pads are proved in the same way, in base 2, with T(x) = x (x - 1).
"""

import hashlib
from typing import NamedTuple

import numba
import numpy as np
from numpy.typing import NDArray

from lowmere.core.secagg.field import WORD, P, Words, extend, fold, lagrange, times
from lowmere.core.secagg.keepers import GROUP_SIZE
from lowmere.core.secagg.ranges import Integers

BASE, DIGITS = 8, 3
COLUMNS = 16  # More make the proof shorter, and a keeper's answer longer.
BLINDS = GROUP_SIZE  # One challenge for each member of a group still shows nothing.
PROOFS = 2  # A farm that searches for lucky weights needs P ** PROOFS tries.
SKETCH_WORDS = COLUMNS + PROOFS
OWN_WORDS = SKETCH_WORDS + PROOFS * COLUMNS  # the sketch of a masked share, and then its weights


class Shape(NamedTuple):
    """The sizes of a share, for a sum of so many values."""

    values: int
    base: int = BASE  # or 2
    digits: int = DIGITS  # in a value

    @property
    def rows(self) -> int:
        """The rows of digits in the table."""
        return -(-self.values * self.digits // COLUMNS)

    @property
    def points(self) -> int:
        """How many points fix a proof as a polynomial. The first `rows` are zeros, and are not sent."""
        return self.base * (self.rows + BLINDS - 1) + 1

    @property
    def table_words(self) -> int:
        """The words in the table of digits and blinds."""
        return (self.rows + BLINDS) * COLUMNS

    @property
    def words(self) -> int:
        """The words in a whole share: the table, and then the proofs."""
        return self.table_words + PROOFS * (self.points - self.rows)


def masked_share(
    levels: Integers,
    blinds: Words,
    masks: Integers,
    commitment: bytes,
    base: int = BASE,
    places: int = DIGITS,
) -> bytes:
    """The owner's share of a farm's table and proofs: their words, less the sum of the keepers' `masks`.

    `blinds` is BLINDS * COLUMNS secret random words. `commitment` fixes the masks: see `weights_for`.
    """
    shape = Shape(len(levels), base, places)
    digits = levels[:, None] // base ** np.arange(places)
    digits[:, :-1] %= base  # A level out of range shows in its top digit.
    table = np.zeros(shape.table_words, np.int64)
    table[: digits.size], table[-len(blinds) :] = digits.ravel(), blinds
    masked_table = _packed(table - masks[: shape.table_words])
    columns = extend((table % P).astype(np.uint32).reshape(-1, COLUMNS), shape.points)
    proofs = _gadget(columns[shape.rows :], weights_for(masked_table, commitment), base)
    return masked_table + _packed(proofs.T.ravel() - masks[shape.table_words :])


def weights_for(masked_table: bytes, commitment: bytes) -> Integers:
    """The columns' weights, PROOFS x COLUMNS. They depend on every share, so no table fits them."""
    digest = hashlib.sha256(hashlib.sha256(commitment).digest() + masked_table).digest()
    words = np.frombuffer(hashlib.shake_128(b"lowmere weights" + digest).digest(8 * PROOFS * COLUMNS), "<u8")
    weights: Integers = (words % P).astype(np.int64).reshape(PROOFS, COLUMNS)
    return weights


class Challenge:
    """A point at which shares are evaluated. Whatever the number, it is never a point that holds a digit."""

    def __init__(self, shape: Shape, number: int) -> None:
        point = shape.points + number % (P - shape.points)
        self._at_table = lagrange(shape.rows + BLINDS, point)
        self._at_proof = lagrange(shape.points, point)[shape.rows :].copy()

    def sketch(self, share: Words) -> Words:
        """SKETCH_WORDS words: one share of each column, and of each proof, at the challenge."""
        words: Words = _sketch(share, self._at_table, self._at_proof)
        return words

    def own_sketch(self, masked: bytes, commitment: bytes) -> bytes:
        """OWN_WORDS words: all that is needed of a masked share to judge its proofs."""
        weights = weights_for(masked[: 4 * COLUMNS * len(self._at_table)], commitment)
        return self.sketch(np.frombuffer(masked, WORD)).tobytes() + weights.astype(WORD).tobytes()


def each_holds(own: Words, keepers: Integers, base: int = BASE) -> NDArray[np.bool_]:
    """By farm, whether its proofs are true, given its `own_sketch` and the sum of its keepers' sketches."""
    is_true: NDArray[np.bool_] = _each_holds(own.astype(np.int64), np.ascontiguousarray(keepers), base)
    return is_true


def holds(opened: Integers, weights: Integers, base: int = BASE) -> bool:
    """Whether a farm's proofs are true at the challenge. `opened` is the sum of its four sketches."""
    own = np.concatenate([np.zeros(SKETCH_WORDS, WORD), weights.ravel()])
    return bool(each_holds(own[None], opened[None].astype(np.int64), base)[0])


def warm_up_proofs() -> None:
    """Compile these functions, or load them from the cache, so that no round waits for that."""
    shape, nothing = Shape(1), np.zeros(1, np.int64)
    data = masked_share(nothing, np.zeros(BLINDS * COLUMNS, np.uint32), np.zeros(shape.words, np.int64), b"")
    for share in np.frombuffer(data, WORD), np.frombuffer(data, WORD).copy():  # read-only, and not
        holds(Challenge(shape, 0).sketch(share).astype(np.int64), weights_for(b"", b""))
        for total in nothing, nothing.astype(WORD):
            add_levels(total, share, np.frombuffer(bytes(1), np.uint8), nothing.copy())


@numba.njit(cache=True)
def add_levels(total, share, kinds, steps):  # type: ignore[no-untyped-def]
    """Adds a share of step * level to each value's `total`, which stays reduced. `steps` is by kind."""
    for value in range(len(kinds)):
        level = np.int64(0)
        for digit in range(DIGITS - 1, -1, -1):
            level = level * BASE + np.int64(share[DIGITS * value + digit])
        total[value] = (total[value] + level % P * steps[kinds[value]]) % P


@numba.njit(cache=True)
def _gadget(columns, weights, base):  # type: ignore[no-untyped-def]
    """For each row of reduced words and each proof, the sum over columns of weight * T(word)."""
    sums = np.zeros((len(columns), PROOFS), np.int64)
    for row in range(len(columns)):
        for column in range(COLUMNS):
            word = np.int64(columns[row, column])
            tested = pair = times(word, word + (P + 1 - base))
            if base == BASE:  # The pair is x (x - 7); (x - 1) (x - 6) is 6 more, and so on.
                tested = times(times(times(pair, pair + 6), pair + 10), pair + 12)
            for proof in range(PROOFS):
                sums[row, proof] += fold(tested * weights[proof, column])
    return sums % P


@numba.njit(cache=True)
def _each_holds(own, keepers, base):  # type: ignore[no-untyped-def]
    is_true, columns = np.zeros(len(own), np.bool_), np.zeros((1, COLUMNS), np.uint32)
    weights = np.zeros((PROOFS, COLUMNS), np.int64)
    for farm in range(len(own)):
        for column in range(COLUMNS):
            columns[0, column] = (own[farm, column] + keepers[farm, column]) % P
            for proof in range(PROOFS):
                weights[proof, column] = own[farm, SKETCH_WORDS + proof * COLUMNS + column]
        expected, is_true[farm] = _gadget(columns, weights, base), True
        for word in range(COLUMNS, SKETCH_WORDS):
            is_true[farm] &= expected[0, word - COLUMNS] == (own[farm, word] + keepers[farm, word]) % P
    return is_true


@numba.njit(cache=True)
def _sketch(share, at_table, at_proof):  # type: ignore[no-untyped-def]
    sums = np.zeros(SKETCH_WORDS, np.int64)
    for row in range(len(at_table)):
        for column in range(COLUMNS):
            sums[column] += fold(np.int64(share[row * COLUMNS + column]) * at_table[row])
    for proof in range(PROOFS):
        words, total = share[len(at_table) * COLUMNS + proof * len(at_proof) :], 0
        for point in range(len(at_proof)):
            total += fold(np.int64(words[point]) * at_proof[point])
        sums[COLUMNS + proof] = total
    return (sums % P).astype(np.uint32)


def _packed(words: Integers) -> bytes:
    return (words % P).astype(WORD).tobytes()
