"""An owner's datagrams: its `FarmRoutes`, joined to the register, the clock and the links to the relays."""

import logging
from collections.abc import Callable, Iterable

from lowmere.core.protocol.codec import Malformed, encode, reader
from lowmere.core.protocol.datagrams.messages import Arrival, FarmNames, Replies
from lowmere.core.protocol.datagrams.owner import FarmRoutes
from lowmere.core.protocol.datagrams.sealing import NAME_BYTES, farm_name, with_any_key
from lowmere.core.protocol.editions.messages import EditionToFarm, EditionWanted
from lowmere.core.protocol.live_sum.messages import (
    EntryAnswer,
    HeardReport,
    TickFromFarm,
    TickReport,
    TickTiming,
    TickToFarm,
)
from lowmere.core.protocol.replica_list import Credentials
from lowmere.core.protocol.signal_messages import Signal
from lowmere.replica.link.batches import Link
from lowmere.replica.owner.roster_sync import is_shut_out
from lowmere.runtime.clock import Clock
from lowmere.store.credentials import Register

log = logging.getLogger(__name__)

LOOK_S = 1.0
_REQUEST_BYTES = NAME_BYTES + 20  # on a link, roughly
_read: Callable[[bytes], TickFromFarm | EditionWanted] = reader(TickFromFarm | EditionWanted)


class DatagramLink:
    """Hears and answers farms through any relay, whether or not they have greeted this owner."""

    def __init__(
        self,
        feeder_id: str,
        fence: int,
        clock: Clock,
        own: Credentials,
        register: Callable[[], Register | None],
    ) -> None:
        """`register` gives the present one; or None while no farm may be served."""
        self._feeder_id, self._fence, self._clock = feeder_id, fence, clock
        self._own, self._read_register = own, register
        self.routes = FarmRoutes(feeder_id, fence, clock.uptime_s())
        self.on_traffic: Callable[[str, list[Arrival] | Replies], None] | None = None  # for a simulation
        self.is_shed = False
        self._register: Register | None = None
        self._names = FarmNames(feeder_id, fence, b"")
        self._relays: dict[str, Link] = {}  # by name
        self._held: list[tuple[str, float, list[Arrival]]] = []  # each with its relay, and when it came
        self._untimed: set[str] = set()  # farms whose last datagram was an empty knock

    def look(self) -> None:
        """Look for silent farms, and for a change of the register. Call it every LOOK_S."""
        self.follow_register()
        self.routes.look(self._clock.uptime_s())
        self._flush()

    def link(self, relay: str, link: Link) -> None:
        """Serve farms through a relay. Call it only once the feeder is claimed there."""
        if relay not in self._relays:
            self.follow_register()
            self._relays[relay] = link
            link.send(self._names, len(self._names.names))

    def unlink(self, relay: str) -> None:
        """Note that the link to a relay has ended."""
        if self._relays.pop(relay, None):
            self.routes.lose(relay)

    def shed(self, is_shed: bool) -> None:
        """Have relays drop the feeder's datagrams, since the worker is overloaded; or serve it again."""
        if is_shed != self.is_shed:
            text = "feeder %s is shed: this worker is overloaded" if is_shed else "feeder %s is served again"
            log.warning(text, self._feeder_id, extra={"feeder": self._feeder_id})
            self.is_shed = is_shed
            self.follow_register()

    def follow_register(self) -> None:
        """Serve only the keys that the register now admits, and tell the relays of any change."""
        if (register := None if self.is_shed else self._read_register()) is self._register:
            return
        self._register, sites = register, self._sites_by_name(register) if register else {}
        self.routes.register(sites)
        if (register or self.is_shed) and (names := b"".join(sites)) != self._names.names:
            self._names = FarmNames(self._feeder_id, self._fence, names)
            for link in self._relays.values():
                link.send(self._names, len(names))

    def greeted(self, site_id: str, boot: bytes) -> None:
        """Note the `boot` in the greeting of a farm that has been admitted."""
        self.follow_register()
        self.routes.greeted(self._clock.uptime_s(), site_id, boot)

    def hold(self, relay: str, arrivals: list[Arrival]) -> None:
        """Keep a relay's datagrams for the next `take`."""
        self._held.append((relay, self._clock.uptime_s(), arrivals))

    def take(self) -> tuple[list[HeardReport], list[tuple[str, EntryAnswer | EditionWanted]]]:
        """The reports in the held datagrams, and their other messages, each after its site."""
        self.follow_register()
        now_s, held, self._held = self._clock.uptime_s(), self._held, []
        reports, others, untimed = [], [], self._untimed
        for relay, came_s, arrivals in held:
            if self.on_traffic:
                self.on_traffic(relay, arrivals)
            for site_id, arrival in self.routes.take(now_s, relay, arrivals, held_s := now_s - came_s):
                if not arrival.payload:
                    untimed.add(site_id)
                    continue
                if untimed:
                    untimed.discard(site_id)
                try:
                    message = _read(arrival.payload)
                except Malformed:
                    continue
                if isinstance(message, TickReport):
                    reports.append((site_id, message, held_s + arrival.age_s + arrival.waited_s))
                else:
                    others.append((site_id, message))
        self._flush()
        return reports, others

    def reached(self, site_ids: Iterable[str]) -> list[bool]:
        """Whether each of these farms can be sent a signal."""
        self.follow_register()
        return self.routes.can_signal(self._clock.uptime_s(), site_ids)

    def send(self, site_ids: list[str], message: TickToFarm) -> list[str]:
        """Send a message in reply to these farms' last datagrams. Returns those whose sessions must bring it.

        That is only a timing, for a farm with no route or no timer: nothing would ask again if it were lost.
        """
        timed = (site_id for site_id in site_ids if site_id not in self._untimed)
        unreached = self.routes.send(self._clock.uptime_s(), timed, encode(message))
        self._flush()
        untimed = [site_id for site_id in site_ids if site_id in self._untimed]
        return unreached + untimed if isinstance(message, TickTiming) else []

    def tell(self, site_ids: Iterable[str], message: EditionToFarm) -> None:
        """Send a message to those of these farms that have a route."""
        self.routes.send(self._clock.uptime_s(), site_ids, encode(message))
        self._flush()

    def signal(self, signals: list[tuple[list[str], Signal]]) -> None:
        """Send all the signals of one decision. Every other farm is told that there is none."""
        now_s = self._clock.uptime_s()
        for site_ids, signal in signals:
            self.routes.signal(now_s, site_ids, signal)
        self.routes.end_signals(now_s)
        self._flush()

    def _sites_by_name(self, register: Register) -> dict[bytes, str]:
        sites = {}
        for site_id in register.sites:
            if (key := register.of(site_id).key) != b"" and not is_shut_out(register, site_id):
                name = farm_name(self._own.cluster_key, site_id, key or b"")
                sites[name if key else with_any_key(name)] = site_id
        return sites

    def _flush(self) -> None:
        for relay, replies in self.routes.outbox():
            if self.on_traffic:
                self.on_traffic(relay, replies)
            if link := self._relays.get(relay):
                link.send(replies, len(replies.payload) + _REQUEST_BYTES * len(replies.requests))
