"""Three workers and three relays on a model of the store, with farms that stay connected through faults."""

import asyncio
from unittest.mock import AsyncMock

import pytest

from lowmere.core.live.regulator import PERIOD_S
from lowmere.core.protocol.codec import decode, encode
from lowmere.core.protocol.messages import (
    SUM_FORMAT,
    Ack,
    Hello,
    MaskedShare,
    Ping,
    Pong,
    Rejected,
    TryAnother,
    Welcome,
)
from lowmere.core.protocol.relay.messages import Asking, Reserved
from lowmere.replica.link.batches import SILENT_BEATS, Link, Wire
from lowmere.replica.link.messages import (
    Claims,
    ForOwner,
    ForRelay,
    LinkMessage,
    Registered,
    Write,
    key_digest,
)
from lowmere.replica.owner.clock_check import ClockCheck
from lowmere.replica.owner.feeder_owner import Owner
from lowmere.replica.ownership.placement import WorkerId
from lowmere.replica.relay.process import LOADING_BEATS, Relay
from lowmere.replica.relay.send_window import SendWindow
from lowmere.store.client import StoreUnavailable
from tests.coordinator.pipes import Farm, settle
from tests.coordinator.test_resignations import FARMS, three_workers
from tests.coordinator.test_worker import OWNER_KEY
from tests.protocol.test_formats import released
from tests.schedules import workload
from tests.schedules.loop import JumpingLoop

SHARE = MaskedShare(1, 1, bytes(64), bytes(44), (100, 50), SUM_FORMAT)


@pytest.fixture
async def scene(monkeypatch, tmp_path):
    async with three_workers(monkeypatch, tmp_path) as scene:
        scene.farms = [scene.connect("abc"[row % 3], Farm(site_id)) for row, site_id in enumerate(FARMS)]
        await scene.beats(1)
        assert all(farm.is_in for farm in scene.farms)
        yield scene


def ownership(scene) -> Owner:
    (owner,) = scene.workers[scene.owner().replica].owners()
    return owner


async def test_farms_follow_a_dead_workers_successor_within_a_beat_on_the_connections_that_they_have(scene):
    dead = scene.owner().replica
    del scene.workers[dead]
    scene.network.block(*((dead, relay) for relay in "abc"))
    await settle()
    await scene.beats(1)
    assert all(farm.is_open and farm.is_in for farm in scene.farms)
    assert {farm.of_kind(Welcome)[-1].fence for farm in scene.farms} == {ownership(scene).fence}
    assert ownership(scene).connections.keys() == set(FARMS)


async def test_one_replicas_relay_cannot_depose_an_owner(scene):
    before, owner = scene.items[OWNER_KEY], scene.owner().replica
    scene.network.block((owner, min(set("abc") - {owner})))
    await scene.beats(10)
    assert scene.items[OWNER_KEY] == before


async def test_an_owner_that_does_not_know_of_its_successor_reaches_no_farm(scene):
    old = ownership(scene)
    del scene.workers[scene.owner().replica]  # It stops beating, but keeps its links and its claim.
    connections = list(old.connections.values())
    await scene.beats(7)
    for connection in connections:
        connection.has_ended = False  # as if the relay's word were still on its way
        connection.reject(Rejected(0, "late"))
        connection.close()
    await settle()
    assert all(farm.is_in and not farm.of_kind(Rejected) for farm in scene.farms)


async def test_a_relay_answers_pings_while_the_owner_is_silent(scene):
    scene.network.stalled = {(scene.owner().replica, relay) for relay in "abc"}
    scene.farms[0].say(Ping(1.0))
    await settle()
    assert scene.farms[0].of_kind(Pong) == [Pong()]


@pytest.mark.parametrize(("bytes_per_s", "is_spread"), [(1e3, True), (1e9, False)])
async def test_only_a_relay_on_a_narrow_link_asks_farms_to_spread_their_pings(scene, bytes_per_s, is_spread):
    (relay := scene.network.relays["a"])._window.rate.bytes_per_s = bytes_per_s
    watch = asyncio.create_task(relay.keep_watch())
    await asyncio.sleep(1.5 * relay._beat_s + 0.25)
    watch.cancel()
    scene.farms[0].say(Ping())
    await settle()
    assert (scene.farms[0].of_kind(Pong)[-1].rest_s > PERIOD_S) == is_spread


async def test_farms_keep_their_connections_while_no_replica_has_a_quorum(scene, monkeypatch):
    monkeypatch.setattr("lowmere.replica.relay.process.LEAST_BEAT_S", 0)
    for worker in scene.workers.values():
        worker._view = None
        for owner in worker.owners():
            worker._leave([owner.feeder_id])
        worker._claim()
    await settle()
    for relay in scene.network.relays.values():
        relay._beat_s = 0
        watch = asyncio.create_task(relay.keep_watch())
        await settle()
        watch.cancel()
    assert all(farm.is_open and not farm.is_in for farm in scene.farms)
    await scene.beats(7)
    assert all(farm.is_in for farm in scene.farms)


