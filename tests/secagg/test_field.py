"""The compiled arithmetic and the proof, against Python's own integers."""

import itertools
import math
import random

import numpy as np
import pytest

from lowmere.core.secagg import proof
from lowmere.core.secagg.field import WORD, P, extend, fold, lagrange, stream, times
from lowmere.core.secagg.masks import MAX_VALUES
from lowmere.core.secagg.proof import (
    BLINDS,
    COLUMNS,
    PROOFS,
    Challenge,
    Shape,
    add_levels,
    holds,
    weights_for,
)
from lowmere.core.secagg.ranges import TOP_LEVEL

EDGES = [0, 1, 2, 7, 2**16, 2**30, P - 8, P - 7, P - 1, P]
WIDE_EDGES = [*EDGES, 2**31, 2 * P - 1, 2 * P, 2**32 - 1]


def basis(count: int, point: int) -> list[int]:
    """Lagrange's weights, by their definition."""
    return [
        math.prod(point - other for other in range(count) if other != node)
        * pow(math.prod(node - other for other in range(count) if other != node), -1, P)
        % P
        for node in range(count)
    ]


def at(values, point: int) -> int:
    return (
        sum(int(value) * weight for value, weight in zip(values, basis(len(values), point), strict=True)) % P
    )


def digit_test(word: int) -> int:
    return math.prod(word - digit for digit in range(8))


def proved(levels, seed: int = 0):
    """The table and proofs with no mask, and their weights."""
    shape = Shape(len(levels))
    blinds = stream(bytes(16), b"%d" % seed, BLINDS * COLUMNS)
    data = proof.masked_share(np.array(levels, np.int64), blinds, np.zeros(shape.words, np.int64), b"")
    return np.frombuffer(data, WORD).copy(), weights_for(data[: 4 * shape.table_words], b"")


def passes(share, weights, values: int, number: int) -> bool:
    return holds(Challenge(Shape(values), number).sketch(share).astype(np.int64), weights)


def test_products_and_folds():
    rng = random.Random(0)
    pairs = [(rng.randrange(2**31), rng.randrange(2**32)) for _ in range(20_000)]
    for left, right in [*itertools.product(EDGES, WIDE_EDGES), *pairs]:
        assert 0 <= times(left, right) <= P and times(left, right) % P == left * right % P
        assert fold(left * right) % P == left * right % P


@pytest.mark.parametrize("count", [1, 2, 5, 112])
def test_lagrange_weights(count):
    for point in count, count + 1, 123_456_789, P - 1:
        assert lagrange(count, point).tolist() == basis(count, point)


@pytest.mark.parametrize("known", [1, 2, 12])
def test_extending_a_polynomial(known):
    rng = random.Random(known)
    table = [[0, P - 1, (P - 1) * (row % 2), rng.randrange(P)] for row in range(known)]
    expected = [[at(column, point) for column in zip(*table, strict=True)] for point in range(8 * known)]
    assert extend(np.array(table, np.uint32), 8 * known).tolist() == expected


@pytest.mark.parametrize("word", [None, P, 2**32 - 1])
def test_sketches_and_totals_of_any_words(word):
    shape, rng = Shape(11), np.random.default_rng(0)
    share = np.full(shape.words, word, WORD) if word else rng.integers(2**32, size=shape.words).astype(WORD)
    columns = share[: shape.table_words].reshape(-1, COLUMNS).T.tolist()
    proofs = [[0] * shape.rows + each for each in share[shape.table_words :].reshape(PROOFS, -1).tolist()]
    for number in 0, P - shape.points - 1, P - shape.points, 2**64 - 1:
        point = shape.points + number % (P - shape.points)
        assert Challenge(shape, number).sketch(share).tolist() == [
            at(each, point) for each in columns + proofs
        ]
    total = np.full(11, P - 1)
    kinds = np.arange(11, dtype=np.uint8) % 4
    steps = np.array([1, 7, 999, 250_490])
    add_levels(total, share, kinds, steps)
    levels = [low + 8 * middle + 64 * high for low, middle, high in share[:33].reshape(-1, 3).tolist()]
    assert total.tolist() == [(level * int(steps[n % 4]) - 1) % P for n, level in enumerate(levels)]


