"""Values that a farm works out while updates are collected, so that the check needn't wait for them."""

import hashlib
from collections.abc import Callable
from typing import Any, TypeVar, TypeVarTuple, cast

import msgspec
import numpy as np

T = TypeVar("T")
Ts = TypeVarTuple("Ts")


def _as_plain(value: object) -> object:
    if isinstance(value, np.ndarray):
        return value.dtype.char, value.shape, value.tobytes()
    if isinstance(value, np.generic):
        return value.item()
    raise TypeError(f"can't tell whether a {type(value).__name__} has changed")


_ENCODER = msgspec.msgpack.Encoder(enc_hook=_as_plain)


class Prepared:
    """Each pure function's last result, under the digest of all its arguments. So none can be stale."""

    def __init__(self) -> None:
        self._last: dict[Callable[..., Any], tuple[bytes, Any]] = {}

    def __call__(self, function: Callable[[*Ts], T], *arguments: *Ts) -> T:
        """What `function` returns for these arguments. Don't change it in place."""
        digest, last = hashlib.sha256(_ENCODER.encode(arguments)).digest(), self._last.get(function)
        if not last or last[0] != digest:
            last = self._last[function] = digest, function(*arguments)
        return cast(T, last[1])
