"""The co-ops whose data is in the folders here. The programs that wrote it import this, as do the tests."""

import dataclasses
import gzip
import hashlib
from pathlib import Path

from lowmere.provision.keys import CoopKeys

SHORTEST_ID = 6

DATA = Path(__file__).parent
# One for each release, and each format between them.
FOLDERS = (
    "0.4.1",
    "format-2",
    "format-3",
    "0.5.0",
    "0.6.0",
    "format-5",
    "format-6",
    "format-7",
    "format-8",
    "format-9",
)
_create = CoopKeys.create


def kept(folder: str, name: str) -> bytes:
    return gzip.decompress((DATA / folder / f"{name}.gz").read_bytes())


def fixed_keys() -> CoopKeys:
    """The same signing keys every time, so that no private key need be kept with the data."""
    enrolment, signing = (hashlib.sha256(use).digest() for use in (b"enrolment", b"signing"))
    return dataclasses.replace(_create(), enrolment=enrolment, signing=signing)


def differences(old, new, path=""):
    """Where the new answer lacks or changes something of the old. It may have more fields."""
    if isinstance(old, dict) and isinstance(new, dict):
        return [each for key in old for each in differences(old[key], new.get(key), f"{path}.{key}")]
    if isinstance(old, list) and isinstance(new, list) and len(old) == len(new):
        return [each for one, other in zip(old, new, strict=True) for each in differences(one, other, path)]
    if path.endswith(".id") and isinstance(new, str) and len(old) == SHORTEST_ID:
        new = new[:SHORTEST_ID]  # A cap's id has more digits now, and the earlier ones still name it.
    return [] if old == new else [f"{path}: {old!r} became {new!r}"]
