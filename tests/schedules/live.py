"""One seed's run of a metered feeder: five minutes around the start of a round, at the wall clock's pace.

Every owner, and every boot of a farm, has an uptime of its own, so a signal can be dated only by a pong.
"""

import asyncio
import contextvars
import math
import random
from collections.abc import Callable

from msgspec.structs import replace

from lowmere.core.protocol.codec import Malformed, encode
from lowmere.core.protocol.farm.machine import Clocks
from lowmere.core.protocol.messages import Ping, Pong, Signal, ToFarm
from lowmere.store import layout
from tests.schedules import workload
from tests.schedules.faults import BLOWS, Faults
from tests.schedules.history import Ended, Enrolled, FarmHeard, FaultsStopped, Sampled, Started
from tests.schedules.loop import JumpingLoop
from tests.schedules.nodes import Connection, Farm, Ownership
from tests.schedules.schedule import KEYS, Clock, Schedule

FIRST_ROUND_S, STORMY_S, CALM_S = 120.0, 240.0, 60.0
SPELL_SCALE_S = 30.0  # so that a spell lasts up to two minutes
SAMPLE_S = 3.0  # between a farm's samples, as on a real one
LIVE_BLOWS = ("owner is paused", "meter falls silent", "signals are replayed", "signal is forged")

_ownership: contextvars.ContextVar["LiveOwnership"] = contextvars.ContextVar("ownership")


class PausingLoop(JumpingLoop):
    """Runs no task of an owner that is paused, as SIGSTOP would."""

    def call_soon(self, callback: Callable, *arguments: object, context=None) -> asyncio.Handle:
        ownership = context.get(_ownership) if context else None
        if ownership and self.time() < ownership.paused_until_s:
            return self.call_at(ownership.paused_until_s, callback, *arguments, context=context)
        return super().call_soon(callback, *arguments, context=context)


class NodeClock:
    """The feeder's clock, with an uptime that began at some other time."""

    def __init__(self, clock: Clock, rng: random.Random) -> None:
        self.now_s, self.sleep_until = clock.now_s, clock.sleep_until
        self._clock, self._ahead_s = clock, 10 ** rng.uniform(0, 6)

    def uptime_s(self) -> float:
        return self._clock.uptime_s() + self._ahead_s


class LiveOwnership(Ownership):
    def __init__(self, schedule: "LiveSchedule", fence: int) -> None:
        self.paused_until_s, clock = 0.0, NodeClock(schedule.clock, schedule.rng)
        schedule.record(Started(fence, clock.uptime_s()))
        token = _ownership.set(self)
        super().__init__(schedule, fence, clock)
        _ownership.reset(token)

    def read_meter(self, measured_s: float, kw: float) -> None:
        """A paused owner finds the reading in its socket when it wakes."""
        if (wait_s := self.paused_until_s - self._schedule.now_s) > 0:
            self._schedule.later(wait_s + 1e-6, self.read_meter, measured_s, kw)
        elif self.alive:
            for meter_id in "main", "second":
                self.owner.read_meter(meter_id, measured_s, kw)


class LiveFarm(Farm):
    """Also does what `RoundClient` does with a signal and a pong."""

    def hear(self, connection: Connection, message: ToFarm) -> None:
        if not isinstance(message, Signal | Pong):
            super().hear(connection, message)
        elif connection is self._connection:
            self._schedule.record(FarmHeard(self.site_id, message))
            self._take(connection, message)
        self.sample()

    def slip_in(self, signal: Signal) -> None:
        """As if from its owner."""
        if self._connection:
            self.hear(self._connection, signal)

    def sample(self) -> None:
        level = self._machine.battery.signal_level(self._moment())
        self._schedule.record(Sampled(self.site_id, None if math.isnan(level) else level))

    def _take(self, connection: Connection, message: Signal | Pong) -> None:
        receiver, uptime_s = self._machine.battery.signal, self._clock.uptime_s()
        if isinstance(message, Pong):
            receiver.synchronised(message)
            return
        try:
            receiver.heard(uptime_s, message)
        except Malformed:
            return
        if receiver.needs_sync(uptime_s):
            connection.send(Ping(uptime_s=uptime_s))

    def _boot(self) -> None:
        self._clock = NodeClock(self._schedule.clock, self._schedule.rng)
        super()._boot()

    async def _be_attended(self, ownership: LiveOwnership, connection: Connection) -> None:
        _ownership.set(ownership)
        await asyncio.sleep(0)  # until the owner runs
        await super()._be_attended(ownership, connection)

    def _moment(self) -> Clocks:
        return Clocks(self._clock.now_s(), self._clock.uptime_s())


