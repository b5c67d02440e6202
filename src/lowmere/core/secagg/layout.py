"""The named sections of the flat vector that farms mask and the coordinator sums."""

import math
from collections.abc import Mapping

import numpy as np
from numpy.typing import ArrayLike

from lowmere.core.grid.arrays import Floats
from lowmere.core.secagg.ranges import ValueKind


class SumLayout:
    """Section names and shapes, in the order of their values. `()` is one number, and `(0,)` is none."""

    def __init__(self, kinds: Mapping[str, ArrayLike] | None = None, /, **shapes: tuple[int, ...]) -> None:
        """`kinds` has a `ValueKind` for a section, or for each value. Sections left out hold draws."""
        self.shapes = shapes
        self.length = sum(math.prod(shape) for shape in shapes.values())
        sections = (np.full(shape, (kinds or {}).get(name, ValueKind.DRAW)) for name, shape in shapes.items())
        self.kinds = np.concatenate([each.ravel() for each in sections]).astype(np.uint8)  # of each value

    def pack(self, **sections: ArrayLike) -> Floats:
        """One vector of `length` values. Every section must be given, in its shape."""
        found = {name: np.shape(values) for name, values in sections.items()}
        if found != self.shapes:
            raise ValueError(f"the sections are {found}, but must be {self.shapes}")
        return np.concatenate([np.ravel(sections[name]) for name in self.shapes], dtype=np.float64)

    def unpack(self, vector: Floats) -> dict[str, Floats]:
        """Each section in its shape, as a view of `vector`."""
        if vector.shape != (self.length,):
            raise ValueError(f"the vector's shape is {vector.shape}, but must be {(self.length,)}")
        sections, start = {}, 0
        for name, shape in self.shapes.items():
            end = start + math.prod(shape)
            sections[name], start = vector[start:end].reshape(shape), end
        return sections
