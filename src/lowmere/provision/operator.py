"""An operator's config: where the replicas' APIs are, and who is asking."""

from collections.abc import Sequence
from pathlib import Path
from typing import Annotated

import msgspec
from msgspec import Meta, Struct
from msgspec.structs import replace

from lowmere.config import read_config
from lowmere.files import write_atomically


class OperatorConfig(Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    replicas: Annotated[tuple[Annotated[str, Meta(pattern="^https?://[^/]+$")], ...], Meta(min_length=1)]
    token: Annotated[str, Meta(pattern="^[0-9a-f]+$")]
    trusted: str | None = None  # path of the authority behind the replicas' certificates; else the system's


def write_operator(path: Path, urls: Sequence[str], token: str, trusted: str | None) -> Path:
    write_atomically(path, msgspec.toml.encode(OperatorConfig(tuple(urls), token, trusted)), mode=0o600)
    return path


def read_operator_config(path: Path) -> OperatorConfig:
    config = read_config(path, OperatorConfig)
    return replace(config, trusted=config.trusted and str(path.resolve().parent / config.trusted))
