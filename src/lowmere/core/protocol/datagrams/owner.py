"""An owner's routes to its farms, as a pure machine: arrivals in, replies for each relay out.

A route is a farm's last datagram through one relay. The owner stamps it with its own uptime, which it read
after the farm had sent it. So each reply tells the farm how old a signal can be at most (P8).
"""

import math
from collections import defaultdict
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass, field
from itertools import compress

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
_OVER_TLS = " over TLS"

_Requests = defaultdict[str, list[tuple[bytes, int]]]


def _no_requests() -> _Requests:
    return defaultdict(list)


class _Route(Struct, gc=False):
    relay: str
    header: bytes
    stamp: int
    heard_s: float


class _Signalled(Struct, frozen=True, gc=False):
    at_s: float
    receipt: int
    payload: bytes


@dataclass(slots=True)
class _Farm:
    """The one boot of a farm that is served."""

    boot: bytes
    heard_s: float  # when it greeted us, or its newest datagram came
    newest: int = -1  # counter
    routes: dict[str, _Route] = field(default_factory=dict)  # by relay, with _OVER_TLS after any such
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
        # The requests to answer: by payload and whether it is a signal, and then by relay.
        self._outbox: defaultdict[tuple[bytes, bool], _Requests] = defaultdict(_no_requests)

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
            farm.routes = {way: route for way, route in farm.routes.items() if way == route.relay}
            farm.has_session = False

    def take(
        self, now_s: float, relay: str, arrivals: list[Arrival], held_s: float = 0.0
    ) -> list[tuple[str, Arrival]]:
        """Those of a relay's datagrams that may speak for a site, each after it. They came `held_s` ago."""
        sites, farms, taken = self._sites, self._farms, []
        stamp, over_tls = math.ceil((now_s - held_s) * STEPS_PER_S), relay + _OVER_TLS
        is_idle, unrouted_s = now_s > self._signalled_s + IDLE_AFTER_S, now_s - ROUTE_LIFE_S
        for arrival in arrivals:
            header, heard_s = arrival.header, now_s - arrival.age_s
            name, boot, counter = split_header(header)
            if not (site_id := sites.get(name) or sites.get(with_any_key(name))):
                continue
            farm = farms.get(site_id)
            if not ((farm and farm.boot == boot) or (farm := self._new_boot(site_id, boot, heard_s))):
                continue
            is_new = not farm.routes or farm.heard_s <= unrouted_s
            if counter > farm.newest:
                farm.newest = counter
                if heard_s > farm.heard_s:
                    farm.heard_s = heard_s
                if not farm.is_expected:
                    self._expect(site_id)
            elif counter <= farm.newest - REORDERING:
                continue
            taken.append((site_id, arrival))
            known = farm.routes.get(way := over_tls if arrival.is_over_tls else relay)
            if heard_s < unrouted_s or (known and known.header > header):
                continue
            farm.routes[way] = _Route(relay, header, stamp, heard_s)
            last, farm.is_rerouting = farm.signalled, False
            if (
                last
                and last.receipt != arrival.receipt
                and bool(known) * CROSSING_S <= now_s - last.at_s < PERIOD_S
            ):
                self._outbox[last.payload, True][relay].append((header, stamp))
            elif is_new or is_idle:
                self._outbox[b"", False][relay].append((header, stamp))
            else:
                self._unanswered[site_id] = None
        return taken

    def site_of(self, header: bytes) -> str | None:
        """The site whose name is in a datagram's header, if that is served."""
        name = split_header(header)[0]
        return self._sites.get(name) or self._sites.get(with_any_key(name))

    def can_signal(self, now_s: float, site_ids: Iterable[str]) -> list[bool]:
        """Whether a signal would get to each of these farms: at once, or when it has found another relay."""
        return [
            farm is not None
            and (farm.is_rerouting or bool(farm.routes))
            and farm.signals_from_s <= now_s < farm.heard_s + ROUTE_LIFE_S
            for farm in map(self._farms.get, site_ids)
        ]

    def send(self, now_s: float, site_ids: Iterable[str], payload: bytes) -> list[str]:
        """Send these farms a payload that is no signal. Returns those that have no route."""
        return self._send(now_s, site_ids, payload, is_signal=False)

    def signal(self, now_s: float, site_ids: Sequence[str], signal: Signal) -> None:
        """Send these farms a signal. Call `end_signals` after the last."""
        signalled = _Signalled(now_s, receipt_of(signal), encode(signal))
        site_ids = list(compress(site_ids, self.can_signal(now_s, site_ids)))
        for site_id in site_ids:
            self._farms[site_id].signalled = signalled
            self._unanswered.pop(site_id, None)
        self._send(now_s, site_ids, signalled.payload, is_signal=True)

    def end_signals(self, now_s: float) -> None:
        """Tell the farms that got none of these signals that they were heard, so that they don't retry."""
        self.send(now_s, self._unanswered, b"")
        self._unanswered, self._signalled_s = {}, now_s
        self._note_all_heard()  # Now their records are in the cache, and `look` need not fetch each.

    def look(self, now_s: float) -> None:
        """Find the silent farms. Call it once a second.

        An overdue farm is first answered again, which makes it repeat a report that was lost.
        """
        if self._overdue:
            self.silent.update(self._overdue)
            self._overdue = {}
        if now_s <= self._all_heard_s + OVERDUE_S:
            return
        since_s = now_s - OVERDUE_S
        for site_id, farm in self._farms.items():
            if farm.is_expected and farm.heard_s < since_s:
                self._overdue[site_id], farm.is_expected = None, False
        self._note_all_heard()
        self.send(now_s, self._overdue, b"")

    def lose(self, relay: str) -> None:
        """Forget the routes through a relay."""
        for farm in self._farms.values():
            farm.is_rerouting |= relay in farm.routes
            farm.routes = {way: route for way, route in farm.routes.items() if route.relay != relay}

    def outbox(self) -> list[tuple[str, Replies]]:
        """The replies to send since the last call, each with its relay."""
        if not self._outbox:
            return []
        outbox, self._outbox = self._outbox, defaultdict(_no_requests)
        return [
            (relay, Replies(self._feeder_id, self._fence, payload, is_signal, requests))
            for (payload, is_signal), by_relay in outbox.items()
            for relay, requests in by_relay.items()
        ]

    def _new_boot(self, site_id: str, boot: bytes, heard_s: float) -> _Farm | None:
        """Serve a boot that is not served yet, unless another may still be running."""
        farm = self._farms.get(site_id)
        if not farm or (not farm.has_session and heard_s > farm.heard_s + OTHER_BOOT_S):
            return self._serve(site_id, boot, heard_s)
        self._note_other_boot(farm, heard_s)
        return None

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

    def _note_all_heard(self) -> None:
        self._all_heard_s = min(
            [each.heard_s for each in self._farms.values() if each.is_expected] or [math.inf]
        )

    def _expect(self, site_id: str) -> None:
        farm = self._farms[site_id]
        farm.is_expected, self._all_heard_s = True, min(self._all_heard_s, farm.heard_s)
        self._overdue.pop(site_id, None)
        self.silent.discard(site_id)

    def _send(self, now_s: float, site_ids: Iterable[str], payload: bytes, *, is_signal: bool) -> list[str]:
        by_relay, unreached = self._outbox[payload, is_signal], []
        for site_id in site_ids:
            farm = self._farms.get(site_id)
            if not (farm and farm.routes and now_s < farm.heard_s + ROUTE_LIFE_S):
                unreached.append(site_id)
                continue
            if len(farm.routes) > 1:
                newest = max(farm.routes.values(), key=lambda route: route.header)  # which no replay can be
                since_s = newest.heard_s - SAME_TICK_S
                farm.routes = {way: route for way, route in farm.routes.items() if route.heard_s >= since_s}
            for route in farm.routes.values():
                by_relay[route.relay].append((route.header, route.stamp))
        return unreached
