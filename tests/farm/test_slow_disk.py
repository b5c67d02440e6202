"""A farm whose disk is slow or has stalled. Its battery is still steered, and it says nothing unsaved."""

import asyncio
import random
import threading

import pytest
from msgspec.structs import replace

from lowmere.core.protocol.messages import Ack, FallBack, SiteConfig, SiteConfigAck
from lowmere.farm.instructions import OVERDUE_S
from lowmere.farm.rotation import KeyRotator
from lowmere.farm.state_file import StateFile
from tests.farm.rig import SITE, Rig


@pytest.fixture
async def rig(tmp_path, monkeypatch):
    """It charges under round 1. Its saves then wait for `is_back`, and `sent` has the replies that waited."""

    async def send(message):
        rig.sent.append(message)

    rig, save = Rig(tmp_path), StateFile.save
    rig.waits_for_disk, rig.sent, rig.is_back = False, [], threading.Event()
    await rig.boot()
    rig.client = rig.program.round_client
    rig.client.link.send = send
    rig.publish()
    await saved(rig)
    await rig.run(9)
    assert rig.battery_kw > 0 and rig.sent == [Ack(1, 1)]
    rig.sent.clear()
    monkeypatch.setattr(StateFile, "save", lambda *arguments: rig.is_back.wait(60) and save(*arguments))
    yield rig
    rig.is_back.set()
    await saved(rig)


async def saved(rig):
    await rig.program._files.flush()
    await asyncio.sleep(0)


async def test_an_outcome_is_taken_up_and_acknowledged_once_a_slow_disk_has_it_and_not_before(rig):
    assert rig.open(2), "an update needs no disk"
    rig.hear_outcome(2)
    await asyncio.sleep(3 * OVERDUE_S)
    rig.commands.clear()
    await rig.run(6)
    live = await rig.program.describe()
    assert live.round == 1 and "for a write" in live.troubles["disk"] and rig.commands and not rig.sent

    rig.is_back.set()
    await saved(rig)
    assert rig.sent == [Ack(2, 2)] and rig.client.machine.heard_round == 2 and not rig.client.save_trouble


async def test_restrictions_hold_while_the_disk_is_stalled_and_are_saved_with_the_outcome(rig):
    rig.time_s += 3600
    rig.hear_outcome(2)
    rig.client.hear(FallBack(2))
    rig.client.hear(SiteConfig(replace(SITE, share_kw=21.0), 0, 7))
    await asyncio.sleep(OVERDUE_S + 0.1)
    await rig.run(6)
    assert (await rig.program.describe()).within_kw == 21 and not rig.sent

    rig.is_back.set()
    await saved(rig)
    assert rig.sent == [Ack(2, 2), SiteConfigAck(7)]
    await rig.boot()
    machine = rig.program.round_client.machine
    assert (machine.heard_round, machine.site.share_kw) == (2, 21)


async def test_a_new_owner_gets_no_reply_to_what_the_last_one_asked(rig):
    rig.publish(2)
    rig.client.hello()
    rig.is_back.set()
    await saved(rig)
    assert rig.client.machine.heard_round == 2 and not rig.sent


async def test_a_save_that_fails_in_the_background_is_not_acknowledged(rig, monkeypatch):
    def fail(*_):
        raise OSError("the disk is full")

    monkeypatch.setattr(StateFile, "save", fail)
    rig.publish(2)
    await saved(rig)
    assert rig.client.machine.heard_round == 1 and not rig.sent and "full" in rig.client.save_trouble


async def test_a_rotation_on_a_stalled_disk_holds_up_no_turn(rig, monkeypatch):
    monkeypatch.setattr("lowmere.farm.keys.KeyFiles.finish", lambda _: rig.is_back.wait(60))
    rotator = KeyRotator(rig.config, rig.client, rig.config.tls.client())
    finishing = asyncio.create_task(rotator._use_keys_on_disk())
    await rig.run(6)
    assert not finishing.done()
    rig.is_back.set()
    await finishing


async def test_addresses_and_a_wrong_clock_wait_for_no_stalled_disk_and_land_later(rig, monkeypatch):
    waits = []
    monkeypatch.setattr("os.fsync", lambda _: waits.append(rig.is_back.wait(30)))
    for address in "moved:1", "moved:2":
        rig.client.link.addresses.learn([[address]], random.Random(0))
    rig.open(1, skew_s=3600)
    rig.is_back.set()
    await saved(rig)
    await rig.boot()
    assert waits and all(waits) and "moved:2" in rig.program.round_client.link.addresses.all()
    assert rig.program.round_client.clock_is_wrong
