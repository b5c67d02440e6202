"""Reading a TOML config into its type."""

import contextlib
import re
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Annotated, TypeVar

import msgspec
from msgspec.inspect import LiteralType, StructType, Type, UnionType, type_info

from lowmere.errors import UserError
from lowmere.runtime.files import read_small

T = TypeVar("T")
Hex = Annotated[str, msgspec.Meta(pattern="^([0-9a-f]{64})+$")]


class BadConfig(UserError):
    """A config that can't be used. The message names the file and the key."""


def read_config(path: Path, kind: type[T], preprocess: Callable[[str], str] = str) -> T:
    """A TOML file, decoded as `kind`. Raises BadConfig."""
    try:
        return msgspec.toml.decode(preprocess(read_small(path).decode("utf-8-sig")), type=kind)
    except PermissionError as error:
        raise BadConfig(f"{path}: {error.strerror}; run this as the file's owner (sudo -u USER)") from None
    except msgspec.ValidationError as error:
        raise BadConfig(f"{path}: {explain(error, kind)}") from None
    except (OSError, msgspec.DecodeError, ValueError, RecursionError) as error:
        raise BadConfig(f"{path}: {str(error).replace('`$.', '`')}") from None


def explain(error: msgspec.ValidationError, kind: object, table: str = "") -> str:
    """The error as a sentence that names the key, within `table`, and its choices if it has a fixed few."""
    sentence = str(error)
    found = re.fullmatch(r"Invalid enum value (.*) - at `\$\.([\w.]+)`", sentence, re.DOTALL)
    if found and (choices := _choices(type_info(kind), found[2].split("."))):
        sentence = f"`$.{found[2]}`: found {found[1]}; expected {' or '.join(map(repr, choices))}"
    return sentence.replace("`$.", f"`{table}." if table else "`")


def _choices(kind: Type, keys: list[str]) -> list[object]:
    match kind:
        case UnionType():
            return [choice for each in kind.types for choice in _choices(each, keys)]
        case StructType() if keys:
            fields = (each.type for each in kind.fields if each.encode_name == keys[0])
            return [choice for each in fields for choice in _choices(each, keys[1:])]
        case LiteralType():
            return list(kind.values)
    return []


@contextlib.contextmanager
def naming(path: Path) -> Iterator[None]:
    """Adds the file's path to any BadConfig that is raised in the block."""
    try:
        yield
    except BadConfig as error:
        raise BadConfig(f"{path}: {error}") from None


def write_config(path: Path, config: object) -> None:
    """Writes a config as TOML."""
    path.write_bytes(config_bytes(config))


def config_bytes(config: object) -> bytes:
    """A config as TOML, without the keys that are None."""
    return msgspec.toml.encode(_without_none(msgspec.to_builtins(config)))


def _without_none(value: object) -> object:
    """TOML has no way to say None, so such keys are left out."""
    if isinstance(value, dict):
        return {key: _without_none(each) for key, each in value.items() if each is not None}
    return [_without_none(each) for each in value] if isinstance(value, list | tuple) else value
