"""The co-op whose data is in 0.4.1/. Both the release that wrote the data and today's tests import this."""

import dataclasses
import gzip
import hashlib
from pathlib import Path

from lowmere.provision.keys import CoopKeys

DATA = Path(__file__).with_name("0.4.1")
_create = CoopKeys.create


def kept(name: str) -> bytes:
    return gzip.decompress((DATA / f"{name}.gz").read_bytes())


def fixed_keys() -> CoopKeys:
    """The same signing keys every time, so that no private key need be kept with the data."""
    enrolment, signing = (hashlib.sha256(use).digest() for use in (b"enrolment", b"signing"))
    return dataclasses.replace(_create(), enrolment=enrolment, signing=signing)
