"""Whatever was changed, whichever image comes back and wherever its catching up is killed, each answer is a
refusal or the last confirmed state. The store is a model; the copies, the gate and the changes are real."""

import asyncio
import contextlib
import copy
import itertools
import os
import random
import shutil
import tempfile
import time
from functools import partial
from pathlib import Path

import pytest
from msgspec.structs import replace

from lowmere.core.grid.site import DAY
from lowmere.core.protocol.codec import encode
from lowmere.core.protocol.price_book import TariffTerms
from lowmere.errors import Unavailable, UserError
from lowmere.lab.cluster.clock import SimulatedClock
from lowmere.provision.folders import Server, write_coop
from lowmere.provision.replicas import CoopFolder
from lowmere.replica import start_gate
from lowmere.replica.api.caps import NewTemporaryCap, add_cap, cancel_cap, list_caps
from lowmere.replica.api.enrolment import revoke_farm
from lowmere.replica.api.routes import RequestContext
from lowmere.replica.config import ReplicaConfig, read_replica_config
from lowmere.replica.copy_place import before_confirming
from lowmere.replica.outside_copy import OutsideCopy, read_copy, with_a_witness
from lowmere.replica.owner.roster_sync import RosterSync
from lowmere.replica.start_gate import catch_up, until_all_have_compared
from lowmere.runtime.config import BadConfig
from lowmere.store import layout
from lowmere.store.audit import AuditEvent, change
from lowmere.store.backup import Backup, read_store, save
from lowmere.store.client import Delete, Get, Put, StoreUnavailable
from lowmere.store.copy_notes import CopyNote, NoteWriter
from lowmere.store.etcd.status import Status, SupervisorClient
from lowmere.store.feeder_log import Tip, withdraw_future_rounds
from lowmere.store.recovery_marker import (
    HalfRestored,
    RecoveryMarker,
    marker_in,
    new_restore_id,
    refuse_if_half_restored,
)
from lowmere.store.restore import restore
from tests.coordinator.pipes import settle
from tests.coordinator.test_proof import draw
from tests.deployment.coop import FEEDER, in_background, until
from tests.deployment.test_sudden_caps import KEYS, NOW_S, backup_of, founded
from tests.enrolment.test_earlier_claims import Folder, Scene
from tests.hostile import api
from tests.hostile.api import Member, serving
from tests.protocol.world import SETTINGS, World
from tests.schedules.etcd import Etcd
from tests.store.test_restored_prices import day_of

CLOCK = SimulatedClock(NOW_S)


def configs_from_init(folder: Path, count: int = 1, host: str = "127.0.0.1") -> list[ReplicaConfig]:
    servers = [Server(name, host, 7400 + 10 * number, 1) for number, name in enumerate("abcde"[:count])]
    write_coop(folder / "coop", SETTINGS, (FEEDER,), servers, "engineer")
    return [read_replica_config(folder / f"coop/replicas/{each.name}/replica.toml") for each in servers]


def with_copies(folder: Path, count: int = 1, host: str = "127.0.0.1") -> list[ReplicaConfig]:
    configs = configs_from_init(folder, count, host)
    for each in configs:
        (folder / each.member.name).touch()
    return [replace(each, outside_copy=str(folder / each.member.name)) for each in configs]


async def random_change(store: Etcd, chance: random.Random) -> None:
    call, day = RequestContext("me", store, None, CLOCK, None), chance.randrange(3)
    match chance.randrange(5):
        case 0:
            await add_cap(call, "feeder", NewTemporaryCap(chance.randrange(350, 590)))
        case 1 if caps := await list_caps(call, "feeder"):
            await cancel_cap(call, "feeder", chance.choice(caps).id)
        case 2:
            await revoke_farm(call, chance.choice(FEEDER.sites).site_id)
        case _:
            key, value = chance.choice(
                [
                    (layout.tariff(day), replace(day_of(chance.random()), first=day * DAY)),
                    (layout.tariff_terms("night"), TariffTerms("UTC", chance.random(), 0.0)),
                ]
            )
            await call.commit(
                AuditEvent("priced"), Delete(key) if key in store.items else Put(key, encode(value))
            )


