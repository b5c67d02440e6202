"""A live sum in memory: the real machines, with every message encoded, on a network that misbehaves."""

import heapq
import itertools
import math
from collections import Counter, defaultdict
from collections.abc import Callable
from functools import partial

import numpy as np

from lowmere.core.protocol.codec import decode, encode
from lowmere.core.protocol.live_sum.epoch import SumPlan
from lowmere.core.protocol.live_sum.farm import FarmLiveSum
from lowmere.core.protocol.live_sum.messages import LiveFromFarm, LiveToFarm
from lowmere.core.protocol.live_sum.owner import OwnerLiveSum
from lowmere.core.protocol.live_sum.polled.messages import Poll, Report
from lowmere.core.protocol.relay.machine import LOCAL, RelayMachine
from lowmere.core.protocol.relay.messages import FromRelay, Held, ToRelay
from lowmere.core.secagg.live.values import NOT_COUNTED, TICK_S, TOP_LEVEL, Ranges, SumReading
from lowmere.core.secagg.mask_keys import mask_public_key, public_key, sign_card
from lowmere.core.secagg.masks import Keyring, Refusal

ENROLMENT = bytes(range(32))
START_S = 1.8e9
ONE_WAY_S = 0.05
LOW_KW, HIGH_KW = -27, 100  # so that a level is 1 kW


class Farm:
    """One farm. `tamper` may change or drop each of its replies."""

    def __init__(self, feeder: "Feeder", place: int) -> None:
        self.feeder, self.place, self.site_id = feeder, place, f"farm-{place:04}"
        self.secret = feeder.rng.bytes(32)
        self.card = sign_card(ENROLMENT, self.site_id, "f", mask_public_key(self.secret))
        self.keyring = Keyring(self.secret, self.card, public_key(ENROLMENT))
        self.tamper: Callable[[LiveFromFarm], LiveFromFarm | None] = lambda reply: reply
        self.relay = LOCAL  # through which it connects
        self.line = 0  # Each connection has its own number, and 0 is none.
        self.is_silent = False  # Its line is down, but the owner has not been told.
        self.free_s = {True: 0.0, False: 0.0}  # by direction, since a connection keeps its order
        self.sent_kw: dict[int, float] = {}  # by tick
        self.restart()

    def restart(self) -> None:
        self.machine = FarmLiveSum(self.card, self.keyring, 0.0, self._read)
        self.machine.entropy = self.feeder.rng.bytes
        self.machine.can_repeat = lambda uptime_s: self.feeder.repeats

    def _read(self, uptime_s: float) -> tuple[float, float] | None:
        kw = self.feeder.kw[self.place]
        return None if math.isnan(kw) else (kw, self.feeder.battery_kw[self.place])

    def hear(self, message: LiveToFarm) -> LiveFromFarm | None:
        try:
            reply = self.machine.received(self.feeder.uptime_s, message)
        except Refusal as refusal:
            self.feeder.refusals.append((self.site_id, str(refusal)))
            return None
        return reply and self._said(reply)

    def _said(self, reply: LiveFromFarm) -> LiveFromFarm | None:
        if isinstance(reply, Report):
            if reply.ciphers or reply.tick not in self.sent_kw:
                self.sent_kw[reply.tick] = self.feeder.kw[self.place]
            if reply.repeats:
                self.feeder.after(self.machine.repeat_due_s - self.feeder.uptime_s, self._repeat)
        return self.tamper(reply)

    def _repeat(self) -> None:
        if (report := self.machine.repeat(self.feeder.uptime_s + 1e-3)) and (said := self._said(report)):
            self.feeder.send(self, said)


