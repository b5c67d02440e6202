"""What etcd answers. It leaves out every field that is zero, false or empty."""

import msgspec
from msgspec import Struct

_INVALID_ARGUMENT = 3
_TOO_LARGE = "larger than max"  # gRPC's own refusal, whose code etcd also uses for a full or busy store


class StoreUnavailable(Exception):
    """No answer within the deadline, no quorum, no member. The outcome of a write is UNKNOWN."""


class BadRequest(Exception):
    """Our own mistake, such as one key put twice. Nothing was written, and trying again won't help."""

    @property
    def is_too_large(self) -> bool:
        """Whether etcd, or gRPC before it, refused the request for its size."""
        return "request is too large" in str(self) or _TOO_LARGE in str(self)


class Pair(Struct):
    """A key as it is stored."""

    key: bytes
    mod_revision: int
    create_revision: int = 0
    version: int = 0
    value: bytes = b""


class Range(Struct):
    """The keys that one read found, and how many it would have with no limit."""

    kvs: list[Pair] = []
    count: int = 0


class Response(Struct):
    """The answer to one operation of a transaction."""

    response_range: Range | None = None


class Header(Struct):
    """Which member answered, and as of which revision."""

    revision: int = 0
    member_id: int = 0


class TxnReply(Struct):
    """The answer to a transaction."""

    header: Header
    succeeded: bool = False
    responses: list[Response] = []


class Member(Struct, rename={"id": "ID", "client_urls": "clientURLs", "is_learner": "isLearner"}):
    """One member. It has no address for clients until it has started."""

    id: int
    client_urls: list[str] = []
    is_learner: bool = False


class Members(Struct):
    """All the members, as one of them knows them."""

    header: Header
    members: list[Member] = []


class Event(Struct):
    """One write that a watch saw. A deleted key has only its name and revision."""

    kv: Pair
    type: str = "PUT"


class WatchResult(Struct):
    """One reply of a watch: that it has begun, or the writes of one or more whole revisions."""

    header: Header = msgspec.field(default_factory=Header)
    created: bool = False
    canceled: bool = False
    events: list[Event] = []


def failure_of(code: int, reason: str) -> Exception:
    """The error for a call that etcd has refused with this gRPC code."""
    is_our_mistake = code == _INVALID_ARGUMENT or _TOO_LARGE in reason
    return (BadRequest if is_our_mistake else StoreUnavailable)(reason)
