"""One seed's run of the live loop: five minutes around the start of a round, at the wall clock's pace.

The feeder has two meters, or none. Batteries take all that they are granted, and the draw is theirs and the
farms' loads. Every owner, and every boot of a farm, has an uptime of its own, so only a reply dates a signal.
"""

import asyncio
import contextvars
import random
from collections.abc import Callable
from contextlib import suppress

import numpy as np
from msgspec import msgpack
from msgspec.structs import replace

from lowmere.client.ticks import KNOCK_AFTER_S
from lowmere.core.control.planner import BatteryParams, Targets
from lowmere.core.control.step import Bounds, StepInputs
from lowmere.core.grid.samples import DeviceSample
from lowmere.core.protocol.codec import Malformed, encode
from lowmere.core.protocol.datagrams.messages import Arrival, Replies, Sealed
from lowmere.core.protocol.datagrams.retries import Path
from lowmere.core.protocol.datagrams.sealing import BOOT_BYTES
from lowmere.core.protocol.farm.local import ActiveLimits
from lowmere.core.protocol.farm.machine import Clocks
from lowmere.core.protocol.live_sum.keeping import entry_in
from lowmere.core.protocol.live_sum.messages import (
    EntryAnswer,
    EntryPiece,
    LiveFromFarm,
    LiveToFarm,
    Ready,
    TickReport,
)
from lowmere.core.protocol.messages import Pong, Signal, ToFarm, to_farm
from lowmere.core.protocol.signal_messages import WHOLE
from lowmere.core.secagg.field import P
from lowmere.core.secagg.live.shares import Entry
from lowmere.core.secagg.live.values import TICK_S
from lowmere.core.secagg.masks import Refusal
from lowmere.store import layout
from lowmere.store.credentials import MeterEnrolment
from tests.coordinator.attending import RELAY, farm_datagrams
from tests.schedules import workload
from tests.schedules.faults import BLOWS, CHANCES, Faults
from tests.schedules.history import (
    Ended,
    Enrolled,
    FarmHeard,
    FarmSaid,
    FaultsStopped,
    LoadRose,
    MeterRead,
    OwnerSaid,
    Sampled,
    Started,
)
from tests.schedules.loop import JumpingLoop
from tests.schedules.nodes import Connection, Farm, Ownership
from tests.schedules.schedule import KEYS, Clock, Schedule

FIRST_ROUND_S, STORMY_S, CALM_S = 120.0, 240.0, 60.0
# An owner that has used up its deals earns the next in five minutes, so a live sum may take that much longer.
LONGEST_CALM_S = CALM_S + 300.0
SPELL_SCALE_S = 30.0  # so that a spell lasts up to two minutes
SAMPLE_S = 3.0  # between a farm's samples, as on a real one
CAP_KW = 500.0  # which the batteries could pass by far
METERS = "main", "second"
LIVE_CHANCES = {"keeper is asked too much": 0.3}
LIVE_BLOWS = (
    "owner is paused",
    "meter falls silent",
    "signals are replayed",
    "signal is forged",
    "load rises",
)
LIES = ("lowest level", "false pads", "false answers")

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
        self.owner.is_upgraded = True
        self.owner.datagrams.on_traffic = self._overhear
        _ownership.reset(token)

    def _overhear(self, relay: str, traffic: list[Arrival] | Replies) -> None:
        for header, _ in traffic.requests if isinstance(traffic, Replies) and traffic.payload else ():
            site_id = self.owner.datagrams.routes.site_of(header)
            self._schedule.record(OwnerSaid(self.fence, site_id, to_farm(traffic.payload), None))

    def read_meter(self, meter_id: str, measured_s: float, kw: float) -> None:
        """A paused owner finds the reading in its socket when it wakes."""
        if (wait_s := self.paused_until_s - self._schedule.now_s) > 0:
            self._schedule.later(wait_s + 1e-6, self.read_meter, meter_id, measured_s, kw)
        elif self.alive:
            self.owner.read_meter(meter_id, measured_s, kw)


