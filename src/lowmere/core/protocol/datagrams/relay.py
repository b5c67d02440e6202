"""A relay's book of farms' datagrams, as a pure machine: which it takes, and where their replies go.

It can't be used to flood a third party. What does not open gets nothing, each nonce is taken once, and a
nonce earns only a few replies, at the address that it came from.
"""

from typing import Generic, TypeVar

from msgspec import Struct
from msgspec.structs import replace

from lowmere.core.protocol.datagrams.messages import (
    REORDERING,
    REPLIES_PER_NONCE,
    REQUEST,
    SIGNALS_PER_NONCE,
    STAMP_BYTES,
    WAIT_STEP_S,
    Arrival,
    Kind,
    Replies,
)
from lowmere.core.protocol.datagrams.sealing import (
    NAME_BYTES,
    NONCE_BYTES,
    Sealer,
    farm_key,
    header_of,
    split_header,
    with_any_key,
)
from lowmere.core.secagg.live.values import CARRY_TICKS, TICK_S

REQUESTS_PER_TICK = 6  # from one boot of a farm
MOST_BOOTS = 3  # of one farm at a time. Each is counted apart, so that an old one's replays cost it nothing.
KEPT_S = CARRY_TICKS * TICK_S  # for which a farm's last report is kept for a new owner
_NONCES, _WINDOW = 2 ** (8 * NONCE_BYTES), 2**REORDERING - 1
_ASKS_FOR_LIST, _KEPT = int(Kind.ASKS_FOR_LIST), int(Kind.KEPT)  # An enum is slow to look up.

Sender = TypeVar("Sender")  # where a datagram came from, which is where its replies go


class _Request(Struct, Generic[Sender]):
    sender: Sender
    signals_left: int = SIGNALS_PER_NONCE
    others_left: int = REPLIES_PER_NONCE


class _Boot(Struct, Generic[Sender]):
    """One run of a farm's program."""

    counted_from_s: float
    count: int = 0  # of its requests since then
    newest: int = 0  # counter
    seen: int = 0  # bit n is set if the counter n before the newest has been taken, as in RFC 4303
    requests: dict[bytes, _Request[Sender]] = {}  # the last few, by header
    last: tuple[float, Arrival] | None = None
    last_report: tuple[float, Arrival] | None = None

    def admits(self, now_s: float, counter: int) -> bool:
        """Whether a request is new, and within the limit. If so, it is counted."""
        if now_s >= self.counted_from_s + TICK_S:
            self.counted_from_s, self.count = now_s, 0
        if self.count >= REQUESTS_PER_TICK:
            return False
        if (ahead := counter - self.newest) > 0:
            self.newest, self.seen = counter, (self.seen << ahead | 1) & _WINDOW if ahead < REORDERING else 1
        elif -ahead >= REORDERING or self.seen >> -ahead & 1:
            return False
        else:
            self.seen |= 1 << -ahead
        self.count += 1
        return True


class _Farm(Struct, Generic[Sender]):
    feeder_id: str
    sealer: Sealer
    is_idle: bool = False
    boots: dict[bytes, _Boot[Sender]] = {}

    def add_boot(self, now_s: float, boot: bytes, is_over_tls: bool) -> _Boot[Sender] | None:
        """A record for a new boot, if there is room.

        An idle one makes way. Any does for a datagram over TLS, which can't be a replay of an earlier boot's.
        """
        if len(self.boots) >= MOST_BOOTS:
            idlest = min(self.boots, key=lambda each: self.boots[each].counted_from_s)
            if not is_over_tls and now_s < self.boots[idlest].counted_from_s + 2 * TICK_S:
                return None
            del self.boots[idlest]
        self.boots[boot] = _Boot(now_s)
        return self.boots[boot]


