"""An owner's routes to its farms, as a pure machine: arrivals in, replies for each relay out.

A route is a farm's last datagram through one relay. The owner stamps it with its own uptime, which it read
after the farm had sent it. So each reply tells the farm how old a signal can be at most (P8).
"""

import math
from collections import defaultdict
from collections.abc import Iterable, Mapping
from dataclasses import dataclass, field
from typing import NamedTuple

from msgspec import Struct

from lowmere.core.control.grant import LIFE_S
from lowmere.core.live.regulator import PERIOD_S
from lowmere.core.protocol.codec import encode
from lowmere.core.protocol.datagrams.messages import REORDERING, ROUTE_LIFE_S, Arrival, Replies, receipt_of
from lowmere.core.protocol.datagrams.sealing import split_header, with_any_key
from lowmere.core.protocol.signal_messages import STEPS_PER_S, Signal
from lowmere.core.secagg.live.values import LATE_TICKS, TICK_S

SAME_TICK_S = 0.8 * TICK_S  # Replies go by every route that a farm used so long before its last one.
# Another computer with a farm's keys is served once the first has no session, and has been silent for so
# long that it is absent from the live sum. Otherwise both could use a grant that was counted once.
OTHER_BOOT_S = (LATE_TICKS + 2) * TICK_S
# From one boot's signal until another boot may have one: its life, a sample, and an old owner's lease.
GRANT_ENDS_S = LIFE_S + 6
IDLE_AFTER_S = PERIOD_S + 1  # with no signal for any farm, after which each request is answered at once
CROSSING_S = 0.5  # A request that lacks a signal so soon after it may only have crossed it on the way.
OVERDUE_S = TICK_S + 0.25  # since a farm's last datagram


class _Route(Struct, gc=False):
    header: bytes
    stamp: int
    heard_s: float


class _Signalled(NamedTuple):
    at_s: float
    receipt: int
    payload: bytes


@dataclass(slots=True)
class _Farm:
    """The one boot of a farm that is served."""

    boot: bytes
    heard_s: float  # when it greeted us, or its newest datagram came
    newest: int = -1  # counter
    routes: dict[tuple[str, bool], _Route] = field(default_factory=dict)  # by relay, and whether over TLS
    signalled: _Signalled | None = None
    signals_from_s: float = -math.inf  # Until then, another boot may hold a grant.
    has_session: bool = False
    is_expected: bool = False  # It sends datagrams, and was not overdue at the last look.
    is_rerouting: bool = False  # Its relay has been lost, so it will ask another for its next signal.


