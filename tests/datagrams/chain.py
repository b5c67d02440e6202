"""One farm, five relays and an owner, as pure machines on one clock. A test decides what is delivered."""

from lowmere.core.protocol.datagrams.farm import FarmDatagrams
from lowmere.core.protocol.datagrams.owner import FarmRoutes
from lowmere.core.protocol.datagrams.retries import Path
from lowmere.core.protocol.datagrams.sealing import farm_key, farm_name
from lowmere.core.protocol.messages import Pong
from lowmere.core.protocol.signal import SignalReceiver
from lowmere.core.protocol.signal_messages import STEPS_PER_S, WHOLE, Signal
from tests.datagrams.book import Book

FEEDER, SITE, RELAYS = "north", "farm-1", "abcde"
NAME = farm_name(b"cluster", SITE, b"key")
OWNER_AHEAD_S = 5000.0


def signal_at(now_s: float, fence: int = 1, cut: int = 0) -> Signal:
    return Signal(fence, round((now_s + OWNER_AHEAD_S) * STEPS_PER_S), cut, WHOLE, 0, 0, 5, 0, True)


class Farm:
    def __init__(self, boot: bytes = b"boot-one", relays: str = RELAYS, home: str = "a") -> None:
        self.machine, self.receiver = FarmDatagrams(boot), SignalReceiver(FEEDER, ())
        self.machine.use_keys({relay: farm_key(relay.encode(), NAME) for relay in relays})
        self.machine.connected(0.0, home)
        self.machine.outbox()

    def report(self, now_s: float, payload: bytes = b"report") -> list[tuple[Path, bytes]]:
        self.machine.report(now_s, payload, is_kept=bool(payload))
        return self.machine.outbox()

    def hear(self, now_s: float, data: bytes) -> bool:
        """Whether the datagram opened."""
        reply = self.machine.received(now_s, data)
        for message in reply.messages if reply else ():
            self.receiver.synchronised(message) if isinstance(message, Pong) else self.receiver.take(
                now_s, message
            )
        return reply is not None


class Chain:
    def __init__(self, relays: str = RELAYS) -> None:
        self.farm = Farm(relays=relays)
        self.books = {relay: Book(relay.encode(), bytes(12)) for relay in relays}
        for book in self.books.values():
            book.register(FEEDER, NAME)
        self.paused: set[str] = set()
        self.drops_udp, self.sent = False, list[tuple[float, Path]]()
        self.take_over(0.0, fence=1)

    def take_over(self, now_s: float, fence: int) -> list:
        """Returns what the relays replay to the new owner."""
        self.fence, self.owner = fence, FarmRoutes(FEEDER, fence, now_s + OWNER_AHEAD_S)
        self.owner.register({NAME: SITE})
        replayed = [(r, each) for r, book in self.books.items() for each in book.replay(now_s, FEEDER)]
        for relay, arrival in replayed:
            if relay not in self.paused:
                self.owner.take(now_s + OWNER_AHEAD_S, relay, [arrival])
        return [arrival for _, arrival in replayed]

    def carry(self, now_s: float, datagrams: list[tuple[Path, bytes]]) -> list[str | None]:
        """Take datagrams to the owner. Returns the site that each one which arrived spoke for."""
        sites = []
        for path, data in datagrams:
            self.sent.append((now_s, path))
            if path.address in self.paused or (self.drops_udp and not path.is_tls):
                continue
            if (taken := self.books[path.address].take_one(now_s, data, path, path.is_tls)) and self.owner:
                heard = self.owner.take(now_s + OWNER_AHEAD_S, path.address, [taken[1]])
                sites.append(heard[0][0] if heard else None)
        return sites

    def signal(self, now_s: float, cut: int = 0) -> None:
        self.owner.signal(now_s + OWNER_AHEAD_S, [SITE], signal_at(now_s, self.fence, cut))
        self.owner.end_signals(now_s + OWNER_AHEAD_S)

    def replies(self) -> list[bytes]:
        outbox = self.owner.outbox() if self.owner else []
        return [
            data for r, each in outbox if r not in self.paused for _, data in self.books[r].seal_one(each)
        ]

    def run(self, from_s: float, until_s: float, signal_phase_s: float | None = 0.5) -> list[float]:
        """Reports at whole tens of seconds, and signals so long after. Returns when it had no fresh one."""
        lapsed = []
        for step in range(round(2 * from_s), round(2 * until_s)):
            if (now_s := step / 2) % 10 == 0:
                self.carry(now_s, self.farm.report(now_s))
            self.farm.machine.retry(now_s)
            self.carry(now_s, self.farm.machine.outbox())
            if self.owner and now_s % 10 == signal_phase_s:
                self.signal(now_s)
            for data in self.replies():
                self.farm.hear(now_s, data)
            lapsed += [now_s] * (not self.farm.receiver.held.is_fresh(now_s))
        return lapsed
