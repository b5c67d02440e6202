"""What releases up to 0.4.1 stored, converted as it is read. `codec.decode` is the only caller."""

from collections.abc import Callable
from typing import Any

CONVERTERS: dict[Any, Callable[[bytes], Any]] = {}
