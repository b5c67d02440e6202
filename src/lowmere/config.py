"""Reading a TOML config into its type."""

import contextlib
from collections.abc import Iterator
from pathlib import Path
from typing import Annotated, TypeVar

import msgspec

from lowmere.errors import UserError

T = TypeVar("T")
Hex = Annotated[str, msgspec.Meta(pattern="^([0-9a-f]{64})+$")]


class BadConfig(UserError):
    """The message names the file and the key."""


def read_config(path: Path, kind: type[T]) -> T:
    try:
        return msgspec.toml.decode(path.read_bytes(), type=kind)
    except PermissionError as error:
        raise BadConfig(f"{path}: {error.strerror}; run this as the file's owner (sudo -u USER)") from None
    except (OSError, msgspec.DecodeError, ValueError, RecursionError) as error:
        raise BadConfig(f"{path}: {str(error).replace('`$.', '`')}") from None


@contextlib.contextmanager
def naming(path: Path) -> Iterator[None]:
    """Checks of a config name the key; this adds the file."""
    try:
        yield
    except BadConfig as error:
        raise BadConfig(f"{path}: {error}") from None


def write_config(path: Path, config: object) -> None:
    path.write_bytes(config_bytes(config))


def config_bytes(config: object) -> bytes:
    return msgspec.toml.encode(_without_none(msgspec.to_builtins(config)))


def _without_none(value: object) -> object:
    """TOML has no way to say None, so such keys are left out."""
    if isinstance(value, dict):
        return {key: _without_none(each) for key, each in value.items() if each is not None}
    return [_without_none(each) for each in value] if isinstance(value, list | tuple) else value