async def test_farms_keep_their_connections_for_a_minute_while_their_next_owner_is_loading(
    scene, monkeypatch
):
    async def watch_for(beats):
        for relay in scene.network.relays.values():
            sleep = AsyncMock(side_effect=[None] * beats + [StopAsyncIteration])
            with monkeypatch.context() as patches, pytest.raises(StopAsyncIteration):
                patches.setattr("lowmere.replica.relay.process.sleep_to_multiple", sleep)
                await relay.keep_watch()

    owner = ownership(scene)
    monkeypatch.setattr(owner, "machine", None)
    owner.loaded.clear()
    scene.workers[scene.owner().replica]._claim()
    await settle()
    await watch_for(LOADING_BEATS)
    assert all(farm.is_open and not farm.is_in for farm in scene.farms)
    await watch_for(1)
    assert all(farm.of_kind(TryAnother) for farm in scene.farms)


async def test_a_relay_takes_the_store_for_stalled_once_most_workers_have_missed_a_beat(scene):
    relay, stalled = scene.network.relays["a"], []
    for worker in scene.workers.values():
        stalled.append(relay._is_store_stalled())
        worker._has_missed_a_beat = True
        worker._claim()
        await settle()
    assert stalled == [False, False, True]


async def test_a_relay_that_is_cut_off_sends_a_new_farm_on_at_once(scene):
    alone = min(set("abc") - {scene.owner().replica})
    scene.network.block(*((worker, alone) for worker in "abc" if worker != alone))
    await settle()
    farm = scene.connect(alone, Farm(FARMS[0]))
    await settle()
    assert farm.heard == [TryAnother()] and not farm.is_open


async def test_a_relay_that_is_cut_off_with_its_owner_sends_its_farms_on_at_the_first_missed_beat(
    scene, monkeypatch
):
    monkeypatch.setattr("lowmere.replica.relay.process.LEAST_BEAT_S", 0)
    name = scene.owner().replica
    relay, worker, farm = scene.network.relays[name], scene.workers[name], scene.farms["abc".index(name)]
    scene.network.block(*((other, name) for other in "abc" if other != name))
    for is_store_lost in False, True:
        if is_store_lost:
            monkeypatch.setattr(
                worker._heartbeats, "beat", AsyncMock(side_effect=StoreUnavailable("cut off"))
            )
            await worker._turn(scene)
        await settle()
        relay._beat_s, watch = 0, scene.create_task(relay.keep_watch())
        await settle()
        watch.cancel()
        assert bool(farm.of_kind(TryAnother)) == is_store_lost and worker.owners()


async def test_a_second_controller_on_another_relay_replaces_the_first_which_is_told(scene):
    first, second = scene.farms[0], scene.connect("b", Farm(FARMS[0]))
    await settle()
    assert second.is_in and not first.is_open and first.heard[-1].reason == "replaced"
    assert FARMS[0] in ownership(scene).connections


async def test_a_full_link_holds_up_no_tick_or_pong_and_loses_no_last_words(scene, monkeypatch):
    monkeypatch.setattr(SendWindow, "_has_room", lambda _: False)
    hello, last_words = Hello(workload.card(FARMS[0]), False), Rejected(0, "late")
    monkeypatch.setattr("lowmere.replica.relay.send_window.LONG_BYTES", 0)
    farm = scene.connect("b", Farm(FARMS[0], first=encode(hello)))
    farm.say(Ping())
    await settle()
    assert farm.of_kind(Pong) and not farm.is_in
    (connection := ownership(scene).connections[FARMS[0]]).reject(last_words)
    connection.close()
    await settle()
    assert farm.of_kind(Welcome) and farm.heard[-1] == last_words and not farm.is_open


async def test_a_farm_cannot_greet_the_next_owner_with_another_card(scene):
    farm = scene.farms[0]
    farm._hello = Hello(workload.card(FARMS[1]), False)
    scene.workers[scene.owner().replica]._leave([workload.FEEDER_ID])
    await scene.beats(2)
    assert not farm.is_open and all(other.is_in for other in scene.farms[1:])


async def test_a_farm_whose_every_message_makes_an_owner_fail_is_turned_away_and_the_rest_are_served(
    scene, monkeypatch
):
    def heard(check, site_id, wall_s, heard=ClockCheck.heard):
        return 1 / 0 if site_id == FARMS[0] else heard(check, site_id, wall_s)

    monkeypatch.setattr("lowmere.replica.worker.resignations.RETAKE_S", 0)
    monkeypatch.setattr(ClockCheck, "heard", heard)
    fence = ownership(scene).fence
    scene.farms[0].say(Ping(1.0))
    await settle()
    scene.farms[3].say(Ack(0, 0))  # A ping that only tells the time waits, and shares this one's batch.
    for _ in range(10):  # Each worker may fail once. Farms dial again meanwhile, as real ones would.
        await scene.beats(4)
        farms = [each if each.is_open else scene.connect("a", Farm(each.site_id)) for each in scene.farms]
        scene.farms[:] = farms[: len(FARMS)]
    await settle()
    assert [farm.site_id for farm in scene.farms if not farm.is_in] == [FARMS[0]]
    assert ownership(scene).fence > fence and scene.farms[0].of_kind(Rejected)


