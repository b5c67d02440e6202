"""Everything that a feeder's meter and a worker say to each other. Its certificate says which meter it is.

A meter's wall clock may be wrong, and a message may sit in a buffer. So a reading is dated by the worker's
own uptime, which is in every message from the worker: see `reading_at`.
"""

import math
from typing import cast

from lowmere.protocol.codec import decode
from lowmere.protocol.messages import Address, Message


class FeederReading(Message, frozen=True):
    """The feeder's draw; import is positive."""

    taken_s: float  # the earliest that it can have been measured, on the worker's uptime
    kw: float

    def __post_init__(self) -> None:
        if not (math.isfinite(self.taken_s) and math.isfinite(self.kw)):
            raise ValueError(f"`taken_s` is {self.taken_s} and `kw` is {self.kw}, but both must be finite")


class MeterPing(Message, frozen=True):
    """Keeps a connection that carries no readings alive."""


class RenewMeter(Message, frozen=True):
    """Asks for a new certificate for the same key."""


class Directions(Message, frozen=True):
    """Sent once a meter is admitted, and whenever it changes."""

    uptime_s: float
    is_owner: bool  # If so, send readings here.
    workers: tuple[Address, ...]  # to stay connected to: the owner, its standby, and one of each replica


class MeterReceipt(Message, frozen=True):
    """The answer to each reading and ping."""

    uptime_s: float
    is_taken: bool  # by the feeder's owner


class MeterRenewed(Message, frozen=True):
    certificate: bytes  # PEM, followed by its authority's


class MeterRefused(Message, frozen=True):
    """The last message on its connection."""

    reason: str


FromMeter = FeederReading | MeterPing | RenewMeter
ToMeter = Directions | MeterReceipt | MeterRenewed | MeterRefused


def reading_at(taken_s: float, kw: float, heard_s: float, worker_s: float) -> FeederReading:
    """A reading on a worker's uptime. `taken_s` and `heard_s` are on the meter's.

    The worker's uptime was `worker_s` no later than `heard_s`, when the meter heard so. A delay in either
    direction therefore makes a reading look older than it is, and never newer.
    """
    return FeederReading(worker_s + (taken_s - heard_s), kw)


def from_meter(data: bytes) -> FromMeter:
    return decode(data, cast(type[FromMeter], FromMeter))


def to_meter(data: bytes) -> ToMeter:
    return decode(data, cast(type[ToMeter], ToMeter))
