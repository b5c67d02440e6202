"""What a datagram holds, and what a relay and an owner say to each other about datagrams.

A payload is an encoded message, which a relay never reads. An empty one from a farm is a knock, which only
asks for replies. An empty one to a farm says that it was heard, and that there is no signal for it.
"""

import struct
from enum import IntEnum
from typing import Annotated

from msgspec import Meta, Struct

from lowmere.core.protocol.codec import Message
from lowmere.core.protocol.datagrams.sealing import NAME_BYTES, NONCE_BYTES
from lowmere.core.protocol.signal_messages import Signal
from lowmere.core.secagg.live.values import TICK_S

# Before a farm's payload: `receipt_of` its last signal, the request's `Kind`, and for how long the farm has
# been repeating it, in steps of WAIT_STEP_S.
REQUEST = struct.Struct("!HBB")
WAIT_STEP_S = 0.1
STAMP_BYTES = 6  # before a reply's payload: the owner's uptime once it had the request, in a signal's steps
SIGNALS_PER_NONCE = 3
REPLIES_PER_NONCE = 128  # other than signals: the largest feeder's entry for a keeper, once a second
# A request is answered for this long. That lets a signal through in a tick whose own report was lost.
ROUTE_LIFE_S = 2 * TICK_S + 2
REORDERING = 32  # A request is dropped once this many later ones have overtaken it.

Header = Annotated[bytes, Meta(min_length=NAME_BYTES + NONCE_BYTES, max_length=NAME_BYTES + NONCE_BYTES)]
Stamp = Annotated[int, Meta(ge=0, lt=2 ** (8 * STAMP_BYTES))]


class Kind(IntEnum):
    """What a relay is to do with a request."""

    PASSED_ON = 0
    KEPT = 1  # for a new owner too
    ASKS_FOR_LIST = 2  # The relay itself answers, with its replica list's number in place of an uptime.


def receipt_of(signal: Signal) -> int:
    """The number by which a farm says that it has this signal."""
    return signal.issued % 2**16


class Sealed(Message, frozen=True, tag="D"):
    """A datagram that goes over the TLS connection, either way."""

    data: bytes


class Arrival(Struct, frozen=True, array_like=True, gc=False):
    """A farm's datagram, which a relay has opened."""

    header: Header
    receipt: int
    payload: bytes
    is_over_tls: bool
    waited_s: float = 0.0  # at the farm, if it is a retry
    age_s: float = 0.0  # for which the relay has kept it, if it is replayed to a new owner


class OffersDatagrams(Message, frozen=True):
    """A relay's answer to a worker's first claims. Only a worker of 0.7.0 waits for it."""


class FarmNames(Message, frozen=True):
    """The names that an owner's register admits. A relay keeps them until a later owner sends its own."""

    feeder_id: str
    fence: int
    names: bytes  # joined


class Arrivals(Message, frozen=True):
    """A relay's datagrams for one owner, oldest first."""

    feeder_id: str
    fence: int
    arrivals: list[Arrival]


class Replies(Message, frozen=True):
    """One payload, which a relay is to seal in answer to each of these datagrams."""

    feeder_id: str
    fence: int
    payload: bytes
    is_signal: bool
    requests: list[tuple[Header, Stamp]]
