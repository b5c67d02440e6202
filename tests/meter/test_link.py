"""A real link and a worker's real side of it, over TLS, with clocks that the test sets."""

import asyncio
import contextlib
from types import SimpleNamespace

import pytest

from lowmere.client.meter_session import MeterSession
from lowmere.core.protocol.meter_messages import Compare, Excess, FeederReading, MeterPing, from_meter
from lowmere.lab.cluster.ports import LOOPBACK, claim_ports
from lowmere.meter.config import read_meter_config
from lowmere.provision.folders import Server, write_meter
from lowmere.provision.keys import CoopKeys
from lowmere.replica.link import gateway
from lowmere.replica.worker import meters as server_module
from lowmere.replica.worker.meters import MeterServer
from lowmere.runtime.pki.authority import write_certificate
from lowmere.runtime.pki.tls import TlsFiles
from lowmere.store.credentials import MeterEnrolment, Meters
from tests.meter.stalling import StallingProxy


class SetClock:
    def __init__(self, now_s, uptime_s):
        self.wall_s, self.up_s = now_s, uptime_s

    def now_s(self):
        return self.wall_s

    def uptime_s(self):
        return self.up_s

    def advance(self, seconds):
        self.wall_s, self.up_s = self.wall_s + seconds, self.up_s + seconds


class Rig:
    """The meter's wall clock is an hour fast, and its uptime has nothing to do with the worker's."""

    def __init__(self):
        self.worker_clock, self.meter_clock = SetClock(1_000_000, 50), SetClock(1_003_600, 7_777)
        self.read, self.enrolments = [], {"main": MeterEnrolment()}
        self.loaded, self.guard = asyncio.Event(), contextlib.nullcontext()
        self.loaded.set()
        self.machine, self.excesses = object(), []
        self.gaps_s, self.means = [], []
        self.live_loop = SimpleNamespace(
            ask_for_mean=lambda *_: self.gaps_s and self.gaps_s.pop(),
            read_mean=lambda _, *answer: self.means.append(answer),
        )
        self.live_sum = SimpleNamespace(
            wants_readings=True, read_excess=lambda each, _: not self.excesses.append(each)
        )

    def follow_meters(self, meters):
        self.joined = list(meters.joined)

    def read_meter(self, meter_id, measured_s, kw):
        self.read.append((meter_id, self.worker_clock.now_s() - measured_s, kw))

    async def read_meters(self, client, feeder_id):
        return Meters(feeder_id, dict(self.enrolments))

    def notice(self, number):
        self.server.follow(SimpleNamespace(notice=number, owners={}, live=frozenset()))
        self.server.notice(None)

    def advance(self, seconds):
        self.worker_clock.advance(seconds)
        self.meter_clock.advance(seconds)

    async def deliver(self, kw, age_s=0.0, within_s=30):
        return await self.link.deliver(self.meter_clock.now_s() - age_s, kw, within_s)


@pytest.fixture
async def rig(tmp_path, monkeypatch):
    rig, keys = Rig(), CoopKeys.create()
    monkeypatch.setattr(server_module, "read_meters", rig.read_meters)
    keys.replicas.issue("a", tmp_path / "a", [LOOPBACK])
    write_certificate(tmp_path / "farms.crt", keys.farms.certificate)
    tls = TlsFiles("a.crt", "a.key", "farms.crt").within(tmp_path).server()
    rig.server = MeterServer(
        SimpleNamespace(replica_list_cache=lambda: None), None, rig.worker_clock, {"north": rig}.get
    )
    rig.notice(1)
    async with contextlib.AsyncExitStack() as stack:
        port = stack.enter_context(claim_ports())
        rig.proxy = await stack.enter_async_context(StallingProxy(port))
        config = read_meter_config(
            write_meter(tmp_path / "m", keys, "north", 900, "main", [Server("a", "a", 1, 1)])
        )
        rig.link = MeterSession([f"{LOOPBACK}:{rig.proxy.port}"], config.tls.client(), rig.meter_clock)
        serving = gateway.serve(LOOPBACK, port, tls, None, None, rig.server.converse)
        tasks = [asyncio.create_task(each) for each in (serving, rig.server.run(), rig.link.run())]
        assert await rig.deliver(1)
        yield rig
        for task in tasks:
            task.cancel()
        await asyncio.wait(tasks)


async def test_a_reading_keeps_its_age_whatever_the_meters_wall_clock_says(rig):
    rig.meter_clock.wall_s -= 86_400
    assert await rig.deliver(800, age_s=7)
    assert rig.read == [("main", 0, 1), ("main", 7, 800)]


async def test_a_meter_gives_the_mean_of_readings_that_no_owner_took_and_of_none_before(rig):
    rig.live_sum.wants_readings = False
    rig.notice(2)
    for kw in [5000] * 100 + [900] * 300 + [1300] * 100:
        rig.advance(1)
        rig.link.send(rig.meter_clock.now_s(), kw)
    rig.advance(1)
    rig.live_sum.wants_readings, rig.gaps_s = True, [400]
    rig.notice(3)
    assert await rig.deliver(600)
    while not rig.means:
        await asyncio.sleep(0.01)
    assert rig.means == [("main", 400, 1000)]


async def test_a_reading_that_waited_in_a_buffer_is_as_old_as_that(rig):
    rig.proxy.up.clear()
    assert not await rig.deliver(800, within_s=0.2)
    rig.advance(40)
    rig.proxy.up.set()
    assert await rig.deliver(801)
    assert rig.read[1] == ("main", 40, 800)


