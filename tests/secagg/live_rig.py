"""A live sum in memory: the real machines, with every message encoded, on a network that misbehaves."""

import heapq
import itertools
import math
from collections import Counter, defaultdict
from collections.abc import Callable
from functools import partial

import numpy as np

from lowmere.core.protocol.codec import decode, encode
from lowmere.core.protocol.live_sum.epoch import Epoch
from lowmere.core.protocol.live_sum.farm import FarmLiveSum
from lowmere.core.protocol.live_sum.messages import (
    LiveFromFarm,
    LiveToFarm,
    TickFromFarm,
    TickReport,
    TickToFarm,
)
from lowmere.core.protocol.live_sum.owner import OwnerLiveSum, OwnerStart
from lowmere.core.protocol.live_sum.plan import SumPlan
from lowmere.core.protocol.live_sum.record import SumRecord
from lowmere.core.protocol.relay.machine import RelayMachine
from lowmere.core.protocol.relay.messages import FromRelay, ToRelay
from lowmere.core.protocol.relay.ticks import AskedTick
from lowmere.core.secagg.live.values import NOT_COUNTED, TICK_S, TOP_LEVEL, Ranges, SumReading
from lowmere.core.secagg.mask_keys import mask_public_key, public_key, sign_card
from lowmere.core.secagg.masks import Keyring, Refusal

ENROLMENT = bytes(range(32))
START_S = 1.8e9
ONE_WAY_S = 0.05
STORE_S = 0.02
LOW_KW, HIGH_KW = -27, 100  # so that a level is 1 kW
RELAYS = "a", "b", "c"


class Farm:
    """One farm. `tamper` may change or drop each of its replies."""

    def __init__(self, feeder: "Feeder", place: int) -> None:
        self.feeder, self.place, self.site_id = feeder, place, f"farm-{place:04}"
        self.secret = feeder.rng.bytes(32)
        self.card = sign_card(ENROLMENT, self.site_id, "f", mask_public_key(self.secret))
        self.keyring = Keyring(self.secret, self.card, public_key(ENROLMENT))
        self.tamper: Callable[[LiveFromFarm], LiveFromFarm | None] = lambda reply: reply
        self.relay = RELAYS[0]  # through which it connects
        self.line = 0  # Each session has its own number, and 0 is none.
        self.is_silent = False  # Its line is down, but the owner has not been told.
        self.free_s = {True: 0.0, False: 0.0}  # by direction, since a connection keeps its order
        self.sent_kw: dict[int, float] = {}  # by tick
        # By tick, and by epoch and stock: a farm that gets a stock in mid-tick samples again for that.
        self.shared_kw: dict[int, dict[tuple[int, int], float]] = {}
        self.restart()

    def restart(self) -> None:
        self.machine = FarmLiveSum(self.card, self.keyring, 0.0, self._read)
        self.machine.entropy = self.feeder.rng.bytes
        self._timer_s = math.inf

    def _read(self, uptime_s: float) -> tuple[float, float] | None:
        kw = self.feeder.kw[self.place]
        return None if math.isnan(kw) else (kw, self.feeder.battery_kw[self.place])

    def hear(self, message: LiveToFarm) -> LiveFromFarm | None:
        try:
            return self._said(self.machine.received(self.feeder.now_s, message))
        except Refusal as refusal:
            self.feeder.refusals.append((self.site_id, str(refusal)))
            return None

    def _said(self, reply: LiveFromFarm | None) -> LiveFromFarm | None:
        if isinstance(reply, TickReport) and reply is not self.feeder.last_said.get(self.site_id):
            self.feeder.last_said[self.site_id] = reply
            if reply.shares or reply.tick not in self.sent_kw:
                self.sent_kw[reply.tick] = self.feeder.kw[self.place]
            for share in reply.shares:
                by_stock = self.shared_kw.setdefault(reply.tick, {})
                by_stock.setdefault((share.epoch, share.number), self.feeder.kw[self.place])
        if (due_s := self.machine.report_due_s) != self._timer_s and due_s < math.inf:
            self._timer_s = due_s
            self.feeder.after(due_s - self.feeder.now_s, self._report)
        return reply and self.tamper(reply)

    def _report(self) -> None:
        if said := self._said(self.machine.due_report(self.feeder.now_s + 1e-6)):
            self.feeder.send(self, said)