async def confirm(config, store, outside: OutsideCopy | None = None) -> None:
    """The API's wait before it confirms a change, while the replica's copy is kept."""
    async with in_background((outside or OutsideCopy(config, store, CLOCK)).follow()):
        await before_confirming(config, store)


async def state_of(store: Etcd) -> dict[str, bytes]:
    """Without what a restore adds: its own entries, and its order to keep to shares."""
    values = await read_store(store)
    return {key: value for key, value in values.items() if key != KEYS.orders and b"restore of" not in value}


@pytest.mark.parametrize(
    ("replicas", "make"), [(1, configs_from_init), (3, configs_from_init), (3, with_copies)]
)
@pytest.mark.parametrize("seed", range(12))
async def test_any_image_that_is_killed_anywhere_ends_at_the_last_confirmed_state(
    tmp_path, monkeypatch, seed, replicas, make
):
    monkeypatch.setattr("lowmere.store.restore.BATCH_KEYS", 1)
    configs = [with_a_witness(each) for each in make(tmp_path, replicas)]
    chance, store = random.Random(seed), (await founded()).client
    copies, images = [OutsideCopy(each, store, CLOCK) for each in configs], [Etcd()]
    for _ in range(chance.randrange(4, 14)):
        images.append(copy.deepcopy(store))
        await random_change(store, chance)
        await chance.choice(copies).catch_up()  # Only the replica that confirms it need hold it.
    confirmed, image = await state_of(store), images[0] if seed == 0 else chance.choice(images)

    for last in itertools.count():
        dying, count = Member(old := copy.deepcopy(image)), itertools.count()

        async def die(operations, count=count, last=last):
            if not all(isinstance(each, Get) for each in operations) and next(count) == last:
                raise InterruptedError

        dying.before, is_killed = die, False
        for config in configs:
            before = await read_store(old)
            try:
                await catch_up(config, dying, CLOCK, 0)
            except InterruptedError:
                is_killed = True
                with (
                    pytest.raises(HalfRestored)
                    if await read_store(old) != before
                    else contextlib.nullcontext()
                ):
                    refuse_if_half_restored(*await old.read(Get(layout.SETTINGS), Get(layout.GAP)))
                break
        for config in chance.sample(configs, len(configs)):
            await catch_up(config, old, CLOCK, 0)
        assert await state_of(old) == confirmed, last
        assert not marker_in(*await old.read(Get(layout.GAP))).is_restoring, last
        if not is_killed:
            break
    assert last > 2


async def test_a_store_that_is_ahead_of_its_copy_is_left_alone(tmp_path):
    (config,), call = with_copies(tmp_path), await founded()
    await OutsideCopy(config, call.client, CLOCK).catch_up()
    await revoke_farm(call, "farm-0")
    before = dict(call.client.items)
    await catch_up(config, call.client, CLOCK, 0)
    assert call.client.items == before


async def test_a_confirmed_restore_outlives_a_rollback(tmp_path):
    (config,), call = with_copies(tmp_path), await founded()
    await add_cap(call, "feeder", NewTemporaryCap(500))
    backup, (cap,) = await backup_of(call), await list_caps(call, "feeder")
    await cancel_cap(call, "feeder", cap.id)
    image = copy.deepcopy(call.client)
    await restore(call.client, backup, "me", NOW_S, force=False)
    await OutsideCopy(config, call.client, CLOCK).catch_up()
    await catch_up(config, image, CLOCK, 0)
    assert await state_of(image) == await state_of(call.client)


