"""Requests that overlap or come late: each answer is one that a single healthy coordinator could give."""

import asyncio
import contextlib
import itertools
import time
from functools import partial

import pytest

from lowmere.core.grid.time import time_at
from lowmere.core.protocol.codec import encode
from lowmere.errors import Unavailable
from lowmere.operator import connection
from lowmere.replica.api import turns
from lowmere.replica.ownership.heartbeat import Heartbeat, check_clock
from lowmere.replica.ownership.placement import WorkerId
from lowmere.store import layout
from lowmere.store.audit import AuditEvent, change, read_changes
from lowmere.store.backup import read_store
from lowmere.store.client import Get, Put, StoreUnavailable
from lowmere.store.feeder_log import Tip
from lowmere.store.recovery_marker import RecoveryMarker
from tests.hostile.api import Member, serving
from tests.schedules.etcd import Etcd


@pytest.fixture
async def scene(tmp_path, monkeypatch):
    monkeypatch.setattr(turns, "TURN_S", 0.01)  # Many requests here never come back for theirs.
    async with serving(tmp_path, monkeypatch) as scene:
        yield scene


async def is_to_share(scene) -> bool:
    return (await scene.must("GET status"))["feeders"][0]["orders"]["to_share"]


async def test_status_shows_an_order_as_soon_as_it_is_confirmed(scene, monkeypatch):
    monkeypatch.setattr("lowmere.replica.monitoring.monitor.FRESH_S", 600)
    assert not await is_to_share(scene)
    await scene.must("POST to-share")
    assert await is_to_share(scene)


async def test_a_change_that_is_overtaken_is_listed_after_the_one_that_overtook_it():
    slow = Member(store := Etcd())

    async def overtake(operations):
        if any(isinstance(each, Put) for each in operations):
            slow.before = None
            await change(store, "me", AuditEvent("stored first"), [], [])

    slow.before = overtake
    assert await change(slow, "me", AuditEvent("stored last"), [], [])
    assert [each.what for each in await read_changes(store, 9)] == ["stored last", "stored first"]


@contextlib.asynccontextmanager
async def paused_at(scene, moment: int, send):
    """Holds a request up before one of its transactions, and says whether it had that many.

    On leaving it goes on, and is waited for.
    """
    count, held, wake = itertools.count(), asyncio.get_running_loop().create_future(), asyncio.Event()

    async def hold(_):
        if next(count) == moment:
            held.set_result(asyncio.current_task())
            await wake.wait()

    scene.own.before = hold
    sending = asyncio.ensure_future(send())
    await asyncio.wait([held, sending], return_when=asyncio.FIRST_COMPLETED)
    scene.own.before = None
    yield held.done()
    wake.set()
    await asyncio.gather(sending, *([held.result()] if held.done() else []), return_exceptions=True)


@pytest.mark.parametrize("path", ["resume", "restore"])
@pytest.mark.parametrize("how", ["hangs up", "is waited out", "is a command"])
async def test_a_request_that_was_given_up_undoes_nothing_wherever_it_was_paused(
    scene, monkeypatch, path, how
):
    """A command's request is shown no sign that it was given up: no time passes, and nobody hangs up."""
    body = {} if path == "resume" else await scene.must("GET backup")
    boot_s = [0.0]
    monkeypatch.setattr("lowmere.runtime.clock.WallClock.uptime_s", lambda _: boot_s[0])
    for moment in itertools.count():
        await scene.must("POST resume")
        since = f"Lowmere-Since: {scene.store.revision_of(layout.NOTICE)}\r\n" * (how == "is a command")
        request = partial(scene.ask, f"POST {path}", body, headers=since)
        notice = scene.store.revision_of(layout.NOTICE)
        async with paused_at(scene, moment, request) as is_held:
            if not is_held or scene.store.revision_of(layout.NOTICE) != notice:
                break
            if how == "hangs up":
                scene.writer.transport.abort()
            boot_s[0] += connection.WHOLE_STORE_S * (how == "is waited out")
            await scene.must("POST feeders/feeder/caps", {"cap_kw": 500})
            await scene.must("POST to-share")
            notice = scene.store.revision_of(layout.NOTICE)
        assert scene.store.revision_of(layout.NOTICE) == notice, moment
    assert moment > 3


async def test_a_command_that_is_overtaken_while_it_still_waits_is_made(scene):
    done = []

    async def command():
        done.append(
            await asyncio.to_thread(connection.ask, scene.operator, "POST", "/api/v1/pause", into=dict)
        )

    for moment in itertools.count():
        async with paused_at(scene, moment, command) as is_held:
            await scene.must("POST to-share")
        assert (await scene.changes()).count("paused publishing on every feeder") == len(done) == moment + 1
        if not is_held:
            break


def keep_rewriting(scene, key: str) -> None:
    """As by programs that never rest: the key is written again whenever an order begins."""

    async def rewrite(operations):
        if Get(layout.FEEDERS) in operations:
            scene.store.put(key, scene.store.items[key].value)

    scene.own.before = rewrite


async def give_order(scene, order: str) -> None:
    await asyncio.to_thread(connection.ask, scene.operator, "POST", f"/api/v1/{order}", into=dict)


