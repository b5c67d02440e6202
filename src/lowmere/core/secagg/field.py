"""Arithmetic modulo the prime P = 2**31 - 1, compiled. A word is a uint32, and need not be reduced.

Polynomials are given by their values at 0, 1, 2 and so on.
"""

import hashlib

import numba
import numpy as np
from cryptography.hazmat.primitives.ciphers.aead import AESGCM
from numpy.typing import NDArray

Words = NDArray[np.uint32]

P = 2**31 - 1
WORD = np.dtype("<u4")


def stream(seed: bytes, context: bytes, count: int) -> Words:
    """`count` pseudorandom words of 31 bits. Anyone with the seed and the context gets the same."""
    # Zeros encrypted with GCM, less the tag, are AES's counter-mode stream: the library's quickest way to it.
    data = AESGCM(seed).encrypt(hashlib.sha256(context).digest()[:12], bytes(4 * count), None)
    return np.frombuffer(data, WORD, count) & np.uint32(P)


@numba.njit(cache=True, inline="always")
def fold(value):  # type: ignore[no-untyped-def]
    """A smaller number that is equal to a non-negative int64 modulo P, since 2**31 is 1."""
    return (value & P) + (value >> 31)


@numba.njit(cache=True, inline="always")
def times(left, right):  # type: ignore[no-untyped-def]
    """The product modulo P, or P for 0, of two numbers that are under 2**31 and 2**32."""
    product = fold(fold(np.int64(left) * np.int64(right)))
    return product - P if product > P else product


@numba.njit(cache=True)
def extend(table, points):  # type: ignore[no-untyped-def]
    """Each column's polynomial at 0 to `points` - 1, from its reduced values in the rows of `table`.

    It steps a table of forward differences, which takes only additions.
    """
    known, columns = table.shape
    differences, values = table.copy().ravel(), np.empty((points, columns), np.uint32)
    spare = differences.copy()
    for first in range(columns, known * columns, columns):
        _subtract_last(differences[first - columns :], differences[first:], spare[first:])
    for point in range(points):
        for column in range(columns):
            values[point, column] = differences[column]
        _add_next(differences, differences[columns:], spare)
        differences, spare = spare, differences
    return values


@numba.njit(cache=True)
def _subtract_last(lower, higher, spare):  # type: ignore[no-untyped-def]
    """Takes `lower` from `higher`, which overlaps it. Going through `spare` lets both loops be vectorised."""
    for index in range(len(higher)):
        spare[index] = _reduced(higher[index] + np.uint32(P) - lower[index])
    for index in range(len(higher)):
        higher[index] = spare[index]


@numba.njit(cache=True)
def _add_next(lower, higher, into):  # type: ignore[no-untyped-def]
    for index in range(len(higher)):
        into[index] = _reduced(lower[index] + higher[index])


@numba.njit(cache=True, inline="always")
def _reduced(value):  # type: ignore[no-untyped-def]
    """A number under 2 P, modulo P. Below P the subtraction wraps round, and is the larger."""
    return min(np.uint32(value), np.uint32(np.uint32(value) - np.uint32(P)))


@numba.njit(cache=True)
def lagrange(count, point):  # type: ignore[no-untyped-def]
    """The weights on a polynomial's values at 0 to `count` - 1 that give its value at `point` >= `count`."""
    factorial = 1
    for node in range(1, count):
        factorial = factorial * node % P
    inverse_factorials = np.empty(count, np.int64)
    inverse_factorials[-1] = _inverse(factorial)
    for node in range(count - 1, 0, -1):
        inverse_factorials[node - 1] = inverse_factorials[node] * node % P
    weights, before, after = np.empty(count, np.int64), 1, 1
    for node in range(count):
        weights[node], before = before, before * (point - node) % P
    for node in range(count - 1, -1, -1):
        scale = inverse_factorials[node] * inverse_factorials[count - 1 - node] % P
        weight = weights[node] * after % P * scale % P
        weights[node] = (P - weight) % P if (count - 1 - node) % 2 else weight
        after = after * (point - node) % P
    return weights


@numba.njit(cache=True)
def _inverse(value):  # type: ignore[no-untyped-def]
    result, exponent = 1, P - 2
    while exponent:
        result = result * value % P if exponent & 1 else result
        value, exponent = value * value % P, exponent >> 1
    return result