async def test_a_farm_on_another_wire_format_is_refused_counts_as_absent_and_is_listed(scene):
    scene.farms[0].finish()
    relay = min(set("abc") - {scene.owner().replica})
    farm = scene.connect(relay, Farm(FARMS[0], first=released("Hello")[0]))
    await settle()
    assert [message.detail[-17:] for message in farm.heard] == ["upgrade this farm"]
    report = ownership(scene).new_reports[FARMS[0]]
    assert (report.software, report.faults) == ("wire-format-1", ("format",))
    assert FARMS[0] not in ownership(scene).machine.participants.present


def test_a_relay_knows_every_registered_key_and_no_other():
    digests = [key_digest(f"farm-{number}", b"key") for number in range(200)]
    registered = Registered(b"".join(sorted(digests[:100])))
    assert [each in registered for each in digests] == [True] * 100 + [False] * 100
    assert digests[0] not in Registered(b"")


def test_a_link_sends_equal_frames_once_keeps_each_sessions_order_and_ends_in_silence():
    batches = []

    async def send(data):
        batches.append(decode(data, list[LinkMessage]))

    async def run():
        link = Link(Wire(send, asyncio.Future), beat_s=1.0)
        for session, framed in (1, b"a"), (2, b"a"), (3, b"b"), (3, b"a"), (1, b"b"):
            link.write(session, framed)
        await link.run(encode)
        return asyncio.get_running_loop().time()

    with asyncio.Runner(loop_factory=JumpingLoop) as runner:
        assert runner.run(run()) == pytest.approx(SILENT_BEATS, abs=0.1)
    assert batches[0] == [Write([1, 2], b"a"), Write([3, 1], b"b"), Write([3], b"a")]


async def test_a_share_stays_at_its_relay_and_the_owner_hears_only_that_it_came(scene, monkeypatch):
    told = []
    monkeypatch.setattr(Owner, "from_relay", lambda _, relay, message: told.append((relay, message)))
    monkeypatch.setattr(Owner, "received", lambda *arguments: told.append(arguments))
    scene.farms[1].say(SHARE)
    await settle()
    ((relay, held),) = told
    assert relay.startswith("b/")
    assert [(site_id, share.masked) for site_id, share, _ in held.shares] == [(FARMS[1], b"")]


async def test_a_relay_holds_nothing_for_a_connection_that_the_owner_has_not_admitted(scene, monkeypatch):
    told = []
    monkeypatch.setattr(Owner, "from_relay", lambda *arguments: told.append(arguments))
    monkeypatch.setattr(Owner, "received", lambda *arguments: told.append(arguments))
    monkeypatch.setattr("lowmere.replica.worker.reception.refusal", lambda *_: "not its key")
    scene.connect("b", impostor := Farm(FARMS[1])).say(SHARE)
    await settle()
    assert not told and not impostor.is_open and scene.farms[1].is_in


@pytest.mark.parametrize(("index", "answers"), [(0, [Reserved(7)]), (1, [])])
async def test_only_a_replicas_first_relay_reserves_ticks_so_two_owners_cannot_both_have_most(
    scene, index, answers
):
    config, inbox, sent = scene.network.relays["a"]._config, asyncio.Queue(), []
    worker = WorkerId("b", 0, "b:1", "run")
    (key,) = (each.tls_key for each in config.replica_list_cache().replicas.replicas if each.name == "b")

    async def send(data):
        sent.extend(decode(data, list[LinkMessage]))

    inbox.put_nowait(encode([Claims(worker, 1.0, {"north": 1}), ForRelay("north", 1, Asking(7))]))
    scene.create_task(Relay(config, index).serve_worker(key, Wire(send, inbox.get)))
    await settle()
    assert (
        sent
        and [answer for each in sent if isinstance(each, ForOwner) for answer in each.messages] == answers
    )


async def test_a_takeovers_claims_route_only_the_feeders_that_changed_owner(scene, monkeypatch):
    config, inbox, routed = scene.network.relays["a"]._config, asyncio.Queue(), []
    (key,) = (each.tls_key for each in config.replica_list_cache().replicas.replicas if each.name == "b")
    relay, route = Relay(config, 0), Relay._route
    feeders = [relay._feeder(f"f{number}") for number in range(100)]
    monkeypatch.setattr(relay, "_route", lambda feeder: routed.append(feeder) or route(relay, feeder))
    steps = [{f"f{number}": 1 for number in range(count)} for count in range(1, 11)] + [{"f0": 2, "f1": 1}]
    inbox.put_nowait(encode([Claims(WorkerId("b", 0, "b:1", "run"), 1.0, fences) for fences in steps]))
    scene.create_task(relay.serve_worker(key, Wire(AsyncMock(), inbox.get)))
    await settle()
    assert [feeder.owner and feeder.owner[1] for feeder in feeders] == [2, 1, *[None] * 98]
    assert len(routed) == 10 + 9