class Feeder:
    """Farms whose draws are whole kW and new at each tick, so that a sum with no noise must be exact."""

    def __init__(self, count: int = 12, seed: int = 0, noise_kw: float = 0.0) -> None:
        self.rng, self.now_s, self.fence = np.random.default_rng(seed), START_S, 0
        self.farms = [Farm(self, place) for place in range(count)]
        self.by_id = {farm.site_id: farm for farm in self.farms}
        ranges = Ranges.of_draws(np.full(count, LOW_KW), np.full(count, HIGH_KW))
        self.plan = SumPlan(tuple(self.by_id), ranges, noise_kw)
        self.kw, self.battery_kw = np.zeros((2, count))
        self.next_kw: Callable[[], np.ndarray] = lambda: self.rng.integers(LOW_KW, HIGH_KW + 1, count) * 1.0
        self.delay_s: Callable[[Farm, LiveFromFarm], float] = lambda farm, reply: 0.0  # of a reply, extra
        # Of each copy that arrives of a message to or from this relay.
        self.link_delays_s: Callable[[str], list[float]] = lambda relay: [0.0]
        # If set, a tick's messages need no session and keep no order. It gives the delay of each copy.
        self.datagram_delays_s: Callable[[Farm, LiveToFarm | LiveFromFarm], list[float]] | None = None
        self.record, self.cluster, self.has_lease = SumRecord(), b"replicas", True
        self.asked = defaultdict[str, AskedTick](AskedTick)  # by relay
        self.last_said: dict[str, LiveFromFarm] = {}
        self.last_relayed: dict[str, tuple[TickReport, float]] = {}  # as relays replay them to a new owner
        self.readings: list[SumReading] = []
        self._read_stocks: dict[int, set[tuple[int, int]]] = {}  # that each reading counts, by its id
        self.read_s: list[float] = []
        self.refusals: list[tuple[str, str]] = []
        self.log: list[tuple[str, LiveToFarm | LiveFromFarm]] | None = None
        self.ticks, self.bytes, self.messages = 0, Counter[tuple[str, str]](), Counter[tuple[str, str]]()
        self._events: list[tuple[float, int, Callable[[], None]]] = []
        self._numbers, self._is_storing, self._tick = itertools.count(1), False, 0
        self.new_owner()
        for farm in self.farms:
            self.connect(farm)

    @property
    def epochs(self) -> list[Epoch]:
        return self.owner.deals.epochs

    @property
    def deals(self) -> int:
        """How many the present owner has made."""
        return self.owner.deals.count

    @property
    def tick(self) -> int:
        """The owner's."""
        return self.owner._clock.tick

    def lose_owner(self) -> None:
        """Every session ends. Farms go on reporting to their relays."""
        self.fence += 1
        self.owner = OwnerLiveSum(OwnerStart("f", 0, 0), self.now_s)
        self.owner.outbox = list  # It stands for no owner, so it says nothing.

    def new_owner(self, clock_ahead_s: float = 0.0, replays: bool = True, relays=RELAYS, majority=2) -> None:
        """Replace the owner, with one that has links to these relays. No farm has a session with it yet."""
        self.fence += 1
        start = OwnerStart(
            "f", self.fence, int((self.now_s + clock_ahead_s) // TICK_S), majority, self.cluster, self.record
        )
        self.owner = OwnerLiveSum(start, self.now_s)
        self.owner.may_ask = lambda: self.has_lease
        self.owner.follow(self.now_s, self.plan)
        self.relays: dict[str, RelayMachine] = {}
        self._is_storing = False
        for relay in relays:
            self.owner.relay_linked(self.now_s, relay)
        for farm in self.farms:
            farm.line = 0
        for site_id, (report, at_s) in self.last_relayed.items() if replays else ():
            if self.by_id[site_id].relay in relays:
                self.owner.received(self.now_s, site_id, report, self.now_s - at_s)
        self._flush()

    def follow(self, plan: SumPlan) -> None:
        self.plan = plan
        self.owner.follow(self.now_s, plan)
        self._flush()

    def connect(self, farm: Farm) -> None:
        farm.line, farm.is_silent, farm.free_s = next(self._numbers), False, {True: 0.0, False: 0.0}
        ready = farm.machine.ready()
        self.owner.joined(self.now_s, farm.card, ready, farm.relay)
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
        return [[self.by_id[seat.card.site_id] for seat in group] for group in self.epochs[0].terms.groups]

    def others(self) -> list[Farm]:
        """The farms that are not keepers."""
        return [farm for farm in self.farms if farm.site_id not in self.epochs[0].keepers.seats]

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
        """The reading's total, less what its counted farms really drew when they reported."""
        counted = [
            each for each in self.farms if reading.age[each.place] != NOT_COUNTED and each is not without
        ]
        stocks, true_kw = self._read_stocks.get(id(reading), ()), 0.0
        for farm in counted:
            tick = reading.tick - int(reading.age[farm.place])
            shared_kw = (kw for stock, kw in farm.shared_kw.get(tick, {}).items() if stock in stocks)
            true_kw += next(shared_kw, farm.sent_kw[tick])
        return round((reading.total_kw - true_kw) * TOP_LEVEL) / TOP_LEVEL

    def send(self, farm: Farm, reply: LiveFromFarm) -> None:
        """Send a message from a farm to the owner."""
        data = self._noted(farm, reply, encode(reply))

        def arrive() -> None:
            message = decode(data, LiveFromFarm)
            last = self.last_relayed.get(farm.site_id)
            if (
                isinstance(message, TickReport)
                and message.shares
                and not (last and last[0].tick >= message.tick)
            ):
                self.last_relayed[farm.site_id] = message, self.now_s
            self._read(self.owner.received(self.now_s, farm.site_id, message))

        self._carry(farm, reply, self.delay_s(farm, reply), arrive)

    def lose_relay(self, relay: str) -> None:
        self.owner.relay_lost(self.now_s, relay)
        self._flush()

    def _relay(self, name: str) -> RelayMachine:
        return self.relays.setdefault(name, RelayMachine(self.asked[name]))

    def _read(self, reading: SumReading | None) -> None:
        if reading:
            self.readings.append(reading)
            epoch = self.owner.deals.epochs[0]
            numbers = epoch._asked.entry.reports()[0].tolist()
            self._read_stocks[id(reading)] = {(epoch.terms.epoch, number) for number in numbers}
            self.read_s.append(self.now_s)
        self._flush()

    def _cross_link(self, fence: int, relay: str, message: ToRelay | FromRelay) -> None:
        if fence != self.fence:
            return
        if isinstance(message, ToRelay):
            self._relay(relay).from_owner(decode(encode(message), ToRelay))
            self._flush()
        else:
            self._read(self.owner.from_relay(self.now_s, relay, decode(encode(message), FromRelay)))

    def _store(self, fence: int, record: SumRecord) -> None:
        if fence == self.fence:
            self.record, self._is_storing = decode(encode(record), SumRecord), False
            self.owner.stored(self.now_s, record)
            self._flush()

    def _flush(self) -> None:
        if self.tick != self._tick and self.epochs:
            self.ticks, self.kw = self.ticks + 1, self.next_kw()
        self._tick = self.tick
        if self.owner.has_unstored and not self._is_storing:
            self._is_storing = True
            self.after(STORE_S, partial(self._store, self.fence, self.owner.record()))
        answers = [(name, each) for name, relay in self.relays.items() for each in relay.outbox()]
        for relay, message in self.owner.relay_outbox() + answers:
            for delay_s in self.link_delays_s(relay):
                self.after(delay_s, partial(self._cross_link, self.fence, relay, message))
        for site_ids, message in self.owner.outbox():
            heard = decode(data := encode(message), LiveToFarm)
            for farm in map(self.by_id.get, site_ids):
                self._noted(farm, message, data)
                self._carry(farm, message, 0.0, partial(self._deliver, farm, heard))

    def _deliver(self, farm: Farm, message: LiveToFarm) -> None:
        if reply := farm.hear(message):
            self.send(farm, reply)

    def _carry(self, farm: Farm, message, extra_s: float, arrive: Callable[[], None]) -> None:
        if farm.is_silent:
            return
        if self.datagram_delays_s and isinstance(message, TickFromFarm | TickToFarm):
            machine = farm.machine  # What was for an earlier boot does not open.
            for delay_s in self.datagram_delays_s(farm, message):
                self.after(ONE_WAY_S + extra_s + delay_s, lambda: farm.machine is machine and arrive())
        elif line := farm.line:
            is_up = isinstance(message, LiveFromFarm)
            farm.free_s[is_up] = at_s = max(farm.free_s[is_up], self.now_s + ONE_WAY_S + extra_s)
            heapq.heappush(self._events, (at_s, next(self._numbers), lambda: farm.line == line and arrive()))

    def _noted(self, farm: Farm, message: LiveToFarm | LiveFromFarm, data: bytes) -> bytes:
        if farm.line:
            self.bytes[farm.site_id, type(message).__name__] += len(data)
            self.messages[farm.site_id, type(message).__name__] += 1
        if self.log is not None:
            self.log.append((farm.site_id, message))
        return data
