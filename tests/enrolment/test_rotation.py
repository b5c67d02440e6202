"""Rotating farms' keys on real replicas."""

import asyncio
import contextlib
import itertools
import os
import shutil
import zlib
from functools import partial
from pathlib import Path

import pytest
from msgspec.structs import replace

from lowmere.client.connection import dialler
from lowmere.core.protocol.codec import decode
from lowmere.core.protocol.key_changes import sign_key_change
from lowmere.core.protocol.messages import Check, Hello, Rejected, Renew, Rotate
from lowmere.core.protocol.records import Evidence
from lowmere.core.secagg.mask_keys import Invitation, mask_public_key
from lowmere.farm import keys as key_files
from lowmere.farm import rotation
from lowmere.farm.config import check_farm, read_farm_config
from lowmere.farm.joining import join
from lowmere.farm.rotation import KeyRotator
from lowmere.farm.round_client import RoundClient
from lowmere.farm.status import claim
from lowmere.operator import Client, invitations
from lowmere.operator.connection import Connection
from lowmere.replica.owner.roster_sync import MAX_ROTATIONS
from lowmere.runtime.clock import WallClock
from lowmere.runtime.pki.authority import fingerprint, load_key
from lowmere.store import layout
from lowmere.store.client import under
from lowmere.store.credentials import read_register
from tests.deployment.coop import eventually, in_background, store_of, until
from tests.deployment.farms import with_flat_history
from tests.enrolment.conftest import coop_of_pairs

pytestmark = pytest.mark.cluster
REPLICAS, FEEDERS = 3, ["one", "own", "crash", "lost", "thief", "asks", "fork", "sync"]


def copy_of(coop, site_id):
    folder = coop.folder / f"{site_id}-{len(list(coop.folder.iterdir()))}"
    shutil.copytree(coop.folder / site_id, folder, ignore=shutil.ignore_patterns("data"))
    return read_farm_config(folder / "farm.toml")


def parts(farm):
    tls = farm.tls.client()
    controller = with_flat_history(RoundClient(farm, WallClock(), dialler(tls)))
    return controller, KeyRotator(farm, controller, tls)


@contextlib.asynccontextmanager
async def running(coop, *farms, made=None):
    made = made or [parts(farm) for farm in farms]
    async with in_background(*(each.run() for farm, rotator in made for each in (farm.link, rotator))):
        await until(lambda: not any(farm.machine.trust.rebooted for farm, _ in made))
        yield [farm for farm, _ in made]


async def hears_a_round(coop, controller):
    heard = controller.machine.heard_round
    await until(lambda: controller.link.owner and controller.machine.heard_round > heard + 1)


async def test_the_operator_rotates_one_farm_and_its_old_keys_are_refused(coop):
    farm, other = coop.join("one-1"), coop.join("one-2")
    old, others_card = copy_of(coop, "one-1"), other.identity().card
    coop.ask("farms", "rotate", "one-1")
    assert "yet to rotate" in coop.run("farms", "list", "--feeder=one").stdout
    async with running(coop, farm, other) as (controller, _):
        await until(lambda: not coop.farms("one")["one-1"]["must_rotate"])
        await hears_a_round(coop, controller)
    card, changes = farm.identity().card, farm.key_files().rotations().changes
    assert card.key != old.identity().card.key and other.identity().card == others_card
    for first in None, Hello(card, True, key_changes=changes), Renew(card), Renew(old.identity().card):
        assert isinstance(await coop.greeting(old, first), Rejected)
    assert isinstance(await coop.greeting(farm, Hello(old.identity().card, True)), Rejected)
    assert ("farm one-1", "rotated keys") in [(each["who"], each["what"]) for each in coop.ask("changes")]
    assert "no keys to rotate" in coop.run("farms", "rotate", "own-2").stderr

    def secrets_of(config):
        return [Path(path).read_bytes() for path in (config.secret, config.tls.key)]

    def held_in(folder):
        return b"".join(path.read_bytes() for path in folder.rglob("*") if path.is_file())

    at_the_farm, at_replicas = held_in(coop.folder / "one-1"), held_in(coop.folder / "coop/replicas/r0")
    assert not any(secret in at_the_farm for secret in secrets_of(old))
    assert not any(secret in at_replicas for secret in secrets_of(farm))
    assert {Path(path).stat().st_mode & 0o777 for path in (farm.secret, farm.tls.key)} == {0o600}


async def test_a_farm_rotates_by_its_own_command_whether_or_not_it_is_running(coop):
    farm, path = coop.join("own-1"), coop.folder / "own-1/farm.toml"
    (path.parent / "meter.csv").write_text(
        "time,demand_kw,solar_kw\n" + "".join(f"2026-01-01T{hour:02}:00Z,5,0\n" for hour in range(24))
    )
    path.write_text(path.read_text() + "\n[driver]\nkind = 'trace'\npath = 'meter.csv'\n")
    first = copy_of(coop, "own-1")
    assert coop.ask("farm", "rotate", path) == {"rotated": False}
    program = coop.start("farm", "run", path)
    await until(lambda: farm.key_files().rotations().changes)
    while await coop.admits(first):
        await asyncio.sleep(0.5)
    second = copy_of(coop, "own-1")
    assert coop.ask("farm", "rotate", path) == {"rotated": True}
    eventually(
        lambda: (
            '"connected_to":null' not in coop.run("farm", "status", path, "--json").stdout.replace(" ", "")
        )
    )
    assert not await coop.admits(second)
    assert program.poll() is None
    program.terminate()


