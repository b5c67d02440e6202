"""etcd holds every key in memory, so what is kept for ever must not take a key a round."""

import asyncio
import itertools

import pytest

from lowmere.core.protocol.codec import encode
from lowmere.store import backup, layout, pages, versions
from lowmere.store.client import Get, Put
from lowmere.store.restore import plan
from lowmere.store.versions import digests_in, pack_oldest
from tests.hostile.api import Member, serving
from tests.schedules.etcd import Etcd

KEYS = layout.FeederKeys("feeder")
ALL = Get(KEYS.version(0), KEYS.version(layout.LAST))


def publish(store: Etcd, numbers) -> dict[int, bytes]:
    digests = {number: number.to_bytes(32) for number in numbers}
    store.apply((), [Put(KEYS.version(number), digest) for number, digest in digests.items()], ())
    return digests


async def packed(store: Etcd) -> dict[str, bytes]:
    while await pack_oldest(store, KEYS):
        pass
    return await pages.read_span(store, ALL)


@pytest.fixture
def small_packs(monkeypatch):
    monkeypatch.setattr(versions, "PACK", 3)
    monkeypatch.setattr(pages, "PAGE_KEYS", 2)


async def test_a_years_digests_take_no_more_than_a_key_a_day():
    digests = publish(store := Etcd(), range(1, 8761))
    first = await packed(store)
    digests |= publish(store, range(8761, 2 * 8760 + 1))
    second = await packed(store)
    assert len(first) < 2 * versions.PACK + 365 and len(second) - len(first) <= 365
    assert digests_in(second) == digests


async def test_a_running_replica_packs_them(tmp_path, monkeypatch, small_packs):
    monkeypatch.setattr(versions, "PACK_EVERY_S", 0.01)
    async with serving(tmp_path, monkeypatch) as scene, asyncio.timeout(60):
        digests = publish(scene.store, range(1, 10))
        while len(held := await pages.read_span(scene.store, ALL)) > 5:
            await asyncio.sleep(0.01)
    assert digests_in(held) == digests


async def test_a_backup_lacks_none_wherever_they_are_packed_while_it_reads(small_packs):
    for moment in range(25):
        digests, count = publish(store := Etcd(), range(1, 10)), itertools.count()

        async def pack(_, store=store, count=count, moment=moment):
            if next(count) == moment:
                await packed(store)

        (member := Member(store)).before = pack
        assert digests_in(await backup.read_store(member)) == digests


@pytest.mark.parametrize("is_packed", [False, True])
async def test_a_restore_adds_what_a_packed_store_lacks(small_packs, is_packed):
    digests = publish(earlier := Etcd(), range(1, 10))
    saved = await (packed(earlier) if is_packed else pages.read_span(earlier, ALL))
    digests |= publish(store := Etcd(), [1, 3, *range(10, 20)])
    store.apply((), plan(await packed(store) | {layout.SETTINGS: encode(0)}, saved), ())
    assert digests_in(await packed(store)) == digests


async def test_a_digest_that_is_restored_during_the_packing_is_not_deleted(small_packs):
    digests = publish(store := Etcd(), [1, *range(3, 9)])

    async def restore(operations):
        if isinstance(operations[0], Put):
            digests.update(publish(store, [2]))

    (member := Member(store)).before = restore
    assert not await pack_oldest(member, KEYS)
    assert digests_in(await packed(store)) == digests
