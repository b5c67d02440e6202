"""History leaves the store, and is never lost or misjudged. Only the store and the links are models."""

import asyncio
import contextlib
import copy
import io
import itertools
import os
import random
import shutil
import zlib
from pathlib import Path
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from lowmere.core.grid.site import DAY
from lowmere.core.protocol.codec import encode
from lowmere.errors import UserError
from lowmere.replica.api.enrolment import revoke_farm
from lowmere.replica.api.routes import RequestContext
from lowmere.replica.history import History
from lowmere.replica.outside_copy import OutsideCopy, read_copy
from lowmere.replica.start_gate import catch_up
from lowmere.store import archiver, layout, versions
from lowmere.store.archiver import Archiver
from lowmere.store.audit import AuditEvent, change, read_changes
from lowmere.store.backup import Backup, pack, read_store
from lowmere.store.backup_file import parts_of, read_backup
from lowmere.store.client import Delete, Get, Put, StoreUnavailable, under
from lowmere.store.divergence import has_lost, with_segments_opened
from lowmere.store.draws import add_draws, read_draws
from lowmere.store.feeder_log import Tip, count_evidence, read_evidence, withdraw_future_rounds
from lowmere.store.recovery_marker import RecoveryMarker
from lowmere.store.restore import restore
from lowmere.store.segments import (
    Lacking,
    MissingHistory,
    SegmentFolder,
    lacking_in,
    segments_in,
)
from lowmere.store.versions import digests_in, pack_oldest
from tests.coordinator.test_proof import draw
from tests.deployment.coop import in_background, until
from tests.hostile.api import Member
from tests.protocol.test_signer import KEYS
from tests.protocol.world import SETTINGS
from tests.schedules.etcd import Etcd
from tests.store import test_copied_versions
from tests.store.test_catching_up import CLOCK, random_change, with_copies

first, store = test_copied_versions.first, test_copied_versions.store


@pytest.fixture(autouse=True)
def small_segments(monkeypatch):
    for name, size in {"ROUNDS": 4, "DAYS": 2, "PACKS": 2, "ENTRIES": 3, "LATEST_ENTRIES": 2}.items():
        monkeypatch.setattr(archiver, name, size)
    monkeypatch.setattr(versions, "PACK", 2)


class Coop:
    """Replicas whose supervisors serve their disks, and a store with a past."""

    def __init__(self, folder: Path, monkeypatch, store, count: int = 3) -> None:
        self.store, self.configs, self.down = store, with_copies(folder, count), set()
        self.names, self.round = [each.member.name for each in self.configs], 0
        self.histories = list(map(History, self.configs))
        for each in self.configs:
            Path(each.outside_copy).touch()

        async def ask(_, peer, segment, link):
            file = self.histories[self.names.index(peer.name)].disk.file(segment.kind, segment.digest)
            if peer.name in self.down or not file.exists():
                raise StoreUnavailable("it does not answer")
            return file.read_bytes()

        monkeypatch.setattr(History, "_ask", ask)

    def decide(self, round: int, **fields) -> None:
        self.store.decide(round)
        evidence = replace(self.store.evidence(self.store.outcome(round)), round=round, **fields)
        self.store.put(KEYS.evidence(round), zlib.compress(encode(evidence)))

    async def live(self, rounds: int, step: int = 1) -> None:
        """Each round also makes a change, and a day's draws."""
        for _ in range(rounds):
            self.round += step
            self.decide(self.round)
            await change(self.store, "me", AuditEvent(f"change {self.round}"), [], [])
            await add_draws(self.store, "feeder", {(self.round * DAY, "import"): draw()}, ())
            await pack_oldest(self.store, KEYS)

    async def sweep(self, names: str = "abc", client=None, settings=SETTINGS) -> None:
        for name in (name for name in names if name in self.names):
            hold = self.histories[self.names.index(name)].hold
            await Archiver(client or self.store, name, lambda: self.names, hold).sweep(settings)

    async def past(self, store=None, by: int = -1):
        """All the history, as that replica reads it."""
        store, fetch = store or self.store, self.histories[by].fetch
        digests = {key: value for key, value in (await read_store(store)).items() if "/versions/" in key}
        for segment in segments_in(list(digests)):
            digests |= segment.values_in(await fetch(segment))
            del digests[segment.key]
        return SimpleNamespace(
            rounds=[each.round for each in await read_evidence(store, "feeder", fetch=fetch)],
            draws=await read_draws(store, "feeder", 0, 10**6, fetch),
            changes=[
                each.what for each in await read_changes(store, 1000, fetch) if "restore" not in each.what
            ],
            digests=digests_in(digests),
        )

    def lose(self, number: int) -> None:
        for folder in self.histories[number].disk, SegmentFolder.beside(self.configs[number].outside_copy):
            shutil.rmtree(folder.path, ignore_errors=True)

    async def backup(self) -> bytes:
        values = await read_store(self.store)
        taken = pack(Backup(self.configs[0].member.cluster_id, CLOCK.now_s(), values))
        parts = [each async for each in parts_of(taken, segments_in(values), self.histories[0].fetch)]
        return b"".join(parts)

    async def restore(self, data: bytes, store, force: bool = False):
        opened = read_backup(io.BytesIO(data))
        self.histories[0].take_in(opened.backup.values, opened.source)
        source = self.histories[0].source()
        return await restore(store, opened.backup, "me", CLOCK.now_s(), force=force, source=source)


