"""What a version holds: what has been learned, and what a farm may do by it alone."""

import contextlib
from functools import lru_cache
from typing import ClassVar

import msgspec
import numpy as np

from lowmere.core.grid.arrays import Floats, pack, unpack
from lowmere.core.grid.site import DAY
from lowmere.core.limits.scales import OPEN
from lowmere.learning.update import FORECASTER_WEIGHTS, INITIAL_PARAMETERS, PARAMETERS

_EXTENDED = b"\0"  # starts an `Extension`. No format has that number, so earlier releases read no further.


class Extension(msgspec.Struct, frozen=True, array_like=True):
    """What a version holds beyond the six parameters that every release reads. Arrays are packed."""

    more_parameters: bytes = b""  # of a model that has over six
    weights: bytes = b""  # the shared forecaster's; empty if the rule learns none
    feeder_days: bytes = b""  # as in `learning/feeder_days.py`
    feeder_day: int = 0  # the UTC day on which those were summed


class Policy(msgspec.Struct, frozen=True):
    """One version, or a candidate for one. Arrays are packed."""

    FORMAT: ClassVar[int] = 2

    parameters: bytes  # the model's first six
    allowance: bytes  # the fallback allowance, by slot. A later outcome's safety limits can only lower it.
    # An `Extension`, or else what an earlier release published it as, which its digest is still of. The last
    # release keeps these bytes unread, so its farms and replicas agree with ours on every digest and sum.
    tail: bytes = msgspec.field(default=b"", name="format_1")

    @classmethod
    def of(cls, parameters: Floats, allowance: bytes, weights: bytes = b"") -> "Policy":
        """The policy with any number of a model's parameters, and the forecaster's weights."""
        packed, size = pack(parameters), len(INITIAL_PARAMETERS)
        return cls(packed[:size].ljust(size, b"\0"), allowance).extended(Extension(packed[size:], weights))

    @property
    def extension(self) -> Extension:
        """Its extension. One that can't be read counts as empty, since plans can do without."""
        return _extension_in(self.tail)

    def extended(self, extension: Extension) -> "Policy":
        """This policy with that extension."""
        tail = b"" if extension == Extension() else _EXTENDED + msgspec.msgpack.encode(extension)
        return msgspec.structs.replace(self, tail=tail)

    def model_parameters(self, count: int = len(PARAMETERS)) -> Floats:
        """The parameters of a model that has so many. Those that it lacks are neutral."""
        return unpack((self.parameters + self.extension.more_parameters).ljust(4 * count, b"\0")[: 4 * count])

    @property
    def learned(self) -> tuple[bytes, bytes, bytes]:
        """All that the merge of updates has made: the parameters and the forecaster's weights."""
        return self.parameters, self.extension.more_parameters, self.extension.weights


@lru_cache(maxsize=8)
def _extension_in(tail: bytes) -> Extension:
    with contextlib.suppress(msgspec.DecodeError, RecursionError, ValueError):
        if tail.startswith(_EXTENDED):
            found = msgspec.msgpack.decode(tail[1:], type=Extension)
            in_range = (np.abs(np.frombuffer(found.weights + found.more_parameters, "<f4")) <= 1).all()
            if in_range and len(found.weights) in (0, 4 * len(FORECASTER_WEIGHTS)):
                return found
    return Extension()


# Version 0 leaves the allowance to the safety limits, and a farm that has heard none doesn't charge.
STARTING_POLICY = Policy(INITIAL_PARAMETERS, pack(np.full(DAY, OPEN)))