class LiveFarm(Farm):
    """Also has a battery, and does what `RoundClient` does with datagrams. They go over its connection."""

    _schedule: "LiveSchedule"

    def __init__(self, schedule: "LiveSchedule", site_id: str) -> None:
        self.load_kw, self.battery_kw = schedule.rng.uniform(0.5, 0.7) * workload.PEAK_KW, 0.0
        self._stored_kwh, self._sampled_s = 20.0, 0.0
        self._is_retimed = asyncio.Event()
        self._lie = schedule.rng.choice(LIES) if site_id in schedule.hostile else None
        super().__init__(schedule, site_id)

    @property
    def is_steered(self) -> bool:
        return bool(self._machine.battery.fresh_signal(self._clock.uptime_s()))

    def hear(self, connection: Connection, message: ToFarm) -> None:
        if isinstance(message, Sealed):
            reply = connection is self._connection and self._datagrams.received(
                self._clock.uptime_s(), message.data
            )
            for each in reply.messages if reply else ():
                self.hear(connection, each)
            self._send_datagrams()
            self._is_retimed.set()
        elif not isinstance(message, Signal | Pong | LiveToFarm):
            super().hear(connection, message)
        elif connection is not self._connection:
            return
        elif isinstance(message, LiveToFarm):
            if reply := self._answer(message):
                self._send(connection, reply)
            self._is_retimed.set()
            if isinstance(reply, EntryAnswer) and self._faults.strikes("keeper is asked too much"):
                self._pry(message)
        else:
            self._schedule.record(FarmHeard(self.site_id, message))
            held = self._machine.battery.signal.held
            self._take(message)
            if self._machine.battery.signal.held != held:
                self._machine.note_pause()
                if save := self._machine.trust.unsaved:
                    self._save(save)
                self.sample()

    def dispatch(self) -> None:
        """Its battery is stepped by `sample` instead."""

    def slip_in(self, signal: Signal) -> None:
        """As if from its owner."""
        if self._connection:
            self.hear(self._connection, signal)

    def sample(self) -> None:
        """Take a control step. The battery follows at once."""
        schedule, battery, moment = self._schedule, self._machine.battery, self._moment()
        self._stored_kwh += self.battery_kw * (schedule.now_s - self._sampled_s) / 3600
        self._sampled_s, load_kw = schedule.now_s, self.load_kw + schedule.rng.uniform(-0.1, 0.1)
        sample = DeviceSample(load_kw + self.battery_kw, 0.0, self.battery_kw, self._stored_kwh)
        self.battery_kw = battery.turn(moment, sample).setpoint_kw
        schedule.record(
            Sampled(self.site_id, battery.fresh_signal(moment.uptime_s), load_kw, self.battery_kw)
        )

    async def keep_repeating(self) -> None:
        """Send each report, knock and retry when it is due."""
        while True:
            due_s = min(self._machine.live.report_due_s, self._knock_s, self._datagrams.retries.due_s)
            self._is_retimed.clear()
            with suppress(TimeoutError):
                async with asyncio.timeout(due_s - self._clock.uptime_s() + 1e-6):
                    await self._is_retimed.wait()
            if report := self._machine.live.due_report(uptime_s := self._clock.uptime_s()):
                self._faults.struck["reports sent unasked"] += 1
                self._schedule.record(FarmSaid(self.site_id, report))
                self._send(self._connection, report)
            elif uptime_s >= self._knock_s:
                self._datagrams.report(uptime_s, b"", is_kept=False)
                self._knock_s = uptime_s + TICK_S
            self._datagrams.retry(uptime_s)
            self._send_datagrams()

    def _send(self, connection: Connection, message: LiveFromFarm) -> None:
        uptime_s = self._clock.uptime_s()
        if isinstance(message, TickReport):
            self._datagrams.report(uptime_s, encode(message), is_kept=bool(message.shares))
            self._knock_s = uptime_s + KNOCK_AFTER_S
        elif isinstance(message, EntryAnswer):
            self._datagrams.answer(uptime_s, Path(RELAY, is_tls=True), encode(message))
        else:
            connection.send(message)
        self._send_datagrams()

    def _send_datagrams(self) -> None:
        for path, data in self._datagrams.outbox():
            if path.is_tls and self._connection:
                self._connection.send(Sealed(data))

    def _answer(self, message: LiveToFarm) -> LiveFromFarm | None:
        self._schedule.record(FarmHeard(self.site_id, message))
        with suppress(Refusal):
            reply = self._machine.live.received(self._clock.uptime_s(), message)
            if isinstance(reply, EntryAnswer) and self._lie == "false answers":
                reply = replace(reply, totals=((reply.totals[0] + 10**5) % P,))
            if reply:
                self._schedule.record(FarmSaid(self.site_id, reply))
            return reply
        return None

    def _pry(self, asked: EntryPiece) -> None:
        """Ask for the same tick without one farm, and for the next with seven."""
        whole = entry_in([asked])
        numbers, ages, ciphers = whole.reports()
        for tick, count in (whole.tick, len(numbers) - 1), (whole.tick + 1, 7):
            entry = Entry.of(tick, numbers[:count], ages[:count].astype(np.uint8), ciphers[:count])
            self._answer(EntryPiece(asked.epoch, tick, 0, 1, msgpack.encode(entry)))

    def _take(self, message: Signal | Pong) -> None:
        receiver, uptime_s = self._machine.battery.signal, self._clock.uptime_s()
        if isinstance(message, Pong):
            receiver.synchronised(message)
            return
        with suppress(Malformed):
            receiver.heard(uptime_s, message)

    def _boot_name(self) -> bytes:
        return self._datagrams.boot

    def _boot(self) -> None:
        self._clock = NodeClock(self._schedule.clock, self._schedule.rng)
        self.battery_kw, self._knock_s = 0.0, self._clock.uptime_s()
        boot = self._schedule.rng.randbytes(BOOT_BYTES)
        self._datagrams = farm_datagrams(workload.REPLICAS[0].cluster_key, self.site_id, boot)
        self._is_retimed.set()
        super()._boot()
        self._schedule.record(Started(self.site_id, self._clock.uptime_s()))
        live, self._machine.battery._step_inputs = self._machine.live, self._hungry
        live.entropy = self._schedule.rng.randbytes
        live.level_hook = (lambda level: 0) if self._lie == "lowest level" else None
        live.pads_hook = (lambda pads: pads + 2**12) if self._lie == "false pads" else None
        self.sample()

    def _hungry(self, interval: int, active: ActiveLimits) -> StepInputs:
        """Its award is its whole connection, and it has no fallback allowance."""
        site = workload.SITES[self.site_id]
        bounds = Bounds(-np.inf, workload.IMPORT_KW if active.current_limit else -np.inf)
        return StepInputs(Targets(from_grid_kwh=float(site.battery.kwh)), bounds, BatteryParams.of(site))

    def _ready(self) -> Ready:
        return self._machine.live.ready()

    async def _be_attended(self, ownership: LiveOwnership, connection: Connection) -> None:
        self._datagrams.connected(self._clock.uptime_s(), RELAY)
        self._send_datagrams()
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
        self._loop, self._calm_s = PausingLoop(), STORMY_S
        self._silent_until_s = dict.fromkeys(METERS, 0.0)
        self.feeder = replace(workload.FEEDER, cap_kw=CAP_KW, metered=seed % 3 == 0)
        self.hostile = (self.rng.choice(list(workload.SITES)),) if seed % 2 else ()
        self._rosters: list[frozenset[str]] = []
        round_s = self.settings.round_s
        self.clock = Clock(self._loop, self.settings, round_s, begun_s=round_s - FIRST_ROUND_S)
        self.faults = Faults(self.rng, SPELL_SCALE_S, (*BLOWS, *LIVE_BLOWS), CHANCES | LIVE_CHANCES)

    async def _play(self) -> None:
        self.etcd.put(layout.SETTINGS, encode(self.settings))
        if self.feeder.metered:
            self.etcd.put(KEYS.meters, encode({each: MeterEnrolment(key=each.encode()) for each in METERS}))
            self.spawn(self._keep_metering())
        self._enrol()
        self._take_over()
        self._farms = [LiveFarm(self, site_id) for site_id in workload.SITES]
        for at_s, kind in self.faults.blows(STORMY_S):
            self.later(at_s, self._strike, kind)
        for farm in self._farms:
            self.spawn(self._keep_sampling(farm))
            self.spawn(farm.keep_repeating())
        await asyncio.sleep(STORMY_S)
        self.faults.stopped = True
        self.record(FaultsStopped(2))
        for farm in self._farms:  # An outcome that was lost is sent again only to a new connection.
            farm.disconnect()
        await asyncio.sleep(CALM_S)
        while self.now_s < STORMY_S + LONGEST_CALM_S * (not self.feeder.metered) and not self._is_steered():
            await asyncio.sleep(5)
        self.faults.struck["live sum waited for a deal"] += self.now_s > STORMY_S + CALM_S + 1
        self.record(Ended({}))

    def _is_steered(self) -> bool:
        return all(farm.is_steered for farm in self._members() if farm.site_id not in self.hostile)

    def _members(self) -> list[LiveFarm]:
        """The farms that have been on every roster. Nothing says when the others are on the feeder."""
        return [farm for farm in self._farms if all(farm.site_id in each for each in self._rosters)]

    async def _keep_metering(self) -> None:
        while True:
            await asyncio.sleep(self.rng.uniform(1, 5))
            kw = sum(farm.load_kw + farm.battery_kw for farm in self._farms)
            for meter_id in (each for each in METERS if self.now_s >= self._silent_until_s[each]):
                self.record(MeterRead(meter_id))
                read_kw = kw * self.rng.uniform(0.998, 1.002)
                for ownership in self._ownerships:  # An old owner too, which is the worst case.
                    ownership.read_meter(meter_id, self.clock.now_s(), read_kw)

    async def _keep_sampling(self, farm: LiveFarm) -> None:
        await asyncio.sleep(self.rng.uniform(0, SAMPLE_S))
        while True:
            farm.sample()
            await asyncio.sleep(SAMPLE_S)

    def _enrol(self) -> None:
        sites = workload.roster(self.rng).sites
        self.etcd.put(KEYS.roster, encode(replace(self.feeder, sites=sites)))
        self._rosters.append(frozenset(site.site_id for site in sites))
        self.record(Enrolled(self._rosters[-1]))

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
                self._silent_until_s |= dict.fromkeys(
                    self.rng.sample(METERS, self.rng.randint(1, 2)), until_s
                )
            case "load rises":
                self.record(LoadRose())
                for farm in self._farms:
                    farm.load_kw = self.rng.uniform(farm.load_kw, workload.PEAK_KW)
            case "signals are replayed" if signals:
                for farm in self._farms:
                    for signal in self.rng.choice(signals), self.rng.choice(signals[-60:]):
                        self.later(self.spell_s(), farm.slip_in, signal)
            case "signal is forged" if signals:
                forged = replace(signals[-1], issued=signals[-1].issued + 1, increment=WHOLE - 1)
                self.rng.choice(self._farms).slip_in(forged)