@pytest.fixture
async def coop(tmp_path, monkeypatch, store) -> Coop:
    await (coop := Coop(tmp_path, monkeypatch, store)).live(14)
    return coop


def kinds_moved(store) -> set[str]:
    return {each.kind for each in segments_in(store.items)}


@pytest.mark.parametrize("lost", range(3))
async def test_history_leaves_once_most_replicas_hold_it_and_survives_the_loss_of_any(coop, lost):
    before, keys = await coop.past(), set(coop.store.items)
    await coop.sweep("aa")
    assert keys <= coop.store.items.keys() and not kinds_moved(coop.store)
    await coop.sweep("b")
    assert kinds_moved(coop.store) == {"changes", "draws", "evidence", "versions"}
    assert KEYS.evidence(11) not in coop.store.items and not coop.store._do(under(layout.HELD))
    coop.lose(lost)
    assert [await coop.past(by=number) for number in range(3)] == [before] * 3


async def test_the_note_of_a_replica_that_is_no_longer_listed_does_not_count(coop):
    await coop.sweep("a")
    coop.names[0] = "d"
    await coop.sweep("b")
    assert not kinds_moved(coop.store)


async def test_nothing_leaves_while_the_copies_storage_is_not_mounted(coop):
    for each in coop.configs[1:]:
        Path(each.outside_copy).unlink()
    await coop.sweep("a")
    with pytest.raises(FileNotFoundError):
        await coop.sweep("b")
    assert not kinds_moved(coop.store)


@pytest.mark.parametrize("key", [KEYS.evidence(5), KEYS.draws(4) + "restored"])
async def test_a_key_that_is_written_while_its_run_is_saved_is_not_deleted(coop, key):
    await coop.sweep("a")

    async def write(operations):
        if any(isinstance(each, Delete) and each.key <= key < (each.end or "") for each in operations):
            coop.store.put(key, b"new")

    (member := Member(coop.store)).before = write
    await coop.sweep("b", member)
    assert coop.store.items[key].value == b"new"


async def test_a_key_whose_number_the_index_cannot_hold_takes_no_entry_with_it(coop):
    entries = [each.key for each in coop.store._do(under(layout.CHANGES))]
    coop.store.put(entries[0].partition("-")[0] + "00000-thief", b"junk")
    await coop.sweep()
    assert all(key in coop.store.items for key in entries) and "evidence" in kinds_moved(coop.store)


@pytest.mark.parametrize("newest_first", [False, True])
async def test_any_range_of_rounds_is_read_and_counted_as_before(coop, newest_first):
    await coop.live(4, step=3)
    before, fetch = copy.deepcopy(coop.store), coop.histories[2].fetch
    await coop.sweep()
    for first, last, limit in itertools.product((1, 6, 16), (3, 9, 21, 99), (0, 1, 5)):
        old, new = [
            [
                each.round
                for each in await read_evidence(one, "feeder", first, limit, newest_first, last, fetch)
            ]
            for one in (before, coop.store)
        ]
        assert old == new
        assert len({await count_evidence(one, "feeder", first, last) for one in (before, coop.store)}) == 1
    for limit in range(1, 20):
        assert await read_changes(coop.store, limit, fetch) == await read_changes(before, limit)