async def test_a_late_receipt_makes_the_next_reading_look_older_and_not_newer(rig):
    rig.proxy.down.clear()
    rig.link.send(rig.meter_clock.now_s(), 2)
    while len(rig.read) < 2:
        await asyncio.sleep(0.01)
    rig.advance(3)
    rig.proxy.down.set()
    assert await rig.deliver(3) and await rig.deliver(4)
    assert rig.read[2:] == [("main", 3, 3), ("main", 0, 4)]


async def test_a_reading_from_before_a_pause_that_the_meter_did_not_notice_is_old(rig):
    rig.worker_clock.advance(60)
    assert await rig.deliver(800)
    assert rig.read[-1] == ("main", 60, 800)


async def test_a_reading_from_the_future_is_not_taken(rig):
    assert not await rig.deliver(800, age_s=-30, within_s=0.3)
    assert await rig.deliver(801)
    assert [kw for *_, kw in rig.read] == [1, 801]


@pytest.mark.parametrize("was_taken", [True, False])
@pytest.mark.parametrize(("later_s", "is_sent"), [(1, True), (14, False)])
async def test_a_new_owner_is_not_sent_the_last_reading_of_a_meter_that_has_stopped(
    rig, monkeypatch, was_taken, later_s, is_sent
):
    monkeypatch.setattr("lowmere.client.meter_session.IDLE_PING_S", 0.01)
    rig.live_sum.wants_readings = was_taken
    rig.link.send(rig.meter_clock.now_s(), 800)
    await receipts(rig, 3)
    rig.advance(later_s)
    rig.read.clear()
    rig.live_sum.wants_readings = True
    (meter,) = rig.server._admitted
    meter.connection.close()  # To the meter, each connection may be to a new owner.
    await receipts(rig, 4)
    assert [kw for *_, kw in rig.read] == [800] * is_sent
    assert await rig.deliver(801)


async def receipts(rig, count):
    """Wait until the worker has answered so many more of the meter's messages."""
    answered, ask = asyncio.Semaphore(0), rig.link._ask

    async def counting(*arguments):
        is_taken = await ask(*arguments)
        answered.release()
        return is_taken

    rig.link._ask = counting
    async with asyncio.timeout(60):
        for _ in range(count):
            await answered.acquire()
    rig.link._ask = ask


async def test_revoking_cuts_off_an_idle_meter_and_the_owner_forgets_it(rig):
    rig.enrolments["main"] = MeterEnrolment(revoked=True)
    rig.notice(2)
    async with asyncio.timeout(30):
        while not rig.link.refusal:
            await asyncio.sleep(0.01)
    assert not await rig.deliver(800)
    assert (len(rig.read), rig.joined) == (1, [])


async def test_a_meter_keeps_its_readings_from_an_owner_that_sums_draws_and_tells_only_of_an_excess(
    rig, monkeypatch
):
    async def answer_to(allowed_kw):
        asked = len(heard)
        rig.server.tell("north", Compare(allowed_kw, 1000.0))
        async with asyncio.timeout(30):
            while len(heard) == asked:
                await asyncio.sleep(0.01)
        return heard[-1]

    heard, rig.live_sum.wants_readings = [], False
    monkeypatch.setattr(server_module, "from_meter", lambda data: heard.append(from_meter(data)) or heard[-1])
    rig.advance(20)
    assert await answer_to(700.0) == MeterPing()  # It has no recent reading.
    for kw in 845, 801, 850:
        assert not await rig.deliver(kw, within_s=0.05)
    assert [await answer_to(kw) for kw in (801.0, 800.0, 700.0)] == [Excess(0), Excess(1), Excess(6)]
    assert not any(isinstance(message, FeederReading) for message in heard)
    assert rig.excesses == heard[1:]
    rig.live_sum.wants_readings = True
    rig.server.tell("north", None)
    assert await rig.deliver(802)


async def test_a_branchs_meter_keeps_its_readings_while_the_heads_meters_steer(rig, monkeypatch):
    heard, rig.enrolments = [], {"main": MeterEnrolment(branch_id="mill")}
    rig.notice(2)
    await asyncio.sleep(1)
    rig.server.tell("north", None)
    await asyncio.sleep(1)
    monkeypatch.setattr(server_module, "from_meter", lambda data: heard.append(from_meter(data)) or heard[-1])
    assert rig.live_sum.wants_readings and not await rig.deliver(845, within_s=5)
    assert not any(isinstance(message, FeederReading) for message in heard)


@pytest.mark.parametrize(
    ("readings_kw", "answers"),
    [((801, 802, 803, 804), True), ((0, 0, 0, 0), False), ((8e5, 9e5, 8e5, 9e5), False)],
)
async def test_a_meter_that_is_stuck_or_reads_the_impossible_says_nothing_of_the_sum(
    rig, monkeypatch, readings_kw, answers
):
    heard, rig.live_sum.wants_readings = [], False
    rig.server.tell("north", None)
    for kw in readings_kw:
        rig.advance(5)
        await rig.deliver(kw, within_s=0.05)
    monkeypatch.setattr(server_module, "from_meter", lambda data: heard.append(from_meter(data)) or heard[-1])
    rig.server.tell("north", Compare(900.0, 1000.0, 850.0))
    async with asyncio.timeout(30):
        while not (said := [each for each in heard if not isinstance(each, FeederReading)]):
            await asyncio.sleep(0.01)
    assert said == [Excess(0, True) if answers else MeterPing()]
