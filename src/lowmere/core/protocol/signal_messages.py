"""The live signal as it goes down a farm's line. One is sent every 10 s, so it holds small integers."""

from typing import Annotated

from msgspec import Meta

from lowmere.core.grid.site import MAX_ID_BYTES
from lowmere.core.protocol.codec import Message, Number
from lowmere.core.protocol.editions.messages import Digest

STEPS_PER_S = 64  # of a signal's time
WHOLE = 2**16 - 1  # a part of 1

Part = Annotated[int, Meta(ge=0, le=WHOLE)]
SignedPart = Annotated[int, Meta(ge=-WHOLE, le=WHOLE)]
Seconds = Annotated[int, Meta(ge=0, le=86_400)]


class Signal(Message, frozen=True, tag="S", omit_defaults=True):
    """An owner's `Decision`, from which each farm works out its grant. It is never stored.

    It names no round: the room that it shares out was measured, and each farm's own outcome bounds its part.
    """

    fence: int  # of the owner that sent it
    issued: Annotated[int, Meta(ge=0, lt=2**48)]  # on that owner's uptime
    cut: Part
    increment: Part
    discharge: SignedPart
    reading_age_s: Seconds
    response_s: Seconds
    pause_s: Seconds
    releases_awards: bool
    export: tuple[Part, Part, SignedPart] | None = None  # its cut, increment and shed, if it gives a lease
    signature: bytes = b""
    # The branch whose cap is the tightest on these farms' import, or "" for the feeder. It is only shown.
    binding: Annotated[str, Meta(max_length=MAX_ID_BYTES)] | None = None
    # The serial and digest of its `Edition`; None from an owner of 0.7.0. The datagram's seal covers it, but
    # not the signature, which farms of 0.7.0 could then not check.
    edition: tuple[Number, Digest] | None = None