async def test_an_order_is_made_once_while_logins_keep_changing(scene, monkeypatch):
    monkeypatch.setattr(connection, "PATIENCE_S", 0)
    monkeypatch.setattr(connection, "MOST_OVERTAKEN", 1)
    keep_rewriting(scene, layout.OPERATORS)
    rewrite, collisions = scene.own.before, [3]

    async def also_collide(operations):
        await rewrite(operations)
        if any(isinstance(each, Put) for each in operations) and collisions[0]:
            collisions[0] -= 1
            scene.store.put(layout.OPERATORS, scene.store.items[layout.OPERATORS].value)

    scene.own.before = also_collide
    await give_order(scene, "to-share")
    assert collisions == [0] and await is_to_share(scene)
    assert (await scene.changes()).count("sent the farms of every feeder to their shares") == 1


@pytest.fixture
async def contested(scene, monkeypatch):
    """The feeder's orders are never left alone."""
    monkeypatch.setattr(connection, "PATIENCE_S", 0)
    monkeypatch.setattr(connection, "MOST_OVERTAKEN", 3)
    await scene.must("POST pause")
    keep_rewriting(scene, layout.FeederKeys("feeder").orders)
    return scene


async def test_a_command_that_is_always_overtaken_is_not_called_a_mistake(contested):
    with pytest.raises(Unavailable, match="nothing was changed"):
        await give_order(contested, "resume")
    assert (await contested.must("GET status"))["feeders"][0]["orders"]["paused"]


async def test_an_order_is_made_while_other_orders_never_stop(contested):
    await give_order(contested, "to-share")
    assert await is_to_share(contested)


async def test_a_resume_is_made_while_other_orders_never_stop(scene, monkeypatch):
    """Whenever the command has read the revision, a program's `pause` gets as far as it can first."""
    monkeypatch.setattr(connection, "PATIENCE_S", 0)
    monkeypatch.setattr(connection, "MOST_OVERTAKEN", 3)
    monkeypatch.setattr(turns, "TURN_S", 600)
    loop, exchange, pauses, looks = asyncio.get_running_loop(), connection._exchange, [], []

    async def note(operations):
        looks.extend(each for each in operations if each == Get(layout.TURN))

    async def pause_first():
        looks.clear()
        pauses.append(asyncio.create_task(scene.must("POST pause")))
        while not pauses[-1].done() and len(looks) < 2:
            await asyncio.sleep(0.001)

    def overtaken(*request):
        asyncio.run_coroutine_threadsafe(pause_first(), loop).result()
        return exchange(*request)

    scene.own.before = note
    monkeypatch.setattr(connection, "_exchange", overtaken)
    await give_order(scene, "resume")
    await asyncio.gather(*pauses)
    assert [each.split()[0] for each in (await scene.changes())[:3]] == ["paused", "resumed", "paused"]
    assert layout.TURN not in scene.store.items


async def test_the_turn_of_a_command_that_has_gone_runs_out_and_is_in_no_backup(scene):
    await scene.must("POST pause")
    assert (await scene.ask("POST resume", headers="Lowmere-Since: 1\r\n"))[0] == 412
    assert layout.TURN in scene.store.items and layout.TURN not in await read_store(scene.store)
    await scene.must("POST to-share")
    assert layout.TURN not in scene.store.items


@pytest.mark.parametrize("later", ["pause", "resume", "resume pause"])
async def test_a_late_to_share_keeps_a_pause_and_undoes_no_resume_wherever_it_was_held_up(scene, later):
    for moment in itertools.count():
        await scene.must("POST resume")
        notice = scene.store.revision_of(layout.NOTICE)
        request = partial(scene.ask, "POST to-share", headers=f"Lowmere-Since: {notice}\r\n")
        async with paused_at(scene, moment, request) as is_held:
            if not is_held or scene.store.revision_of(layout.NOTICE) != notice:
                break
            for order in later.split():
                await scene.must(f"POST {order}")
        orders = (await scene.must("GET status"))["feeders"][0]["orders"]
        assert (orders["to_share"], orders["paused"]) == ("resume" not in later, "pause" in later), moment
    assert moment > 3


async def test_a_command_is_sent_again_if_the_store_failed_before_anything_could_be_stored(scene):
    async def fail_once(operations):
        if operations and operations[0].key == layout.FEEDERS:
            scene.own.before = None
            raise StoreUnavailable("a stall")

    scene.own.before = fail_once
    await give_order(scene, "to-share")
    assert await is_to_share(scene)


async def test_an_interrupted_restore_is_not_reported_as_a_refusal(scene):
    backup = await scene.must("GET backup")

    async def fail_once_it_has_begun(_):
        scene.own.is_out = layout.GAP in scene.store.items

    scene.own.before = fail_once_it_has_begun
    with pytest.raises(Unavailable, match="interrupted"):
        await asyncio.to_thread(connection.ask, scene.operator, "POST", "/api/v1/restore", backup, into=dict)


