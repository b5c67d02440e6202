"""A real owner's live signal, in virtual time, on a model of the store and with real farm machines."""

import asyncio
import functools
import itertools

import pytest
from msgspec.structs import replace

from lowmere.core.grid.site import Battery
from lowmere.core.protocol.codec import encode
from lowmere.core.protocol.datagrams.messages import Sealed
from lowmere.core.protocol.messages import Pong, Signal, SignedOutcome, to_farm
from lowmere.core.protocol.signal_messages import STEPS_PER_S
from lowmere.replica.owner.feeder_owner import Owner
from lowmere.replica.owner.fence_reader import LEASE_S, RENEW_S
from lowmere.replica.signer.signing import Signer
from lowmere.store.catalogue import Bootstrap, found, put_tariff
from lowmere.store.client import Put, StoreUnavailable
from lowmere.store.credentials import MeterEnrolment
from lowmere.store.layout import FeederKeys
from tests.coordinator.attending import RELAY, attend, farm_datagrams
from tests.protocol.world import REPLICA, SETTINGS, TARIFF, World
from tests.schedules.etcd import Etcd
from tests.schedules.loop import JumpingLoop
from tests.schedules.nodes import Disk

CAP_KW, ONE, NO_BATTERY = 400.0, "farm-00", "farm-11"
OWNER_KEY = FeederKeys("feeder").owner


class Farm:
    """Stands in for a connection, with the farm's machine at its other end."""

    fingerprint = b""

    def __init__(self, scene, site_id):
        self.site_id, self.heard, self.inbox, self._scene = site_id, [], asyncio.Queue(), scene
        self.datagrams = farm_datagrams(REPLICA.cluster_key, site_id, len(scene.tasks).to_bytes(8))
        self.datagrams.connected(scene.uptime_s(), RELAY)

    async def keep_knocking(self):
        while True:
            self.datagrams.report(self._scene.uptime_s(), b"", is_kept=False)
            for _, data in self.datagrams.outbox():
                self.inbox.put_nowait(Sealed(data))
            await asyncio.sleep(5)

    async def receive(self):
        return await self.inbox.get()

    def write(self, framed):
        message = to_farm(framed[{126: 4, 127: 10}.get(framed[1], 2) :])
        if isinstance(message, Sealed):
            reply = self.datagrams.received(self._scene.uptime_s(), message.data)
            self.heard += [each for each in (reply.messages if reply else ()) if each not in self.heard[-2:]]
            return
        self.heard.append(message)
        self._scene.world.round = SETTINGS.round_at(self._scene.now_s())
        if reply := self._scene.world.tell(self.site_id, message):
            self.inbox.put_nowait(reply)

    def reject(self, answer):
        self.heard.append(answer)

    def close(self):
        self.inbox.put_nowait(None)

    def signals(self, since_s=0.0):
        return [
            each for each in self.heard if isinstance(each, Signal) and each.issued >= since_s * STEPS_PER_S
        ]


class Scene(Etcd):
    """The store, every clock, and the meter. A pause moves the clocks on without running anything."""

    def __init__(self):
        super().__init__()
        self.world, self.tasks, self.farms = World(), [], {}
        self.paused_s = self.suspended_s = self.answer_s = 0.0
        self.part_of_cap = 0.9  # that the meters read
        self.takes_writes, self.is_reachable, self.reads = True, True, 0

    def monotonic(self):
        return asyncio.get_running_loop().time() + self.paused_s

    def uptime_s(self):
        return self.monotonic() + self.suspended_s

    def now_s(self):
        return SETTINGS.epoch_s + self.uptime_s()

    time = now_s

    async def sleep_until(self, unix_s):
        while self.now_s() < unix_s:
            await asyncio.sleep(unix_s - self.now_s() + 1e-6)

    async def txn(self, conditions, then, otherwise=(), deadline_s=1.0):
        if not self.is_reachable or (not self.takes_writes and any(isinstance(each, Put) for each in then)):
            await asyncio.sleep(deadline_s)
            raise StoreUnavailable("no answer")
        self.reads += 1
        result = self.apply(conditions, then, otherwise)
        await asyncio.sleep(self.answer_s)
        return result

    async def start(self, metered):
        sites = self.world.sites | {
            NO_BATTERY: replace(self.world.sites[NO_BATTERY], battery=Battery(0, 0, 0.95, 0))
        }
        feeder = replace(self.world.terms.feeder, cap_kw=CAP_KW, sites=tuple(sites.values()), metered=metered)
        await found(self, Bootstrap(SETTINGS, (feeder,)))
        await put_tariff(self, TARIFF)
        if metered:
            self.enrol_meters()
        self.tasks.append(asyncio.create_task(Signer(self, self, Disk(), lambda: REPLICA, int).run()))
        self.owner = Owner("feeder", self.put(OWNER_KEY, b""), self, REPLICA, self, None)
        self.tasks.append(asyncio.create_task(self.owner.run()))
        await self.owner.loaded.wait()
        for site_id in sites:
            self.join(site_id)
        await self.meter(30)

    def enrol_meters(self, names=("main", "second")):
        self.put(FeederKeys("feeder").meters, encode(dict.fromkeys(names, MeterEnrolment())))

    def join(self, site_id):
        self.farms[site_id], card = Farm(self, site_id), self.world.identities[site_id].card
        farm = self.farms[site_id]
        attending = attend(self.owner, farm, card, boot=farm.datagrams.boot)
        self.tasks += map(asyncio.create_task, (attending, farm.keep_knocking()))

    def read_meter(self):
        for meter_id in "main", "second":
            self.owner.read_meter(meter_id, self.now_s(), self.part_of_cap * CAP_KW + self.uptime_s() / 1e4)

    async def meter(self, seconds, period_s=1.0):
        for _ in range(round(seconds / period_s)):
            self.read_meter()
            await asyncio.sleep(period_s)