async def test_history_that_cannot_be_had_is_an_error_and_the_latest_needs_none(coop):
    await coop.sweep("ab")
    coop.down = {"a", "b"}
    with pytest.raises(MissingHistory, match="evidence/feeder from 1 to 3"):
        await read_evidence(coop.store, "feeder", fetch=coop.histories[2].fetch)
    assert (await read_evidence(coop.store, "feeder", limit=2, newest_first=True))[0].round == 14
    assert len(await read_changes(coop.store, 2)) == 2


async def test_a_lost_or_damaged_file_is_mended_and_one_that_nobody_has_is_noted(coop):
    await coop.sweep("ab")
    damaged, gone, *_ = segments = segments_in(coop.store.items)
    folders = [each.disk for each in coop.histories] + [
        SegmentFolder.beside(each.outside_copy) for each in coop.configs
    ]
    folders[0].file(damaged.kind, damaged.digest).write_bytes(b"rot")
    for folder in folders:
        folder.file(gone.kind, gone.digest).unlink(missing_ok=True)
    async with in_background(
        *(
            each._fill(coop.store, folder, True)
            for each, folder in zip(2 * coop.histories, folders, strict=True)
        )
    ):
        await until(lambda: all(folder.read(each) for folder in folders for each in set(segments) - {gone}))
        noted = dict.fromkeys("abc", Lacking(1))
        await until(lambda: lacking_in(coop.store._do(under(layout.LACKING))) == noted)
        await coop.live(8)
        await coop.sweep("ab")
        await until(
            lambda: (
                folders[2].digests()
                == {each.digest for each in segments_in(coop.store.items)} - {gone.digest}
            )
        )


async def test_evidence_expires_by_recorded_rounds_and_its_files_only_once_they_are_old(coop):
    settings = replace(SETTINGS, evidence_rounds=8)
    coop.store.put(layout.SETTINGS, encode(settings))
    await coop.sweep(settings=settings)
    coop.round += 9000
    await coop.live(3)
    await coop.sweep(settings=settings)
    assert (await coop.past()).rounds == [*range(8, 15), 9015, 9016, 9017]
    disk, own = coop.histories[0].disk, coop.histories[0]
    indexed, files = {each.digest for each in segments_in(coop.store.items)}, disk.digests()
    await own._survey(coop.store, disk, False)
    assert disk.digests() == files > indexed
    for file in disk.path.glob("*/*/*"):
        os.utime(file, (0, 0))
    coop.store.put(layout.GAP, encode(RecoveryMarker(restore_id="under way")))
    await own._survey(coop.store, disk, False)
    assert disk.digests() == files
    coop.store.put(layout.GAP, encode(RecoveryMarker()))
    await own._survey(coop.store, disk, False)
    assert disk.digests() == indexed


async def test_future_rounds_are_withdrawn_from_the_segments_too(coop):
    head = coop.store.items[KEYS.head].value
    for round in range(15, 30):
        coop.decide(round, attempts=77)
    coop.store.apply((), [Put(KEYS.head, head), Put(KEYS.tip, encode(Tip(round=29, decided_round=29)))], ())
    await coop.sweep()
    assert await withdraw_future_rounds(coop.store, "feeder", 0, first_round=15)
    assert (await coop.past()).rounds == [*range(1, 15)]
    await coop.live(10)
    await coop.sweep()
    found = await read_evidence(coop.store, "feeder", fetch=coop.histories[0].fetch)
    assert [each.round for each in found if each.attempts != 77] == [*range(1, 25)]


async def test_a_backup_holds_all_of_it_and_brings_it_back_after_every_loss(coop):
    before = await coop.past()
    await coop.sweep()
    data = await coop.backup()
    for number in range(3):
        coop.lose(number)
    await coop.restore(data, empty := Etcd())
    assert await coop.past(empty) == before


async def test_a_backup_with_history_is_refused_if_it_is_damaged_or_cut_short(coop):
    await coop.sweep()
    data, chance = await coop.backup(), random.Random(0)
    for at in chance.sample(range(len(data)), 100):
        for bad in data[:at], data[:at] + bytes([data[at] ^ 0xFF]) + data[at + 1 :], data + data[at:]:
            with pytest.raises(UserError):
                read_backup(io.BytesIO(bad))