async def test_a_farm_that_moves_while_the_rosters_are_read_is_listed_once(scene):
    await scene.must("POST feeders", {"feeder_id": "south", "cap_kw": 100})
    farm = {"site_id": "farm-0", "feeder_id": "feeder", "share_kw": 10, "import_kw": 50}
    farm |= {"battery_kwh": 0, "battery_kw": 0, "efficiency": 1, "wear_per_kwh": 0}
    listed = []

    async def read():
        listed[:] = await scene.must("GET farms")

    for moment in itertools.count():
        async with paused_at(scene, moment, read) as is_held:
            await scene.must("DELETE farms/farm-0")
            await scene.must("POST farms", farm | {"feeder_id": "south"})
        assert [each["site_id"] for each in listed].count("farm-0") == 1, moment
        await scene.must("DELETE farms/farm-0")
        await scene.must("POST farms", farm)
        if not is_held:
            break


async def test_status_shows_the_cap_that_an_interrupted_restore_has_put_back(scene):
    await scene.must("POST feeders/feeder/caps", {"cap_kw": 500})
    backup, key = await scene.must("GET backup"), layout.FeederKeys("feeder").caps
    await scene.must(f"DELETE feeders/feeder/caps/{(await scene.must('GET feeders/feeder/caps'))[0]['id']}")
    cancelled, shown_kw = scene.store.revision_of(key), []

    async def look_at_each_step(_):
        scene.own.before = None
        cap_kw = (await scene.must("GET status"))["feeders"][0]["cap_kw"]
        shown_kw.append((scene.store.revision_of(key) != cancelled, cap_kw))
        scene.own.before = look_at_each_step

    scene.own.before = look_at_each_step
    await scene.must("POST restore", backup)
    assert set(shown_kw) == {(False, 600), (True, 500)}


FLAT = {"timezone": "UTC", "import_price": 0.21, "export_price": 0.06}


def prices(days: int) -> list[dict]:
    first = int(time.time() // 86_400 + 1) * 96
    return [
        {"time": time_at(first + n).isoformat(), "import_price": 0.3, "export_price": 0}
        for n in range(96 * days)
    ]


@pytest.mark.parametrize(
    ("late", "deletion"),
    [("tariff", "tariff?tariff_id=main"), ("tariffs/main", "tariffs/main"), ("restore", "tariffs/main")],
)
async def test_a_late_command_does_not_bring_back_what_was_deleted_since(scene, late, deletion):
    await scene.must("POST tariffs/main", FLAT)
    await scene.must("POST tariff", prices(1))
    body = {"tariff": prices(1), "tariffs/main": FLAT, "restore": await scene.must("GET backup")}[late]
    since = f"Lowmere-Since: {scene.store.revision_of(layout.NOTICE)}\r\n"
    await scene.must(f"DELETE {deletion}")
    assert (await scene.ask(f"POST {late}", body, headers=since))[0] == 412


async def test_an_unload_drops_all_or_none_of_the_prices_that_are_loaded_meanwhile(scene):
    await scene.must("POST tariffs/main", FLAT)
    for moment in itertools.count():
        await scene.must("DELETE tariff?tariff_id=main")
        await scene.must("POST tariff", prices(1))
        async with paused_at(scene, moment, partial(scene.must, "DELETE tariff?tariff_id=main")) as is_held:
            await scene.must("POST tariff", prices(3))
        assert sum(each["import_price"] == 0.3 for each in await scene.must("GET tariff?days=5")) in (0, 288)
        if not is_held:
            break
    assert moment > 3


async def test_a_revision_from_before_a_loss_undoes_no_later_change(tmp_path, monkeypatch):
    """The restored store counts its revisions afresh, so the client's may be higher than any."""
    async with serving(tmp_path, monkeypatch) as scene:
        scene.store.put(layout.GAP, encode(RecoveryMarker(no_rises_until_s=1.0)))
        await scene.must("POST to-share")
        assert (await scene.ask("POST resume", headers="Lowmere-Since: 47100\r\n"))[0] == 412
        _, revision = await scene.ask("GET revision")
        assert (await scene.ask("POST resume", headers=f"Lowmere-Since: {int(revision)}\r\n"))[0] == 200


async def test_an_emergency_cap_takes_one_read_and_one_write_after_its_revision(scene, monkeypatch):
    monkeypatch.setattr("lowmere.replica.api.server.check_clock", check_clock)
    for name in "abc":
        beat = Heartbeat(WorkerId(name, 0, "", ""), time.time())
        scene.store.put(f"{layout.WORKERS}{name}/0", encode(beat))
    for keys in (layout.FeederKeys(f"other-{number}") for number in range(500)):
        scene.store.put(keys.tip, encode(Tip(round=1)))
    await scene.must("GET revision")
    made, txn = [], scene.own.txn

    async def note(conditions, then, *rest, **options):
        result = await txn(conditions, then, *rest, **options)
        if Get(layout.FEEDERS) in then or conditions or made:
            made.append(sum(map(len, result.items)))
        return result

    monkeypatch.setattr(scene.own, "txn", note)
    await scene.must("POST feeders/feeder/caps?insist=true", {"cap_kw": 1})
    assert len(made) == 2 and sum(made) < 20  # keys
