"""What a relay knows of each worker, connection and feeder."""

from dataclasses import dataclass, field

from lowmere.replica.link import messages as wire
from lowmere.replica.link.batches import Link
from lowmere.replica.link.gateway import PeerSocket
from lowmere.replica.relay.silence import SilenceWatch
from lowmere.replica.relay.sums import RelaySums


@dataclass(eq=False)
class LinkedWorker:
    """A worker that has a link to this relay."""

    link: Link
    key: bytes  # the fingerprint of its replica's
    claims: wire.Claims | None = None
    registered: wire.Registered = field(default_factory=lambda: wire.Registered(b""))
    clients: dict[int, "Client"] = field(default_factory=dict)  # by session
    sums: dict[tuple[str, int], RelaySums] = field(default_factory=dict)  # by each claim's feeder and fence
    silent: frozenset[int] = frozenset()  # sessions
    watch: SilenceWatch = field(default_factory=SilenceWatch)

    def socket_of(self, session: int) -> PeerSocket | None:
        """The connection of a session that has not ended."""
        return client.socket if (client := self.clients.get(session)) else None

    def is_for_meter(self, message: wire.LinkMessage) -> bool:
        """Whether it is a frame for peers that are no farms in a session."""
        clients = map(self.clients.get, message.sessions) if isinstance(message, wire.Write) else [None]
        return all(each and not each.feeder for each in clients)


@dataclass(eq=False, slots=True)
class Client:
    """A farm's or a meter's connection. A farm with no session and no `hello` has been asked for one."""

    socket: PeerSocket
    feeder: "RelayedFeeder | None" = None  # of a farm that has said Hello
    hello: bytes | None = None  # that waits for an owner
    worker: LinkedWorker | None = None  # with which it has a session
    session: int = 0
    sums: RelaySums | None = None  # once the owner has admitted it; until then it may be an impostor


@dataclass(eq=False)
class RelayedFeeder:
    """A feeder's farms on this relay, and its owner."""

    feeder_id: str
    farms: dict[Client, None] = field(default_factory=dict)  # a set, in order of arrival
    owner: tuple[LinkedWorker, int] | None = None  # with its fence
    ownerless_beats: int = 0