async def test_a_store_that_has_only_moved_its_history_has_lost_nothing(tmp_path, coop):
    await (outside := OutsideCopy(coop.configs[0], coop.store, CLOCK)).catch_up()
    await OutsideCopy(coop.configs[1], coop.store, CLOCK).catch_up()
    await coop.sweep("a")
    inode = (tmp_path / "a").stat().st_ino
    earlier = pack(read_copy(coop.configs[1]))
    await coop.live(9)
    await revoke_farm(RequestContext("me", coop.store, None, CLOCK, None), "farm-0")
    await coop.sweep()
    await outside.catch_up()
    assert (tmp_path / "a").stat().st_ino == inode and read_copy(coop.configs[0]).values == await read_store(
        coop.store
    )
    before = dict(coop.store.items)
    await catch_up(coop.configs[1], coop.store, CLOCK, 0)
    assert coop.store.items == before
    await OutsideCopy(coop.configs[1], coop.store, CLOCK).catch_up()
    assert not list(tmp_path.glob("*.kept-*"))
    assert not (await coop.restore(earlier, coop.store)).whole
    assert (
        coop.store.items[KEYS.register] == before[KEYS.register] and KEYS.evidence(1) not in coop.store.items
    )


async def test_a_change_that_was_lost_long_ago_is_still_missed(coop):
    image = copy.deepcopy(coop.store)
    await change(coop.store, "me", AuditEvent("the lost one"), [], [])
    await coop.live(1)
    await coop.sweep()
    data, saved = await coop.backup(), await read_store(coop.store)
    coop.store = image
    await coop.live(12)
    await coop.sweep()
    source = coop.histories[0].source()
    assert has_lost(*await asyncio.to_thread(with_segments_opened, await read_store(image), saved, source))
    with pytest.raises(UserError, match="may undo 12 of the store's"):
        await coop.restore(data, image)
    assert (await coop.restore(data, image, force=True)).whole
    assert "the lost one" in (await coop.past()).changes
    assert not (await coop.restore(data, image)).whole


@pytest.mark.parametrize("replicas", [1, 3])
@pytest.mark.parametrize("seed", range(3))
async def test_any_image_that_is_killed_anywhere_gets_all_of_its_history_back(
    tmp_path, monkeypatch, store, seed, replicas
):
    monkeypatch.setattr("lowmere.store.restore.BATCH_KEYS", 3)
    chance, coop, images = random.Random(seed), Coop(tmp_path, monkeypatch, store, replicas), [Etcd()]
    copies = [OutsideCopy(each, store, CLOCK) for each in coop.configs]
    for _ in range(6):
        images.append(copy.deepcopy(store))
        await coop.live(chance.randint(1, 3))
        await coop.sweep("".join(chance.sample("abc", 2)))
        await random_change(store, chance)
        await chance.choice(copies).catch_up()
    confirmed, image = await coop.past(), images[0] if seed == 0 else chance.choice(images)
    assert kinds_moved(store) and not list(tmp_path.glob("*.kept-*"))

    for last in itertools.count():
        for each in coop.histories:
            shutil.rmtree(each.disk.path, ignore_errors=True)
        for config, each in zip(coop.configs, coop.histories, strict=True):  # as they do when they start
            each.take_in(image.items, SegmentFolder.beside(config.outside_copy).read)
        dying, count = Member(old := copy.deepcopy(image)), itertools.count()

        async def die(operations, count=count, last=last):
            if not all(isinstance(each, Get) for each in operations) and next(count) == last:
                raise InterruptedError

        dying.before, is_killed = die, True
        with contextlib.suppress(InterruptedError):
            for config in coop.configs:
                await catch_up(config, dying, CLOCK, 0)
            is_killed = False
        for config in chance.sample(coop.configs, replicas):
            await catch_up(config, old, CLOCK, 0)
        for config, each in zip(coop.configs, coop.histories, strict=True):
            each.take_in(old.items, SegmentFolder.beside(config.outside_copy).read)
        assert await coop.past(old) == confirmed, last
        for key in KEYS.caps, KEYS.register, KEYS.head:
            assert [each.value for each in old._do(Get(key))] == [each.value for each in store._do(Get(key))]
        if not is_killed:
            break
    assert last > 1