async def test_a_crash_after_any_write_leaves_a_farm_that_starts_and_is_admitted(coop, monkeypatch):
    farm, write = coop.join("crash-1"), key_files.write_atomically
    for writes in range(6):
        before, written = farm.identity().card, itertools.count()

        def write_or_crash(*arguments, written=written, writes=writes):
            if (number := next(written)) < writes:
                write(*arguments)
            if number + 1 >= writes:
                raise KeyError("the power is cut")

        with monkeypatch.context() as patch, pytest.raises(KeyError):
            patch.setattr(key_files, "write_atomically", write_or_crash)
            await parts(farm)[1]._rotate()
        check_farm(coop.folder / "crash-1/farm.toml", farm)
        assert (farm.identity().card == before) == (writes == 0)
        async with coop.running(farm):
            pass


async def test_a_store_that_has_lost_rotations_learns_them_again_from_the_farm(coop):
    farm = coop.join("lost-1")
    old = copy_of(coop, "lost-1")
    async with store_of(coop.configs["r0"], 30) as client:
        before = await read_register(client, "lost")
        for _ in range(2):
            await parts(farm)[1]._rotate()
            async with coop.running(farm):
                pass
        await client.txn([], [before.put({})])
    assert await coop.admits(old)
    async with coop.running(farm):
        assert not await coop.admits(old)


async def test_no_rotation_is_taken_from_old_or_revoked_keys_or_to_a_card_that_keepers_would_refuse(coop):
    farm, victim = coop.join("thief-1"), coop.join("thief-2").identity().card
    thief, old = copy_of(coop, "thief-1"), copy_of(coop, "thief-1")
    await parts(thief)[1]._rotate()  # It has its certificate and its proof, and holds them back.
    invitation = decode(farm.key_files().invitation.read_bytes(), Invitation)
    old_key, new_key = load_key(coop.folder / old.tls.key), load_key(coop.folder / thief.tls.key)

    def hello(mask_key, signer=old_key):
        card = invitation.card(mask_key)
        change = sign_key_change(signer, fingerprint(new_key.public_key()), card)
        old_der = thief.key_files().rotations().changes[0].old_key
        return Hello(card, True, key_changes=(replace(change, old_key=old_der),))

    fresh = mask_public_key(os.urandom(32))
    for bad in hello(victim.key), hello(bytes(32)), hello(fresh, signer=new_key):
        assert isinstance(await coop.greeting(thief, bad), Rejected)
    assert await coop.admits(farm)

    await parts(farm)[1]._rotate()
    async with coop.running(farm):
        assert isinstance(await coop.greeting(thief, hello(fresh)), Rejected)
    await parts(farm)[1]._rotate()
    assert coop.post("farms/thief-1/revoke") is None
    assert "revoked" in (await coop.greeting(farm, parts(farm)[0].hello())).detail


async def test_a_thief_that_rotates_first_is_shut_out_with_the_farm_until_that_joins_again(coop):
    farm = coop.join("fork-1")
    thief = copy_of(coop, "fork-1")
    for each in farm, thief:
        await parts(each)[1]._rotate()
    async with running(coop, thief) as (controller,):
        assert (await coop.greeting(farm, parts(farm)[0].hello())).is_shut_out
        await until(lambda: not controller.link.owner)
    assert "revoked" in (await coop.greeting(thief, parts(thief)[0].hello())).detail
    assert any("its folder has been copied" in each["what"] for each in coop.ask("changes"))
    again = coop.join("fork-1", "fork-1-again")
    assert isinstance(await coop.greeting(thief, parts(thief)[0].hello()), Rejected)
    assert await coop.admits(again)


async def test_an_owner_can_ask_for_only_so_many_rotations(coop):
    farm = coop.join("asks-1")
    for _ in range(rotation.MAX_ASKED + MAX_ROTATIONS):
        async with coop.running(farm):
            pass
        controller, rotator = parts(farm)
        controller.hear(Rotate(bytes(32)))
        assert not rotator._is_due()
        controller.hear(Rotate(controller.card.key))
        if rotator._is_due():
            await rotator._rotate()
    assert len(farm.key_files().rotations().changes) == rotation.MAX_ASKED


async def test_each_of_many_rotations_in_one_round_is_confirmed_only_once_the_old_keys_are_refused(tmp_path):
    with contextlib.ExitStack() as stack:
        coop = coop_of_pairs(tmp_path, stack, 1, ["many"], round_s=3600)
        farm = coop.join("many-1")
        stack.callback(os.close, claim(Path(farm.data_dir)))
        controller, rotator = parts(farm)
        async with in_background(controller.link.run(), rotator.run()):
            await until(lambda: controller.link.owner)
            for _ in range(MAX_ROTATIONS + 1):
                old = copy_of(coop, "many-1")
                assert await asyncio.to_thread(rotation.request_rotation, farm, 300)
                assert not await coop.admits(old)
            await until(lambda: controller.link.owner)