async def test_the_operators_choice_of_an_earlier_backup_stands(tmp_path):
    (config,), call = with_copies(tmp_path), await founded()
    earlier = await backup_of(call)
    await revoke_farm(call, "farm-0")
    await OutsideCopy(config, call.client, CLOCK).catch_up()
    await catch_up(config, empty := Etcd(), CLOCK, recovery_epoch=7)
    assert not empty.items
    await restore(empty, earlier, "me", NOW_S, force=False, recovery_epoch=7)
    before = dict(empty.items)
    await catch_up(config, empty, CLOCK, recovery_epoch=7)
    assert empty.items == before


async def test_a_store_that_was_founded_for_a_restore_does_not_wait_for_a_copy_out_of_reach(tmp_path):
    config = replace(with_copies(tmp_path, 3)[0], outside_copy=str(tmp_path / "unmounted/a"))
    with pytest.raises(OSError, match="Mount its storage"):
        await catch_up(config, Etcd(), CLOCK, recovery_epoch=0)
    await catch_up(config, empty := Etcd(), CLOCK, recovery_epoch=7)
    assert not empty.items


async def test_a_round_that_the_copy_saw_open_is_not_run_again(tmp_path):
    (config,), store = with_copies(tmp_path), (await founded()).client
    image = copy.deepcopy(store)
    store.put(KEYS.tip, encode(Tip(round=9)))
    await OutsideCopy(config, store, CLOCK).catch_up()
    await catch_up(config, image, CLOCK, 0)
    assert marker_in(*await image.read(Get(layout.GAP))).first_round == 10


@pytest.fixture(scope="module")
def head() -> bytes:
    world = World()
    return encode(world.play(1) and world.play(2) and world.play(3) and world.head)


def day_of_draws(name: str, *intervals: int) -> dict[str, bytes]:
    return {KEYS.draws(0) + name: encode({(each, "import"): draw() for each in intervals})}


@pytest.mark.parametrize(
    ("copied", "stored", "is_kept"),
    [
        ({KEYS.evidence(1): b"why"}, {}, True),
        ({KEYS.version(1): b"digest"}, {}, True),
        ({KEYS.version(1): b"digest"}, {KEYS.packs + "a": encode({1: b"digest"})}, False),
        (day_of_draws("a", 1, 2), day_of_draws("b", 1, 3), True),
        (day_of_draws("a", 1, 2), day_of_draws("b", 1, 2, 3), False),
        ({KEYS.evidence(1): b"why"}, {layout.SETTINGS: encode(replace(SETTINGS, evidence_rounds=2))}, False),
    ],
    ids=["evidence", "a digest", "a packed digest", "a quarter-hour", "a longer day", "expired evidence"],
)
async def test_a_copy_is_kept_if_it_alone_holds_some_history(tmp_path, head, copied, stored, is_kept):
    (config,) = with_copies(tmp_path)
    for values in copied, stored:
        store = (await founded()).client
        store.apply((), [Put(*pair) for pair in (values | {KEYS.head: head}).items()], ())
        await OutsideCopy(config, store, CLOCK).catch_up()
    assert len(list(tmp_path.glob("a.kept-*"))) == is_kept


async def test_a_change_is_confirmed_though_the_store_restarts_just_after_it(tmp_path):
    (config,), member, count = with_copies(tmp_path), Member((await founded()).client), itertools.count()

    async def restart(_):
        if next(count) == 0:
            raise StoreUnavailable("etcd can't be reached")

    member.before = restart
    await OutsideCopy(config, member, CLOCK).catch_up()
    assert (tmp_path / "a").stat().st_size


def test_a_lone_replica_that_serves_other_machines_does_not_start_without_a_copy(tmp_path):
    with pytest.raises(BadConfig, match="`outside_copy` is missing"):
        with_a_witness(*configs_from_init(tmp_path, host="a.example"))


def test_a_lone_replica_does_not_start_with_a_copy_in_its_own_folder(tmp_path):
    (config,) = configs_from_init(tmp_path)
    with pytest.raises(BadConfig, match="own folder"):
        with_a_witness(replace(config, outside_copy=str(tmp_path / "coop/replicas/a/copy")))


