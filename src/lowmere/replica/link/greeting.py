"""The checks of a farm's first message that need no store: its wire format, and its card."""

from typing import NamedTuple

import msgspec

from lowmere.core.protocol.codec import Malformed
from lowmere.core.protocol.messages import FromFarm, Hello, Rejected, Renew, from_farm

_HELLO_TAG = msgspec.msgpack.encode(Hello.__name__)


class OtherFormat(NamedTuple):
    """A greeting from a release whose wire format is not ours."""

    format: int

    def rejection(self) -> Rejected:
        """The answer, which every release can read, and shows in the farm's status."""
        behind = "this farm" if self.format < Hello.FORMAT else "the replicas"
        text = f"the farm speaks wire format {self.format}, and the replicas {Hello.FORMAT}: upgrade {behind}"
        if self.format == Hello.FORMAT:
            text = "the farm runs a release before 0.7.0: upgrade this farm"
        return Rejected(0, "malformed", text)


def read_message(data: bytes | Rejected) -> FromFarm | Rejected:
    """A farm's message, or the rejection that it has earned."""
    try:
        return from_farm(data) if isinstance(data, bytes) else data
    except Malformed as error:
        return Rejected(0, "malformed", str(error))


def read_greeting(data: bytes, site_id: str, enrolment_key: bytes) -> Hello | Renew | OtherFormat | Rejected:
    """The first message from the holder of this farm's certificate, or why it is refused."""
    # In every format a message is the format's byte, an array's header of one or three bytes, and a tag.
    if _HELLO_TAG in data[2 : 4 + len(_HELLO_TAG)] and data[0] != Hello.FORMAT:
        return OtherFormat(data[0])
    first = read_message(data)
    if not isinstance(first, Hello | Renew):
        return first if isinstance(first, Rejected) else Rejected(0, "unexpected", "say Hello")
    if first.card.site_id != site_id or not first.card.is_signed_by(enrolment_key):
        return Rejected(0, "unknown", "the card does not match the certificate")
    if isinstance(first, Hello) and first.live_sum and first.live_sum.tagged is None:
        return OtherFormat(Hello.FORMAT)  # 0.5.0 and 0.6.0 share our number, but know no datagrams.
    return first