async def test_a_farms_own_rotations_do_not_use_those_up(coop):
    farm = coop.join("asks-2")
    for _ in range(rotation.MAX_ASKED):
        async with coop.running(farm):
            pass
        assert not rotation.request_rotation(farm, 0)
        await parts(farm)[1]._rotate()
    controller, rotator = parts(farm)
    assert not rotator._is_due()
    controller.hear(Rotate(controller.card.key))
    assert rotator._is_due()


def joined_feeder(coop, feeder_id):
    """Enough farms for a secure sum, by their ids."""
    assert coop.post("feeders", feeder_id=feeder_id, cap_kw=2000) is None
    figures = {"battery_kwh": 100, "battery_kw": 50, "efficiency": 0.95, "wear_per_kwh": 0.03}
    figures |= {"feeder_id": feeder_id, "share_kw": 50, "import_kw": 200}
    site_ids = [f"{feeder_id}-{number}" for number in range(12)]
    for site_id in site_ids:
        assert coop.post("farms", site_id=site_id, **figures) is None
    listed = Client(coop.operator).farms.list(feeder_id)
    (tokens,) = invitations.invite(Connection(coop.operator), coop.operator.with_name("keys"), 1, listed, {})
    for site_id, token in tokens.items():
        join(token, coop.folder / site_id)
    return {site_id: read_farm_config(coop.folder / site_id / "farm.toml") for site_id in site_ids}


async def publishes(coop, controllers):
    await until(lambda: all(each.link.owner for each in controllers))
    version = max(each.machine.version for each in controllers)
    await until(lambda: all(each.machine.version > version + 1 for each in controllers))


async def named_on(coop, feeder_id):
    async with store_of(coop.configs["r0"], 30) as client:
        (items,) = await client.read(under(f"{layout.EVIDENCE}{feeder_id}/"))
    assert items
    return {site_id for item in items for site_id in decode(zlib.decompress(item.value), Evidence).named}


async def test_farms_that_change_keys_in_the_middle_of_a_check_are_not_blamed(coop):
    farms = list(joined_feeder(coop, "midway").values())
    made = [parts(farm) for farm in farms]
    async with running(coop, made=made) as controllers:
        await publishes(coop, controllers)
        cards = {each.card for each in controllers}
        for farm in farms[1:]:  # Their controllers go on with the old keys, which are in memory.
            await parts(farm)[1]._rotate()

        def hear(message, controller, rotator):
            if isinstance(message, Check) and controller.card in cards:
                del controller.hear
                if controller is controllers[0]:
                    return None  # The check waits for it, and so stays open.
                asyncio.get_running_loop().call_later(
                    0.02, asyncio.ensure_future, rotator._use_keys_on_disk()
                )
            return RoundClient.hear(controller, message)

        for controller, rotator in made:
            controller.hear = partial(hear, controller=controller, rotator=rotator)
        await until(lambda: not any(each.card in cards for each in controllers[1:]))
        await hears_a_round(coop, controllers[0])
        assert await named_on(coop, "midway") == set()
        await publishes(coop, controllers)


async def test_all_farms_rotate_while_their_owner_is_killed_and_rounds_go_on(coop):
    farms = joined_feeder(coop, "all")
    async with running(coop, *farms.values()) as controllers:
        await publishes(coop, controllers)
        for kills in False, True:
            old, cards = [copy_of(coop, site_id) for site_id in farms], {each.card for each in controllers}
            assert await named_on(coop, "all") == set()
            owner = await asyncio.to_thread(coop.owner_of, "all")
            asking = asyncio.create_task(asyncio.to_thread(coop.run, "farms", "rotate", "--all"))
            await until(lambda cards=cards: any(each.card not in cards for each in controllers))
            if kills:
                coop.replicas[owner].process.kill()
            # It may still be asking the other feeders, through the replica that was killed, and then says so.
            done = await asking
            assert not done.returncode or (kills and "may or may not have been made" in done.stderr), (
                done.stderr
            )
            await until(lambda cards=cards: not any(each.card in cards for each in controllers))
            await publishes(coop, controllers)
            assert not any(farm["must_rotate"] for farm in coop.farms("all").values())
            assert not any([await coop.admits(each) for each in old])
    coop.replicas[owner].start()  # The module's other tests share this cluster, in any order.
    coop.await_quorum()


def test_a_request_to_rotate_is_on_the_disk_before_it_is_confirmed(coop, monkeypatch):
    farm, synced = coop.join("sync-1"), []
    monkeypatch.setattr(os, "fsync", lambda descriptor: synced.append(os.fstat(descriptor).st_ino))
    assert not rotation.request_rotation(farm, 0)
    request = Path(farm.data_dir, rotation.REQUEST)
    assert {each.stat().st_ino for each in (request, *request.parents[:2])} <= set(synced)
