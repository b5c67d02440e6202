"""The name of an edition, and the datagrams with which a farm fetches one."""

from typing import Annotated, NamedTuple

from msgspec import Meta

from lowmere.core.grid.site import Site
from lowmere.core.protocol.codec import Message, Number
from lowmere.core.protocol.live_sum.messages import PIECE_BYTES

MOST_PIECES = 64  # half of the replies that a relay sends for one request

Digest = Annotated[int, Meta(ge=0, lt=2**32)]


class Edition(NamedTuple):
    """One state of a feeder's restrictions."""

    fence: int  # of the owner that named it
    serial: Number  # rises with each of that owner's editions
    digest: Digest  # of what is stored, so a new owner's first edition is its predecessor's last


class EditionNamed(Message, frozen=True, tag="N"):
    """Tells a farm of the present edition, without waiting for the next signal."""

    edition: Edition


class EditionWanted(Message, frozen=True):
    """Asks for the present edition. The fields are as in `Hello`, since only a session brings a listing."""

    site: Site
    refitted_s: float


class EditionPiece(Message, frozen=True):
    """One of the `count` pieces of a farm's `Orders`: see pieces.py."""

    checksum: Digest  # of the whole
    index: Annotated[int, Meta(ge=0, lt=MOST_PIECES)]
    count: Annotated[int, Meta(ge=1, le=MOST_PIECES)]
    data: Annotated[bytes, Meta(max_length=PIECE_BYTES)]


class GreetNow(Message, frozen=True):
    """Only a session can bring this farm's edition: its listing has changed, or its caps are too long."""


EditionToFarm = EditionNamed | EditionPiece | GreetNow