async def test_a_farms_new_keys_are_let_in_only_once_a_copy_holds_them():
    latest = Folder(given_up := Folder())
    store = Scene(given_up.claim)
    store.put(layout.COPIES + "a", encode(CopyNote(time.time())))
    admitting = asyncio.create_task(store.admits(latest.claim))
    await settle()
    assert not admitting.done()
    store.put(layout.COPIES + "a", encode(CopyNote(time.time(), store.revision_of(layout.NOTICE))))
    assert await admitting


async def test_a_farms_new_keys_are_not_let_in_while_a_lone_replicas_copy_fails():
    latest = Folder(given_up := Folder())
    store = Scene(given_up.claim)
    store.put(layout.COPIES + "a", encode(CopyNote(time.time(), failure="it is gone")))
    with pytest.raises(StoreUnavailable, match="outside copy"):
        await store.admits(latest.claim)
    store.roster_sync = RosterSync(store, "north", {})
    with pytest.raises(StoreUnavailable, match="outside copy"):  # nor by the next owner
        await store.admits(latest.claim)


async def test_keys_that_a_lone_copy_took_before_it_failed_are_let_in_by_the_next_owner():
    latest = Folder(given_up := Folder())
    store = Scene(given_up.claim)
    assert await store.admits(latest.claim)
    store.put(layout.COPIES + "a", encode(CopyNote(time.time(), store.revision_of(layout.NOTICE))))
    await change(store, "me", AuditEvent("a later change"), [], [Put(layout.FeederKeys("south").caps, b"")])
    (restarted := NoteWriter(store, "a", lambda: False)).write(CopyNote(time.time(), failure="it is gone"))
    await restarted.flush()
    store.roster_sync = RosterSync(store, "north", {})
    assert await store.admits(latest.claim)


async def test_a_replica_with_no_copy_waits_for_those_that_are_comparing(tmp_path, monkeypatch):
    doubts, answers = {"b": "It is comparing."}, []

    async def survey(*_):
        return {name: Status(name, "", "voting", copy_doubt=doubts.get(name, "")) for name in "abc"}

    async def first_request(scene, request):
        answers.append((await scene.ask(request))[0])

    monkeypatch.setattr(api.Scene, "survey", survey)
    monkeypatch.setattr(api.Scene, "must", first_request)
    async with serving(tmp_path, monkeypatch) as scene:
        doubts.clear()
        assert [*answers, (await scene.ask("GET operators"))[0]] == [503, 200]


@pytest.mark.parametrize("count", [1, 3])
@pytest.mark.parametrize("host", ["a.example", "127.0.0.1"])
async def test_a_new_machine_takes_a_bare_mount_point_for_no_new_place(tmp_path, host, count):
    config, store = with_copies(tmp_path, count, host)[0], (await founded()).client
    (tmp_path / "a").unlink()
    with pytest.raises(OSError, match="Mount its storage"):
        await catch_up(config, Etcd(), CLOCK, 0)
    with pytest.raises(Unavailable, match="Mount its storage"):
        await OutsideCopy(config, store, CLOCK).catch_up()
    (tmp_path / "a").touch()
    await catch_up(config, Etcd(), CLOCK, 0)
    await OutsideCopy(config, store, CLOCK).catch_up()
    assert [each.name for each in sorted(tmp_path.glob("a*"))] == ["a", "a.history"]


async def test_an_image_from_before_the_cluster_grew_does_not_go_on_alone(tmp_path):
    (config,), store = with_copies(tmp_path), (await founded()).client
    image, lists = copy.deepcopy(store), CoopFolder(tmp_path / "coop/operator.toml").lists
    lists.list_cache.offer(config.replica_list_cache().signed)
    grown = lists.draft("b", lists.take_number())
    await change(store, "me", AuditEvent("added b"), [], [Put(layout.REPLICA_LIST, encode(grown))])
    await OutsideCopy(config, store, CLOCK).catch_up()
    with pytest.raises(UserError, match="the cluster has grown"):
        await catch_up(config, image, CLOCK, 0)