def test_the_largest_share_does_not_overflow_a_sketch():
    shape = Shape(MAX_VALUES)
    sketch = Challenge(shape, 5).sketch(np.full(shape.words, 2**32 - 1, WORD))
    weight = sum(lagrange(shape.points, shape.points + 5)[shape.rows :].tolist())
    assert sketch.tolist() == [(2**32 - 1) % P] * COLUMNS + [(2**32 - 1) * weight % P] * PROOFS


def test_the_test_at_the_challenge():
    rng = random.Random(0)
    for _ in range(200):
        words = [rng.choice([*EDGES, rng.randrange(P)]) for _ in range(COLUMNS)]
        weights = [[rng.choice([P - 1, rng.randrange(P)]) for _ in words] for _ in range(PROOFS)]
        sums = [sum(w * digit_test(x) for w, x in zip(row, words, strict=True)) % P for row in weights]
        assert holds(np.array(words + sums) + 3 * P, np.array(weights))
        for wrong in range(PROOFS):
            off = [each + (index == wrong) for index, each in enumerate(sums)]
            assert not holds(np.array(words + off), np.array(weights))


def test_a_proof_is_the_polynomial_that_the_document_defines():
    share, weights = proved([0, 511, 73, 8, 500, 1])
    shape = Shape(6)
    columns = share[: shape.table_words].reshape(-1, COLUMNS).T.tolist()
    for row, sent in zip(weights.tolist(), share[shape.table_words :].reshape(PROOFS, -1), strict=True):
        whole = [
            sum(w * digit_test(at(column, point)) for w, column in zip(row, columns, strict=True)) % P
            for point in range(shape.points)
        ]
        assert whole == [0] * shape.rows + sent.tolist()


@pytest.mark.parametrize("values", [1, 16, 578, MAX_VALUES])
def test_every_level_in_range_passes_and_none_outside_does(values):
    rng = random.Random(values)
    levels = [each % (TOP_LEVEL + 1) for each in range(values)]
    assert all(passes(*proved(levels, seed), values, rng.getrandbits(62)) for seed in range(5))
    for wrong in -1, TOP_LEVEL + 1, 2**20, P // 2, -(2**30):
        place = rng.randrange(values)
        cheat = [*levels[:place], wrong, *levels[place + 1 :]]
        assert not passes(*proved(cheat), values, rng.getrandbits(62))


def test_a_change_to_any_one_word_fails():
    share, weights = proved(range(20))
    for place in range(len(share)):
        changed = share.copy()
        changed[place] += 1
        assert not passes(changed, weights, 20, 123_456_789 * place)


def test_a_proof_fitted_to_one_challenge_passes_that_one_alone():
    """So the challenge must stay unknown until the set is closed."""
    (share, weights), shape = proved([-1] * 20), Shape(20)
    sketch, last = Challenge(shape, 9).sketch(share).tolist(), basis(shape.points, shape.points + 9)[-1]
    proofs = share[shape.table_words :].reshape(PROOFS, -1)
    for index, row in enumerate(weights.tolist()):
        due = sum(w * digit_test(x) for w, x in zip(row, sketch, strict=False))
        proofs[index, -1] = (int(proofs[index, -1]) + (due - sketch[COLUMNS + index]) * pow(last, -1, P)) % P
    assert [number for number in range(200) if passes(share, weights, 20, number)] == [9]


def test_weights_follow_from_the_masked_table_and_the_seeds():
    weights = [
        weights_for(*given).tolist() for given in [(b"a", b"b"), (b"c", b"b"), (b"a", b"c"), (b"", b"ba")]
    ]
    assert len({word for each in weights for row in each for word in row}) == 4 * PROOFS * COLUMNS


def test_the_blinds_alone_decide_a_columns_values_at_three_challenges():
    """Their weights at three points make an invertible matrix, so any three values are equally likely."""
    shape, rng = Shape(578), random.Random(0)
    for numbers in [(0, 1, 2), *(rng.sample(range(P - shape.points), 3) for _ in range(50))]:
        (a, b, c), (d, e, f), (g, h, i) = (
            lagrange(shape.rows + BLINDS, shape.points + number)[-BLINDS:].tolist() for number in numbers
        )
        assert (a * (e * i - f * h) - b * (d * i - f * g) + c * (d * h - e * g)) % P