class ReplyBook(Generic[Sender]):
    """Opens registered farms' datagrams, and seals owners' replies. Times are the relay's uptime."""

    def __init__(self, replica_secret: bytes, first_nonce: bytes) -> None:
        """`first_nonce` must be random, since a replica's relays share its keys, and outlive none of them."""
        self._secret, self._nonce = replica_secret, int.from_bytes(first_nonce)
        self.list_number = 0  # of the replica list that the relay goes by
        self._names: dict[str, bytes] = {}  # joined, by feeder
        self._feeders: dict[bytes, str] = {}  # by name
        self._farms: dict[str, dict[bytes, _Farm[Sender]]] = {}  # that have been heard, by feeder and name
        self._lately: dict[bytes, _Farm[Sender]] = {}  # those heard since the last `register`, by name

    def register(self, feeder_id: str, names: bytes) -> None:
        """Serve these names for a feeder, joined, in place of its last ones and of any other feeder's."""
        for name in _each_name(self._names.get(feeder_id, b"")):
            if self._feeders.get(name) == feeder_id:
                del self._feeders[name]
        self._names[feeder_id] = names
        self._feeders.update(dict.fromkeys(_each_name(names), feeder_id))
        farms, self._lately = self._farms.get(feeder_id, {}), {}
        self._farms[feeder_id] = {name: farms[name] for name in farms if self._feeder_of(name) == feeder_id}

    def take(
        self, now_s: float, data: bytes, sender: Sender, is_over_tls: bool
    ) -> tuple[str, Arrival] | bytes | None:
        """A datagram's feeder and contents, or our own reply to it.

        None if it is junk, forged, repeated or one too many.
        """
        if not (header := header_of(data)):
            return None
        name, boot, counter = split_header(header)
        if not (farm := (known := self._lately.get(name)) or self._farm_named(name)):
            return None
        contents = farm.sealer.open_request(data)
        if contents is None or len(contents) < REQUEST.size:
            return None
        if not known:
            self._lately[name] = self._farms[farm.feeder_id][name] = farm
        run = farm.boots.get(boot) or farm.add_boot(now_s, boot, is_over_tls)
        if not run or not run.admits(now_s, counter):
            return None
        farm.is_idle = False
        receipt, kind, waited = REQUEST.unpack_from(contents)
        if kind == _ASKS_FOR_LIST:
            return self._reply(farm, header, self.list_number, b"")
        run.requests[header] = _Request(sender)
        if len(run.requests) > REQUESTS_PER_TICK:
            del run.requests[next(iter(run.requests))]
        arrival = Arrival(header, receipt, contents[REQUEST.size :], is_over_tls, waited * WAIT_STEP_S)
        if counter == run.newest:
            run.last = now_s, arrival
            run.last_report = run.last if kind == _KEPT else run.last_report
        return farm.feeder_id, arrival

    def seal(self, replies: Replies) -> list[tuple[Sender, bytes]]:
        """The datagrams to send, each with the sender of the request that it answers."""
        farms, sealed = self._farms.get(replies.feeder_id, {}), []
        for header, stamp in replies.requests:
            name, boot, _ = split_header(header)
            if not ((farm := farms.get(name)) and (run := farm.boots.get(boot))):
                continue
            if not (request := run.requests.get(header)):
                continue
            if replies.is_signal:
                request.signals_left = left = request.signals_left - 1
            else:
                request.others_left = left = request.others_left - 1
            if left >= 0:
                sealed.append((request.sender, self._reply(farm, header, stamp, replies.payload)))
        return sealed

    def replay(self, now_s: float, feeder_id: str) -> list[Arrival]:
        """For a feeder's new owner: each farm's last report and last datagram, with their ages."""
        kept = [
            (at_s, arrival)
            for farm in self._farms.get(feeder_id, {}).values()
            for run in farm.boots.values()
            for at_s, arrival in filter(None, dict.fromkeys((run.last_report, run.last)))
            if now_s <= at_s + KEPT_S
        ]
        return [
            replace(arrival, age_s=now_s - at_s) for at_s, arrival in sorted(kept, key=lambda each: each[0])
        ]

    def feeder_ids(self) -> list[str]:
        """The feeders that have been registered."""
        return list(self._names)

    def forget_idle(self, feeder_id: str) -> None:
        """Drop a feeder's farms that have sent nothing since the last call. Leave KEPT_S between calls."""
        farms = self._farms.get(feeder_id, {})
        for name, farm in list(farms.items()):
            if farm.is_idle:
                del farms[name]
                self._lately.pop(name, None)
            farm.is_idle = True

    def _reply(self, farm: _Farm[Sender], header: bytes, stamp: int, payload: bytes) -> bytes:
        self._nonce = (self._nonce + 1) % _NONCES
        contents = stamp.to_bytes(STAMP_BYTES) + payload
        return farm.sealer.seal_reply(self._nonce.to_bytes(NONCE_BYTES), header[NAME_BYTES:], contents)

    def _farm_named(self, name: bytes) -> _Farm[Sender] | None:
        """Its record, or a new one that is yet to be kept; None if no register has the name."""
        if not (feeder_id := self._feeder_of(name)):
            return None
        return self._farms[feeder_id].get(name) or _Farm(feeder_id, Sealer(farm_key(self._secret, name)))

    def _feeder_of(self, name: bytes) -> str | None:
        return self._feeders.get(name) or self._feeders.get(with_any_key(name))


def _each_name(names: bytes) -> list[bytes]:
    return [names[start : start + NAME_BYTES] for start in range(0, len(names), NAME_BYTES)]