@pytest.mark.parametrize(("count", "is_whole_machine"), [(1, False), (1, True), (3, False), (3, True)])
async def test_a_first_image_waits_while_its_share_is_not_mounted(
    tmp_path, monkeypatch, count, is_whole_machine
):
    monkeypatch.setenv("XDG_STATE_HOME", str(state := tmp_path / "state"))
    config, store = with_copies(tmp_path, count)[0], (await founded()).client
    shutil.copytree(data := config.member.data_dir, tmp_path / "image")
    await catch_up(config, Etcd(), CLOCK, 0)
    await OutsideCopy(config, store, CLOCK).catch_up()
    shutil.rmtree(data)
    (tmp_path / "image").rename(data)
    if is_whole_machine:
        shutil.rmtree(state)
    (tmp_path / "a").rename(tmp_path / "unmounted")
    with pytest.raises(OSError, match="Mount its storage"):
        await catch_up(config, empty := Etcd(), CLOCK, 0)
    (tmp_path / "unmounted").rename(tmp_path / "a")
    await catch_up(config, empty, CLOCK, 0)
    assert await state_of(empty) == await state_of(store)


async def pass_the_gate(monkeypatch, config: ReplicaConfig, store: Etcd, report=print, others=None) -> None:
    """`others` has each other replica's `copy_doubt`."""

    async def survey(*_):
        doubts = {"a": ""} | (others or {})
        return {name: Status(name, "", "voting", copy_doubt=doubt) for name, doubt in doubts.items()}

    monkeypatch.setattr(SupervisorClient, "survey", survey)
    monkeypatch.setattr(start_gate, "Client", lambda *_: store)
    await asyncio.wait_for(start_gate.pass_gate(config, CLOCK, report), 20)


@pytest.mark.parametrize("found", ["whole", "older", "half restored"])
async def test_a_replica_compares_at_once_but_restores_only_in_its_turn(tmp_path, monkeypatch, found):
    config, call = with_copies(tmp_path, 3)[1], await founded()
    image, said, others = copy.deepcopy(call.client), [], {"a": start_gate.COMPARING, "b": ""}
    await revoke_farm(call, "farm-0")
    await OutsideCopy(config, call.client, CLOCK).catch_up()
    store = image if found == "older" else call.client
    if found == "half restored":
        store.put(layout.GAP, encode(RecoveryMarker(restore_id=new_restore_id("a"))))
    before = dict(store.items)
    passing = asyncio.create_task(pass_the_gate(monkeypatch, config, store, said.append, others))
    await asyncio.sleep(10)
    assert ("" in said, store.items, passing.done()) == (found == "whole", before, False)
    others["a"] = ""
    await passing
    assert await state_of(store) == await state_of(call.client)


@pytest.mark.parametrize("ending", ["its share is mounted", "another replica compares"])
async def test_several_replicas_whose_shares_are_all_missing_wait(tmp_path, monkeypatch, ending):
    monkeypatch.setattr(start_gate, "STORAGE_S", 0.0)
    monkeypatch.setattr(start_gate, "RETRY_S", 0.01)
    monkeypatch.setattr(start_gate, "_read_unless_it_hangs", partial(asyncio.to_thread, read_copy))
    config, call = with_copies(tmp_path, 3)[0], await founded()
    image, said = copy.deepcopy(call.client), []
    await revoke_farm(call, "farm-0")
    await OutsideCopy(config, call.client, CLOCK).catch_up()
    (tmp_path / "a").rename(tmp_path / "unmounted")
    others = dict.fromkeys("bc", f"/mnt/copy {start_gate.CANNOT_VOUCH}")
    passing = asyncio.create_task(pass_the_gate(monkeypatch, config, image, said.append, others))
    await until(lambda: len(said) > 3 or passing.done())
    assert "Mount its storage" in said[-1] and not passing.done()
    if ending == "its share is mounted":
        (tmp_path / "unmounted").rename(tmp_path / "a")
    else:
        others["b"] = ""
    await passing
    assert (await state_of(image) == await state_of(call.client)) == (ending == "its share is mounted")


