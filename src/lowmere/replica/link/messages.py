"""What a worker and a relay say to each other. None of it is stored.

A session is one farm's conversation with one owner, or one meter's with one worker. A link carries many, and
keeps each in order. A session ends with its link, so nothing is ever sent again. What a tick needs overtakes
the sessions' messages: see `is_urgent`.
"""

import hashlib
from bisect import bisect_left
from typing import get_args

from lowmere.core.protocol.codec import Message
from lowmere.core.protocol.datagrams.messages import Arrivals, FarmNames, OffersDatagrams, Replies
from lowmere.core.protocol.messages import Rejected, SignedReplicaList
from lowmere.core.protocol.relay.messages import FromRelay, TickFromRelay, TickToRelay, ToRelay
from lowmere.replica.ownership.placement import WorkerId

# From a worker.


class Claims(Message, frozen=True):
    """A worker's first message, which it sends again whenever it changes."""

    worker: WorkerId
    beat_s: float
    fences: dict[str, int]  # of the feeders that it owns, and has loaded
    has_quorum: bool = False
    most_waiting: int = 0  # farms that a takeover may bring to its own relay
    replica_list: SignedReplicaList | None = None
    has_missed_a_beat: bool = False  # The store did not take its last heartbeat.
    takes_datagrams: bool = True  # Only a relay of 0.7.0 reads it.
    loading: frozenset[str] = frozenset()  # the feeders that it has taken, and has yet to load


class Registered(Message, frozen=True):
    """The keys in the registers of a worker's feeders. A relay lets no other key crowd them out."""

    digests: bytes  # `key_digest` of each, sorted and joined
    feeders: bytes | None = None  # `feeder_digest` of every feeder in the store, joined; None if not known

    def lacks_feeder(self, feeder_id: str) -> bool:
        """Whether the worker has read the list of feeders, and this is not on it."""
        return self.feeders is not None and feeder_digest(feeder_id) not in self.feeders

    def __contains__(self, digest: bytes) -> bool:
        starts = range(0, len(self.digests), len(digest))
        place = bisect_left(starts, digest, key=lambda start: self.digests[start : start + len(digest)])
        return self.digests.startswith(digest, place * len(digest))


class Write(Message, frozen=True):
    """A WebSocket frame that the relay is to write, as it is, to each of these sessions' peers."""

    sessions: list[int]
    framed: bytes


class Admit(Message, frozen=True):
    """The register has accepted this session's key."""

    session: int


class HangUp(Message, frozen=True):
    """Ends a session, and its peer's connection, after what has been written to it."""

    session: int


class ForRelay(Message, frozen=True):
    """An owner's message about the shares that the relay holds for it."""

    feeder_id: str
    fence: int
    message: ToRelay


# From a relay.


class Attach(Message, frozen=True):
    """Begins a session. The relay has checked the peer's certificate, and the card in a farm's message."""

    session: int
    name: str
    key: bytes  # the peer's TLS key, as DER
    feeder_id: str
    fence: int = 0  # of the owner that a `Hello` is for
    first: bytes | Rejected | None = None  # a farm's `Hello` or `Renew`, or its refusal; None for a meter


class Forward(Message, frozen=True):
    """A peer's message, still encoded; or the rejection that it has earned by its size or its framing."""

    session: int
    data: bytes | Rejected


class ForOwner(Message, frozen=True):
    """What the relay has to say about those shares."""

    feeder_id: str
    fence: int
    messages: list[FromRelay]
    # Nothing reads these, but a worker of the last release can't decode the message without them.
    unused: tuple[int, ...] = ()
    also_unused: int = 0


class Detach(Message, frozen=True):
    """Ends a session."""

    session: int


class Lost(Message, frozen=True):
    """The workers whose links to this relay have broken or fallen silent, and have not been made again."""

    workers: frozenset[WorkerId]
    silent: frozenset[int] = frozenset()  # this link's sessions whose farms answer no ping


class SentAway(Message, frozen=True):
    """To the relay's own worker: this farm was sent to another relay, since no owner is linked here."""

    site_id: str
    fingerprint: bytes


class Misbehaved(Message, frozen=True):
    """To the relay's own worker, which names each farm in the log only now and then."""

    site_id: str
    what: str


class TooManyConnections(Message, frozen=True):
    """To the relay's own worker, for the log. Only a worker can tell whether this key is the farm's."""

    site_id: str
    fingerprint: bytes


class WrongFormat(Message, frozen=True):
    """To every worker, since the farm's feeder is unknown: it was refused for its wire format."""

    site_id: str
    fingerprint: bytes
    format: int


Notice = SentAway | Misbehaved | TooManyConnections | WrongFormat
_FromWorker = Claims | Registered | Write | Admit | HangUp | ForRelay
_OfDatagrams = OffersDatagrams | FarmNames | Arrivals | Replies
LinkMessage = _FromWorker | _OfDatagrams | Attach | Forward | ForOwner | Detach | Lost | Notice
_URGENT = frozenset(get_args(_OfDatagrams | Claims | Registered | Lost))


def is_urgent(message: LinkMessage) -> bool:
    """Whether ticks wait for this message, so that it may overtake those of sessions and rounds."""
    if type(message) in _URGENT:
        return True
    if isinstance(message, ForRelay):
        return isinstance(message.message, TickToRelay)
    return isinstance(message, ForOwner) and all(isinstance(each, TickFromRelay) for each in message.messages)


def feeder_digest(feeder_id: str) -> bytes:
    """A short name for a feeder."""
    return key_digest(feeder_id, b"")[:4]


def key_digest(site_id: str, fingerprint: bytes) -> bytes:
    """A short name for one farm's TLS key."""
    return hashlib.sha256(fingerprint + site_id.encode()).digest()[:12]