@pytest.fixture
def scene(monkeypatch):
    monkeypatch.setattr("lowmere.replica.owner.feeder_owner.time", scene := Scene())
    return scene


def in_virtual_time(test):
    """Runs the test half a minute after the owner's start, with round 1 decided."""

    async def started(scene, **arguments):
        await scene.start(arguments.get("metered", True))
        await test(scene, **arguments)

    @functools.wraps(test)
    def run(**arguments):
        with asyncio.Runner(loop_factory=JumpingLoop) as runner:
            runner.run(started(**arguments))

    return run


def gaps_s(signals):
    return [(later.issued - earlier.issued) / STEPS_PER_S for earlier, later in itertools.pairwise(signals)]


@pytest.mark.parametrize("period_s", [0.2, 1.0, 5.0, 7.0])
@in_virtual_time
async def test_a_signal_goes_out_about_every_ten_seconds_however_often_the_meters_are_read(scene, period_s):
    await scene.meter(140, period_s)
    signals = scene.farms[ONE].signals(35)
    assert len(signals) >= 9 and all(each.increment and each.releases_awards for each in signals)
    assert 9.4 <= min(gaps_s(signals)) <= max(gaps_s(signals)) <= max(10, 2 * period_s) + 0.1
    assert scene.farms["farm-05"].signals(35) == signals
    assert scene.farms[NO_BATTERY].signals() == []


@in_virtual_time
async def test_a_reading_over_the_cap_is_answered_with_a_cut_at_once(scene):
    await scene.meter(13)
    scene.part_of_cap = 1.2
    await scene.meter(2)
    assert scene.farms[ONE].signals(43)[0].cut > 0


@pytest.mark.parametrize("metered", [False])
@in_virtual_time
async def test_a_feeder_with_fewer_than_two_meters_takes_no_meters_reading(scene, metered):
    scene.put(FeederKeys("feeder").roster, encode(replace(scene.owner.machine.config.feeder, metered=True)))
    scene.enrol_meters(["main"])
    scene.owner.notice()
    await scene.meter(60)
    assert scene.farms[ONE].signals() == [] and not scene.owner.live_loop.intervals


@in_virtual_time
async def test_a_farm_that_joins_gets_no_signal_that_did_not_count_on_it_and_a_pong_to_date_the_next(scene):
    await scene.meter(2)  # into the gap between two signals
    scene.join(ONE)
    await asyncio.sleep(0.01)
    farm, joined_s = scene.farms[ONE], scene.uptime_s()
    assert any(isinstance(each, SignedOutcome) for each in farm.heard) and not farm.signals()
    await scene.meter(40)
    pong = next(each for each in farm.heard if isinstance(each, Pong))
    assert pong == Pong(pong.echo_s, scene.owner.fence, pytest.approx(pong.echo_s, abs=0.02))
    assert farm.signals(joined_s) == farm.signals() != []


@in_virtual_time
async def test_signals_flow_evenly_while_a_round_waits_for_the_store_and_through_its_outcome(scene):
    await scene.meter(3565)
    scene.takes_writes = False
    await scene.meter(60)
    scene.takes_writes = True
    await scene.meter(30)
    signals = scene.farms[ONE].signals(3585)
    assert scene.owner.machine.decided_round == 2 and len(signals) >= 9 and max(gaps_s(signals)) <= 10.1
    assert not any(each.cut for each in signals)


@in_virtual_time
async def test_silent_meters_bring_no_signal(scene):
    await asyncio.sleep(60)
    assert scene.farms[ONE].signals(30) == []


@in_virtual_time
async def test_an_owner_cut_off_from_the_store_stops_signing_and_starts_again_as_soon_as_it_is_back(scene):
    scene.is_reachable = False
    await scene.meter(62)
    assert scene.farms[ONE].signals(30 + LEASE_S) == []
    scene.is_reachable = True
    scene.answer_s = 0.001
    await asyncio.sleep(LEASE_S + 0.1)
    assert scene.farms[ONE].signals(92)


@in_virtual_time
async def test_a_deposed_owner_gives_up_at_its_next_renewal(scene):
    scene.put(OWNER_KEY, b"another")
    await scene.meter(20)
    assert scene.farms[ONE].signals(30 + RENEW_S) == [] and scene.owner.machine is None


@pytest.mark.parametrize("kind", ["paused_s", "suspended_s"])
@in_virtual_time
async def test_an_owner_that_wakes_deposed_signs_nothing_even_for_a_fresh_reading(scene, kind):
    scene.put(OWNER_KEY, b"another")
    setattr(scene, kind, 10.0)
    await scene.meter(20)
    assert scene.farms[ONE].signals(40) == []


@in_virtual_time
async def test_a_proof_that_was_on_its_way_during_a_pause_is_as_old_as_its_question(scene):
    scene.answer_s, reads = 0.4, scene.reads
    while scene.reads == reads:
        await asyncio.sleep(0.1)
    scene.put(OWNER_KEY, b"another")
    scene.paused_s = 10.0
    await scene.meter(20)
    assert scene.farms[ONE].signals(40) == []