async def test_a_copy_that_was_given_up_as_lost_is_not_waited_for(tmp_path, monkeypatch):
    (config,), store = with_copies(tmp_path), (await founded()).client
    await OutsideCopy(config, store, CLOCK).catch_up()
    (tmp_path / "a").unlink()
    Path(config.member.data_dir, "outside-copy").unlink()
    save(new := tmp_path / "new", Backup(config.member.cluster_id, NOW_S, await read_store(store)))
    moved, said = replace(config, outside_copy=str(new)), []
    async with in_background(pass_the_gate(monkeypatch, moved, store, said.append)):
        await until(lambda: len(said) > 1)
    assert "can't vouch" in said[1]  # A first image has no mark either, and names an abandoned copy.
    new.write_bytes(b"")
    await pass_the_gate(monkeypatch, moved, store)
    await OutsideCopy(moved, store, CLOCK).catch_up()
    assert new.stat().st_size


@pytest.mark.parametrize(("before", "after"), [(None, "b"), ("a", "b"), ("a", None)])
async def test_a_folder_from_before_the_copy_was_moved_catches_up_with_the_new_one(
    tmp_path, monkeypatch, before, after
):
    (config,), call = configs_from_init(tmp_path), await founded()
    for name in filter(None, (before, after)):
        (tmp_path / name).touch()
    old, new = (
        with_a_witness(replace(config, outside_copy=each and str(tmp_path / each)))
        for each in (before, after)
    )
    await OutsideCopy(old, call.client, CLOCK).catch_up()
    image = copy.deepcopy(call.client)
    shutil.copytree(data := config.member.data_dir, tmp_path / "image")
    await revoke_farm(call, "farm-0")
    await OutsideCopy(new, call.client, CLOCK).catch_up()
    shutil.rmtree(data)
    (tmp_path / "image").rename(data)
    await pass_the_gate(monkeypatch, old, image)
    assert await state_of(image) == await state_of(call.client)


async def test_a_draft_that_a_crash_left_is_deleted(tmp_path):
    ours, anothers = (tempfile.mkdtemp(prefix=f".{name}.", dir=tmp_path) for name in ("a", "a.b"))
    for folder in ours, anothers:
        os.close(tempfile.mkstemp(dir=folder)[0])
    await OutsideCopy(*with_copies(tmp_path), (await founded()).client, CLOCK).catch_up()
    assert [Path(each).exists() for each in (ours, anothers)] == [False, True]


async def test_changes_that_wait_together_share_one_write(tmp_path):
    store, looks = Member((await founded()).client), itertools.count()

    async def go_on_with_a_round(operations):
        if Get(layout.NOTICE) in operations:
            store.store.put(KEYS.tip, encode(Tip(round=1, number=next(looks))))

    store.before, outside = go_on_with_a_round, OutsideCopy(*with_copies(tmp_path), store, CLOCK)
    await asyncio.gather(*(outside.catch_up() for _ in range(20)))
    assert next(looks) == 1