class LiveSchedule(Schedule):
    ownership_type = LiveOwnership

    def __init__(self, seed: int) -> None:
        super().__init__(seed)
        self._loop.close()
        self._loop, self._calm_s, self._silent_until_s = PausingLoop(), STORMY_S, 0.0
        round_s = self.settings.round_s
        self.clock = Clock(self._loop, self.settings, round_s, begun_s=round_s - FIRST_ROUND_S)
        self.faults = Faults(self.rng, SPELL_SCALE_S, (*BLOWS, *LIVE_BLOWS))

    async def _play(self) -> None:
        self.etcd.put(layout.SETTINGS, encode(self.settings))
        self._enrol()
        self._take_over()
        self._farms = [LiveFarm(self, site_id) for site_id in workload.SITES]
        for at_s, kind in self.faults.blows(STORMY_S):
            self.later(at_s, self._strike, kind)
        self.spawn(self._keep_metering())
        self.spawn(self._keep_sampling())
        await asyncio.sleep(STORMY_S)
        self.faults.stopped = True
        self.record(FaultsStopped(2))
        for farm in self._farms:  # An outcome that was lost is sent again only to a new connection.
            farm.disconnect()
        await asyncio.sleep(CALM_S)
        self.record(Ended({}))

    async def _keep_metering(self) -> None:
        """The draw hovers at the cap, and ends over it, where a signal is certainly needed."""
        while True:
            await asyncio.sleep(self.rng.uniform(1, 5))
            kw = workload.CAP_KW * self.rng.uniform(1.0 if self.faults.stopped else 0.92, 1.04)
            if self.now_s >= self._silent_until_s:
                for ownership in self._ownerships:  # An old owner too, which is the worst case.
                    ownership.read_meter(self.clock.now_s(), kw)

    async def _keep_sampling(self) -> None:
        while True:
            await asyncio.sleep(SAMPLE_S)
            for farm in self._farms:
                farm.sample()

    def _enrol(self) -> None:
        feeder = replace(workload.roster(self.rng), metered=True)
        self.etcd.put(KEYS.roster, encode(feeder))
        self.record(Enrolled(frozenset(site.site_id for site in feeder.sites)))

    def _strike(self, kind: str) -> None:
        super()._strike(kind)
        until_s, ownership = min(self.now_s + self.rng.uniform(0, 60), STORMY_S), self._ownerships[-1]
        heard = (each.message for _, each in self.history if isinstance(each, FarmHeard))
        signals = [each for each in heard if isinstance(each, Signal)]
        match kind:
            case "owner is paused":
                ownership.paused_until_s = ownership.cut_off_until_s = max(ownership.paused_until_s, until_s)
                ownership.cut_off_until_s += self.spell_s()  # It wakes before it can learn of its successor.
                self.replace_soon(ownership)
                for leaver in self.rng.sample(self._farms, self.rng.randint(0, len(self._farms))):
                    self.later(self.spell_s(), leaver.disconnect)
            case "meter falls silent":
                self._silent_until_s = until_s
            case "signals are replayed" if signals:
                for farm in self._farms:
                    for signal in self.rng.choice(signals), self.rng.choice(signals[-60:]):
                        self.later(self.spell_s(), farm.slip_in, signal)
            case "signal is forged" if signals:
                forged = replace(signals[-1], issued_s=signals[-1].issued_s + 1, level=0.999)
                self.rng.choice(self._farms).slip_in(forged)
