"""What `rounds` says of a backup's last round, if no majority signed it (RND-3)."""

import asyncio
import zlib
from types import SimpleNamespace

import msgspec
import pytest
from msgspec.structs import replace

from lowmere.core.protocol.codec import encode
from lowmere.replica.api.backup import take_backup
from lowmere.replica.api.routes import RequestContext
from lowmere.store.backup import Backup, awaiting_votes, read_store, unpack
from lowmere.store.catalogue import Bootstrap, found, put_tariff
from lowmere.store.restore import restore
from lowmere.store.versions import pack_oldest
from tests.coordinator import test_stored_versions
from tests.coordinator.test_stored_versions import KEYS, A, B, C, in_virtual_time, read_evidence, refuse_as
from tests.protocol.world import SETTINGS, TARIFF
from tests.upgrade.test_stored_data import OldData

cluster = test_stored_versions.cluster


@in_virtual_time
async def test_a_round_that_an_empty_store_ran_before_a_restore_makes_no_version_published(cluster):
    await cluster.found(A, B, C)
    cluster.stop_signer(B), cluster.stop_signer(C)
    await cluster.until(2, 60)
    votes = {own: cluster.items[KEYS.vote(own.public_key)].value for own in (B, C)}
    refuse_as(cluster, B, C)
    await cluster.until(2, 120)
    for own, vote in votes.items():
        cluster.put(KEYS.vote(own.public_key), vote)
        cluster.start_signer(own)
    await cluster.until(4, 60)
    (after,) = await read_evidence(cluster, "feeder", 3, limit=1)
    of_an_empty_store = replace(after, base_version=0, version=None, policy=None)
    cluster.put(KEYS.evidence(3), zlib.compress(encode(of_an_empty_store)))
    assert (await cluster.rounds())[2] == ("unsigned", 1)


@pytest.mark.parametrize("fate", ["signed", "signed after the backup", "never signed", "given up"])
@pytest.mark.parametrize("has_farms", [False, True], ids=["no farm finds the empty store", "all do"])
@in_virtual_time
async def test_a_restore_says_what_became_of_the_backups_last_round(cluster, fate, has_farms):
    await cluster.found(A, B, C)
    if fate != "signed":
        cluster.stop_signer(B), cluster.stop_signer(C)
    await cluster.until(2, 60)
    backup = Backup("test", cluster.now_s(), await read_store(cluster))
    if fate == "given up":
        backup.values[KEYS.unsigned(2)] = b""
    if fate.startswith("signed"):
        cluster.start_signer(B)
    await cluster.until(2, 120)

    cluster.owning.cancel()
    cluster.items.clear()
    await found(cluster, Bootstrap(SETTINGS, (cluster.world.terms.feeder,)))
    await put_tariff(cluster, TARIFF)
    for own in A, B, C:
        del cluster.disks[own.public_key]
        cluster.start_signer(own)
    await cluster.take_over()
    for farm in () if has_farms else cluster.farms.values():
        farm.close()
    await cluster.until(4, 600)
    assert KEYS.evidence(4) in cluster.items and KEYS.evidence(2) not in cluster.items

    await restore(cluster, backup, "anna", cluster.now_s(), force=True)
    await cluster.take_over()
    await cluster.until(6, 60)
    endings = {"never signed": ("unknown", 1), "given up": ("unsigned", 1)}
    assert (await cluster.rounds())[2] == endings.get(fate, ("published", 2))


@pytest.mark.parametrize("is_signed", [True, False])
@in_virtual_time
async def test_a_backup_waits_a_moment_for_signatures_that_are_on_their_way(cluster, monkeypatch, is_signed):
    async def in_this_thread(work, *arguments):  # Virtual time can't wait for another.
        return work(*arguments)

    monkeypatch.setattr(asyncio, "to_thread", in_this_thread)
    await cluster.found(A, B, C)
    cluster.stop_signer(B), cluster.stop_signer(C)
    await cluster.until(2, 60)
    if is_signed:
        asyncio.get_running_loop().call_later(0.1, cluster.start_signer, B)
    config = SimpleNamespace(member=SimpleNamespace(cluster_id="test"))
    answer = await take_backup(RequestContext("anna", cluster, config, cluster, None))
    assert any(awaiting_votes(unpack(answer.body).values)) != is_signed


@in_virtual_time
async def test_an_older_release_marked_no_version_so_the_next_base_shows_it(cluster):
    await cluster.found(A, B, C)
    await cluster.until(3, 60)
    released = OldData("0.4.1").under(KEYS.evidence(0).rpartition("/")[0])
    stored = (zlib.decompress(each)[1:] for each in released.values())
    in_format_1 = next(each for each in map(msgspec.msgpack.decode, stored) if each["version"])
    for each in await read_evidence(cluster, "feeder"):
        older = in_format_1 | {"round": each.round, "version": each.round}
        older |= {"base_version": 2 if each.round == 3 else 0, "marks_unsigned": False}
        cluster.put(KEYS.evidence(each.round), zlib.compress(b"\x01" + msgspec.msgpack.encode(older)))
    assert await cluster.rounds() == {1: ("unsigned", 0), 2: ("published", 2), 3: ("published", 3)}


@in_virtual_time
async def test_an_old_backup_unsigns_no_version_whose_digest_has_been_packed(cluster, monkeypatch):
    monkeypatch.setattr("lowmere.store.versions.PACK", 2)
    await cluster.found(A, B, C)
    cluster.stop_signer(B), cluster.stop_signer(C)
    await cluster.until(2, 60)
    backup = Backup("test", cluster.now_s(), await read_store(cluster))
    cluster.start_signer(B)
    await cluster.until(4, 60)
    assert await pack_oldest(cluster, KEYS)
    for round in 1, 2, 3:  # as they are after 720 rounds
        del cluster.items[KEYS.evidence(round)]
    await restore(cluster, backup, "anna", cluster.now_s(), force=False)
    assert (await cluster.rounds())[2] == ("published", 2)