class Feeder:
    """Farms whose draws are whole kW and new at each tick, so that a sum with no noise must be exact."""

    def __init__(self, count: int = 12, seed: int = 0, noise_kw: float = 0.0, repeats: bool = True) -> None:
        self.repeats = repeats  # whether farms send reports unasked
        self.rng, self.now_s, self.fence = np.random.default_rng(seed), START_S, 0
        self.set_back_s = 0.0  # The farms' uptime does not go back with the clock.
        self.farms = [Farm(self, place) for place in range(count)]
        self.by_id = {farm.site_id: farm for farm in self.farms}
        ranges = Ranges.of_draws(np.full(count, LOW_KW), np.full(count, HIGH_KW))
        self.plan = SumPlan(tuple(self.by_id), ranges, noise_kw)
        self.kw, self.battery_kw = np.zeros((2, count))
        self.next_kw: Callable[[], np.ndarray] = lambda: self.rng.integers(LOW_KW, HIGH_KW + 1, count) * 1.0
        self.delay_s: Callable[[Farm, LiveFromFarm], float] = lambda farm, reply: 0.0  # of a reply, extra
        # Of each copy that arrives of a message to or from this relay.
        self.link_delays_s: Callable[[str], list[float]] = lambda relay: [0.0]
        self.readings: list[SumReading] = []
        self.read_s: list[float] = []
        self.refusals: list[tuple[str, str]] = []
        self.log: list[tuple[str, LiveToFarm | LiveFromFarm]] | None = None
        self.polls, self.bytes, self.messages = 0, Counter[tuple[str, str]](), Counter[tuple[str, str]]()
        self._events: list[tuple[float, int, Callable[[], None]]] = []
        self._numbers = itertools.count(1)
        self.new_owner()
        for farm in self.farms:
            self.connect(farm)

    @property
    def uptime_s(self) -> float:
        return self.now_s + self.set_back_s

    def new_owner(self) -> None:
        """Replace the owner. Every connection is lost."""
        self.fence += 1
        self.owner = OwnerLiveSum("f", self.fence, self.now_s)
        self.owner.follow(self.now_s, self.plan)
        self.relays = defaultdict[str, RelayMachine](RelayMachine)
        for farm in self.farms:
            farm.line = 0

    def follow(self, plan: SumPlan) -> None:
        self.plan = plan
        self.owner.follow(self.now_s, plan)
        self._flush()

    def connect(self, farm: Farm) -> None:
        farm.line, farm.is_silent, farm.free_s = next(self._numbers), False, {True: 0.0, False: 0.0}
        self.owner.joined(self.now_s, farm.card, farm.machine.ready(), farm.relay)
        self._flush()

    def disconnect(self, farm: Farm) -> None:
        farm.line = 0
        self.owner.left(self.now_s, farm.site_id)
        self._flush()

    def reboot(self, farm: Farm, down_s: float) -> None:
        self.disconnect(farm)
        farm.restart()
        self.after(down_s, lambda: self.connect(farm))

    def after(self, wait_s: float, action: Callable[[], None]) -> None:
        heapq.heappush(self._events, (self.now_s + wait_s, next(self._numbers), action))

    def keepers(self) -> list[list[Farm]]:
        """Those of the epoch in use."""
        groups = self.owner.epochs[0].terms.groups
        return [[self.by_id[seat.card.site_id] for seat in group] for group in groups]

    def run(self, ticks: float) -> list[SumReading]:
        """Let so many ticks pass, and return their readings."""
        until_s, before = self.now_s + ticks * TICK_S, len(self.readings)
        while (next_s := min(self.owner.wake_s, self._events[0][0] if self._events else math.inf)) < until_s:
            self.now_s = max(self.now_s, next_s)
            if self._events and self._events[0][0] <= self.now_s:
                heapq.heappop(self._events)[2]()
            else:
                self.owner.advance(self.now_s)
                self._flush()
        self.now_s = until_s
        return self.readings[before:]

    def error_kw(self, reading: SumReading, without: Farm | None = None) -> float:
        """The reading's total, less what its counted farms really drew when they were polled."""
        counted = [
            each for each in self.farms if reading.age[each.place] != NOT_COUNTED and each is not without
        ]
        true_kw = sum(farm.sent_kw[reading.tick - int(reading.age[farm.place])] for farm in counted)
        return round((reading.total_kw - true_kw) * TOP_LEVEL) / TOP_LEVEL

    def send(self, farm: Farm, reply: LiveFromFarm) -> None:
        """Send a message from a farm to the owner."""
        data = self._noted(farm, reply, encode(reply))

        def arrive() -> None:
            if farm.relay and isinstance(reply, Held):
                self.relays[farm.relay].from_farm(farm.site_id, decode(data, LiveFromFarm))
                self._flush()
            else:
                self._read(self.owner.received(self.now_s, farm.site_id, decode(data, LiveFromFarm)))

        self._carry(farm, True, self.delay_s(farm, reply), arrive)

    def lose_relay(self, relay: str) -> None:
        self.owner.relay_lost(self.now_s, relay)
        self._flush()

    def _read(self, reading: SumReading | None) -> None:
        if reading:
            self.readings.append(reading)
            self.read_s.append(self.now_s)
        self._flush()

    def _cross_link(self, relay: str, message: ToRelay | FromRelay) -> None:
        if isinstance(message, ToRelay):
            self.relays[relay].from_owner(decode(encode(message), ToRelay))
            self._flush()
        else:
            self._read(self.owner.from_relay(self.now_s, relay, decode(encode(message), FromRelay)))

    def _flush(self) -> None:
        answers = [(name, each) for name, relay in self.relays.items() for each in relay.outbox()]
        for relay, message in self.owner.relay_outbox() + answers:
            for delay_s in self.link_delays_s(relay):
                self.after(delay_s, partial(self._cross_link, relay, message))
        for site_ids, message in self.owner.outbox():
            if isinstance(message, Poll):
                self.polls, self.kw = self.polls + 1, self.next_kw()
            heard = decode(data := encode(message), LiveToFarm)
            for farm in map(self.by_id.get, site_ids):
                self._noted(farm, message, data)
                self._carry(farm, False, 0.0, lambda farm=farm, heard=heard: self._deliver(farm, heard))

    def _deliver(self, farm: Farm, message: LiveToFarm) -> None:
        if reply := farm.hear(message):
            self.send(farm, reply)

    def _carry(self, farm: Farm, is_up: bool, extra_s: float, arrive: Callable[[], None]) -> None:
        if (line := farm.line) and not farm.is_silent:
            farm.free_s[is_up] = at_s = max(farm.free_s[is_up], self.now_s + ONE_WAY_S + extra_s)
            heapq.heappush(self._events, (at_s, next(self._numbers), lambda: farm.line == line and arrive()))

    def _noted(self, farm: Farm, message: LiveToFarm | LiveFromFarm, data: bytes) -> bytes:
        if farm.line:
            self.bytes[farm.site_id, type(message).__name__] += len(data)
            self.messages[farm.site_id, type(message).__name__] += 1
        if self.log is not None:
            self.log.append((farm.site_id, message))
        return data