async def test_with_no_state_folder_only_several_replicas_start_without_a_file(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_STATE_HOME", os.devnull)
    assert not with_a_witness(configs_from_init(tmp_path / "three", 3)[0]).outside_copy
    with pytest.raises(BadConfig, match="not a folder that this user can write to"):
        with_a_witness(*configs_from_init(tmp_path / "one"))
    (config,) = with_copies(tmp_path)
    (tmp_path / "a").unlink()
    with pytest.raises(OSError, match="Mount its storage"):
        await catch_up(config, Etcd(), CLOCK, 0)


async def test_a_default_copy_among_three_is_made_again_and_holds_up_no_change(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_STATE_HOME", str(state := tmp_path / "state"))
    config = with_a_witness(configs_from_init(tmp_path, 3, "a.example")[0])
    await (spare := OutsideCopy(config, store := (await founded()).client, CLOCK)).catch_up()
    shutil.rmtree(state)
    await confirm(config, store, spare)
    await OutsideCopy(config, (await founded()).client, CLOCK).catch_up()
    assert Path(config.outside_copy).exists()


async def test_a_copy_from_before_a_future_round_was_withdrawn_does_not_bring_it_back(tmp_path):
    config, store = with_copies(tmp_path, 3)[0], (await founded()).client
    store.put(KEYS.tip, encode(Tip(round=9000)))
    await OutsideCopy(config, store, CLOCK).catch_up()
    assert await withdraw_future_rounds(store, "feeder", 0, first_round=5)
    before = dict(store.items)
    await catch_up(config, store, CLOCK, 0)
    assert store.items == before


@pytest.mark.parametrize("doubt", ["NO_QUORUM", "COMPARING"])
async def test_a_replica_that_answers_but_never_compares_is_passed_over(tmp_path, monkeypatch, doubt):
    async def survey(*_):
        stuck = Status("a", "", "waiting", copy_doubt=getattr(start_gate, doubt))
        return {"a": stuck} | {name: Status(name, "", "voting") for name in "bc"}

    monkeypatch.setattr(SupervisorClient, "survey", survey)
    monkeypatch.setattr(start_gate, f"{doubt}_S", 0.2)
    await asyncio.wait_for(until_all_have_compared(configs_from_init(tmp_path, 3)[1].member), 30)


@pytest.mark.parametrize("key", [KEYS.head, layout.FEEDERS, layout.GAP])
async def test_a_record_that_a_thief_spoilt_only_fails_the_copy(tmp_path, key):
    config, store = with_copies(tmp_path, 3)[0], (await founded()).client
    store.put(key, b"\x01junk")
    with pytest.raises(Unavailable, match="can't be read"):
        await OutsideCopy(config, store, CLOCK).catch_up()


async def test_a_disk_that_was_given_up_catches_up_though_it_once_had_a_restore(tmp_path):
    (config,), old = with_copies(tmp_path), await founded()
    backup = await backup_of(old)
    await restore(old.client, backup, "me", NOW_S, force=False)
    await restore(new := Etcd(), backup, "me", NOW_S, force=False, recovery_epoch=7)
    await revoke_farm(RequestContext("me", new, None, CLOCK, None), "farm-0")
    await OutsideCopy(config, new, SimulatedClock(time.time())).catch_up()
    await catch_up(config, old.client, CLOCK, 0)
    assert await state_of(old.client) == await state_of(new)


async def test_a_share_that_hangs_in_mid_read_is_given_up_among_three(tmp_path, monkeypatch):
    monkeypatch.setattr(start_gate, "STORAGE_S", 0.2)
    config = with_copies(tmp_path, 3)[0]
    (tmp_path / "a").unlink()
    os.mkfifo(tmp_path / "a")
    with (tmp_path / "a").open("r+b", buffering=0) as share, pytest.raises(TimeoutError, match="storage"):
        share.write(b"l")
        await asyncio.wait_for(catch_up(config, Etcd(), CLOCK, 0), 20)


async def test_a_restored_head_has_its_votes_and_not_the_old_disks_digest(tmp_path, head):
    (config,), store = with_copies(tmp_path), (await founded()).client
    store.put(KEYS.digest, b"of no head")
    image = copy.deepcopy(store)
    store.put(KEYS.head, head)
    store.put(vote := KEYS.vote(bytes(32)), b"a vote")
    await OutsideCopy(config, store, CLOCK).catch_up()
    await catch_up(config, image, CLOCK, 0)
    assert {KEYS.head, vote} <= image.items.keys() and KEYS.digest not in image.items


def test_a_replica_starts_after_the_shares_that_may_hold_its_outside_copy():
    unit = (Path(__file__).parents[2] / "deploy/systemd/lowmere-replica.service").read_text()
    assert any(line.startswith("After=") and "remote-fs.target" in line for line in unit.splitlines())