class FarmRoutes:
    """Takes farms' datagrams from any relay, and addresses the replies. Times are the owner's uptime."""

    def __init__(self, feeder_id: str, fence: int, took_over_s: float = -math.inf) -> None:
        self._feeder_id, self._fence, self._took_over_s = feeder_id, fence, took_over_s
        self._sites: Mapping[bytes, str] = {}  # by name
        self._farms: dict[str, _Farm] = {}
        self._unanswered: dict[str, None] = {}  # the farms that have had no signal since their last datagram
        self._signalled_s = -math.inf
        self._all_heard_s = math.inf  # Every farm that is expected has been heard since.
        self._overdue: dict[str, None] = {}  # at the last look
        self.silent: set[str] = set()
        self._outbox: defaultdict[tuple[str, bytes, bool], list[tuple[bytes, int]]] = defaultdict(list)

    def register(self, sites: Mapping[bytes, str]) -> None:
        """Serve these names, each for its site. A farm whose name has gone loses its routes."""
        self._sites = sites
        for site_id, farm in self._farms.items():
            farm.routes = {way: r for way, r in farm.routes.items() if self.site_of(r.header) == site_id}

    def greeted(self, now_s: float, site_id: str, boot: bytes) -> None:
        """Serve the boot that has just been given the farm's session. A session with none has no ticks."""
        if not boot:
            return
        if site_id not in self._farms or self._farms[site_id].boot != boot:
            self._serve(site_id, boot, now_s)
        self._farms[site_id].heard_s, self._farms[site_id].has_session = now_s, True
        self._expect(site_id)

    def left(self, now_s: float, site_id: str) -> None:
        """Note that a farm's session has ended, and so has its TLS connection."""
        if farm := self._farms.get(site_id):
            farm.routes = {way: route for way, route in farm.routes.items() if not way[1]}
            farm.has_session = False

    def take(self, now_s: float, relay: str, arrival: Arrival) -> str | None:
        """The site that a datagram speaks for; None if it may speak for none."""
        header, heard_s = arrival.header, now_s - arrival.age_s
        name, boot, counter = split_header(header)
        if not (site_id := self._sites.get(name) or self._sites.get(with_any_key(name))):
            return None
        farm = self._farms.get(site_id)
        if not farm or (farm.boot != boot and not farm.has_session and heard_s > farm.heard_s + OTHER_BOOT_S):
            farm = self._serve(site_id, boot, heard_s)
        if farm.boot != boot:
            self._note_other_boot(farm, heard_s)
        if farm.boot != boot or counter <= farm.newest - REORDERING:
            return None
        is_new = not farm.routes or now_s >= farm.heard_s + ROUTE_LIFE_S
        if counter > farm.newest:
            farm.newest = counter
            if heard_s > farm.heard_s:
                farm.heard_s = heard_s
            if not farm.is_expected:
                self._expect(site_id)
        known = farm.routes.get(way := (relay, arrival.is_over_tls))
        if arrival.age_s <= ROUTE_LIFE_S and not (known and known.header > header):
            route = farm.routes[way] = _Route(header, math.ceil(now_s * STEPS_PER_S), heard_s)
            last, farm.is_rerouting = farm.signalled, False
            if (
                last
                and last.receipt != arrival.receipt
                and bool(known) * CROSSING_S <= now_s - last.at_s < PERIOD_S
            ):
                self._reply(relay, route, last.payload, is_signal=True)
            elif is_new or now_s > self._signalled_s + IDLE_AFTER_S:
                self._reply(relay, route, b"", is_signal=False)
            else:
                self._unanswered[site_id] = None
        return site_id

    def site_of(self, header: bytes) -> str | None:
        """The site whose name is in a datagram's header, if that is served."""
        name = split_header(header)[0]
        return self._sites.get(name) or self._sites.get(with_any_key(name))

    def can_signal(self, now_s: float, site_id: str) -> bool:
        """Whether a signal would get to this farm: at once, or when it has found another relay."""
        farm = self._farms.get(site_id)
        return bool(
            farm
            and (farm.routes or farm.is_rerouting)
            and farm.signals_from_s <= now_s < farm.heard_s + ROUTE_LIFE_S
        )

    def send(self, now_s: float, site_ids: Iterable[str], payload: bytes) -> list[str]:
        """Send these farms a payload that is no signal. Returns those that have no route."""
        return [each for each in site_ids if not self._send(now_s, each, payload, is_signal=False)]

    def signal(self, now_s: float, site_ids: Iterable[str], signal: Signal) -> None:
        """Send these farms a signal. Call `end_signals` after the last."""
        signalled = _Signalled(now_s, receipt_of(signal), encode(signal))
        for site_id in site_ids:
            if self.can_signal(now_s, site_id):
                self._farms[site_id].signalled = signalled
                self._unanswered.pop(site_id, None)
                self._send(now_s, site_id, signalled.payload, is_signal=True)

    def end_signals(self, now_s: float) -> None:
        """Tell the farms that got none of these signals that they were heard, so that they don't retry."""
        self.send(now_s, self._unanswered, b"")
        self._unanswered, self._signalled_s = {}, now_s

    def look(self, now_s: float) -> None:
        """Find the silent farms. Call it once a second.

        An overdue farm is first answered again, which makes it repeat a report that was lost.
        """
        self.silent.update(self._overdue)
        self._overdue = {}
        if now_s <= self._all_heard_s + OVERDUE_S:
            return
        since_s, self._all_heard_s = now_s - OVERDUE_S, math.inf
        for site_id, farm in self._farms.items():
            if farm.is_expected and farm.heard_s < since_s:
                self._overdue[site_id], farm.is_expected = None, False
            elif farm.is_expected and farm.heard_s < self._all_heard_s:
                self._all_heard_s = farm.heard_s
        self.send(now_s, self._overdue, b"")

    def lose(self, relay: str) -> None:
        """Forget the routes through a relay."""
        for farm in self._farms.values():
            farm.is_rerouting |= (relay, False) in farm.routes
            farm.routes = {way: route for way, route in farm.routes.items() if way[0] != relay}

    def outbox(self) -> list[tuple[str, Replies]]:
        """The replies to send since the last call, each with its relay."""
        if not self._outbox:
            return []
        outbox, self._outbox = self._outbox, defaultdict(list)
        return [
            (relay, Replies(self._feeder_id, self._fence, payload, is_signal, requests))
            for (relay, payload, is_signal), requests in outbox.items()
        ]

    def _serve(self, site_id: str, boot: bytes, heard_s: float) -> _Farm:
        """Serve this boot in place of any other. It may be a copy on another computer, beside that one."""
        last, farm = self._farms.get(site_id), _Farm(boot, heard_s)
        if last:
            ends_s = last.signalled.at_s + GRANT_ENDS_S if last.signalled else -math.inf
            farm.signals_from_s = max(last.signals_from_s, ends_s)
            self._note_other_boot(farm, last.heard_s)
        self._farms[site_id] = farm
        return farm

    def _note_other_boot(self, farm: _Farm, heard_s: float) -> None:
        """The last owner may have signalled any boot that was running when we took over."""
        if heard_s > self._took_over_s - OVERDUE_S:
            farm.signals_from_s = max(farm.signals_from_s, self._took_over_s + GRANT_ENDS_S)

    def _expect(self, site_id: str) -> None:
        farm = self._farms[site_id]
        farm.is_expected, self._all_heard_s = True, min(self._all_heard_s, farm.heard_s)
        self._overdue.pop(site_id, None)
        self.silent.discard(site_id)

    def _send(self, now_s: float, site_id: str, payload: bytes, *, is_signal: bool) -> bool:
        farm = self._farms.get(site_id)
        if not (farm and farm.routes and now_s < farm.heard_s + ROUTE_LIFE_S):
            return False
        if len(farm.routes) > 1:
            newest = max(farm.routes.values(), key=lambda route: route.header)  # which no replay can be
            since_s = newest.heard_s - SAME_TICK_S
            farm.routes = {way: route for way, route in farm.routes.items() if route.heard_s >= since_s}
        for (relay, _), route in farm.routes.items():
            self._outbox[relay, payload, is_signal].append((route.header, route.stamp))
        return True

    def _reply(self, relay: str, route: _Route, payload: bytes, *, is_signal: bool) -> None:
        self._outbox[relay, payload, is_signal].append((route.header, route.stamp))
