"""History under faults: copies that outlive all else, lost and planted files, and wiped disks."""

import io
import shutil
from pathlib import Path

import pytest
from msgspec.structs import replace

from lowmere.core.protocol.codec import decode, encode
from lowmere.core.protocol.records import Head
from lowmere.errors import Unavailable, UserError
from lowmere.replica import history
from lowmere.replica.api.confirmation import _last_stored_round
from lowmere.replica.monitoring.last_decisions import LastDecisions
from lowmere.replica.outside_copy import OutsideCopy
from lowmere.store.backup import Backup, read_store
from lowmere.store.backup_file import open_backup, read_backup
from lowmere.store.feeder_log import Tip, withdraw_future_rounds
from lowmere.store.restore import restore
from lowmere.store.segments import AUDIT, MissingHistory, Segment, segments_in
from tests.deployment.coop import in_background, until
from tests.protocol.test_signer import KEYS, A
from tests.protocol.world import SETTINGS
from tests.schedules.etcd import Etcd
from tests.store import test_history
from tests.store.test_catching_up import CLOCK

first, store, coop = test_history.first, test_history.store, test_history.coop
small_segments = test_history.small_segments


def lacking_in_copy(file: Path) -> frozenset[Segment]:
    with open_backup(file) as opened:
        assert segments_in(opened.backup.values)
        return opened.lacking


@pytest.mark.parametrize("has_restarted", [False, True])
async def test_a_copy_gives_up_no_history_before_its_file_is_beside_it(tmp_path, coop, has_restarted):
    await (outside := OutsideCopy(coop.configs[2], coop.store, CLOCK)).catch_up()
    await coop.sweep("ab")
    await (OutsideCopy(coop.configs[2], coop.store, CLOCK) if has_restarted else outside).catch_up()
    assert not lacking_in_copy(tmp_path / "c") and not list(tmp_path.glob("*.kept-*"))


async def test_a_copy_is_kept_if_its_history_has_moved_into_a_file_that_nobody_has(tmp_path, coop):
    await OutsideCopy(coop.configs[2], coop.store, CLOCK).catch_up()
    await coop.sweep("ab")
    coop.down = {"a", "b"}
    await OutsideCopy(coop.configs[2], coop.store, CLOCK).catch_up()
    assert len(list(tmp_path.glob("c.kept-*"))) == 1


async def test_a_kept_copy_finds_the_history_beside_the_copy_that_it_was(tmp_path, coop):
    await coop.sweep("ab")
    await OutsideCopy(coop.configs[0], coop.store, CLOCK).catch_up()
    assert not lacking_in_copy(shutil.copy(tmp_path / "a", tmp_path / "a.kept-123"))


async def test_the_history_of_a_copy_that_is_named_by_a_link_is_on_the_copys_storage(tmp_path, coop):
    (far := tmp_path / "share" / "copy").parent.mkdir()
    (tmp_path / "a").rename(far)
    (tmp_path / "a").symlink_to(far)
    await coop.sweep("ab")
    await OutsideCopy(coop.configs[0], coop.store, CLOCK).catch_up()
    assert not lacking_in_copy(far)


async def test_a_backup_from_before_history_moved_brings_back_files_that_every_replica_has_lost(coop):
    before = await coop.past()
    backup = Backup(coop.configs[0].member.cluster_id, CLOCK.now_s(), await read_store(coop.store))
    await coop.sweep()
    for number in range(3):
        coop.lose(number)
    with pytest.raises(MissingHistory):
        await coop.past()
    source = coop.histories[0].source_with(backup.values)
    assert not (await restore(coop.store, backup, "me", CLOCK.now_s(), force=False, source=source)).whole
    assert await coop.past() == before


async def test_a_planted_file_brings_no_key_but_history_into_a_restored_store(coop):
    planted, data = Segment.of(AUDIT, 0, 0, {KEYS.meters: b"a thief's meter"})
    await coop.histories[0].hold(planted, data)
    coop.store.put(planted.key, b"")
    saved = await coop.backup()
    assert read_backup(io.BytesIO(saved)).source(planted)
    await coop.restore(saved, empty := Etcd())
    assert KEYS.head in empty.items and KEYS.meters not in empty.items


async def test_the_review_after_a_theft_sees_future_rounds_that_were_planted_as_a_file(coop):
    planted, _ = Segment.of("evidence/feeder", 9000, 9023, {})
    coop.store.put(planted.key, b"")
    assert await _last_stored_round(coop.store, KEYS, SETTINGS) == 9023


async def test_planted_future_days_make_no_real_ones_expire(coop):
    before = await coop.past()
    coop.store.put((planted := Segment.of("draws/feeder", 90_000, 90_999, {})[0]).key, b"")
    await coop.sweep()
    del coop.store.items[planted.key]
    assert await coop.past() == before


async def test_status_shows_the_last_real_round_though_future_ones_had_pushed_it_out_of_the_store(coop):
    for round in range(100, 104):
        coop.decide(round)
    refused = replace(coop.store.outcome(103), version=14)
    head = decode(coop.store.items[KEYS.head].value, Head)
    coop.store.put(KEYS.head, encode(replace(head, outcome=replace(head.outcome, body=encode(refused)))))
    coop.store.put(KEYS.tip, encode(Tip(round=103, decided_round=103)))
    await coop.sweep()
    assert await withdraw_future_rounds(coop.store, "feeder", 0, first_round=15)
    shown = await LastDecisions(A.cluster_key, coop.histories[2].fetch).read(coop.store, "feeder", 0)
    assert shown.last.round == 14
    assert not await LastDecisions(A.cluster_key).read(coop.store, "feeder", 0)


async def test_a_disk_is_marked_as_filled_only_while_it_has_every_file(coop):
    await coop.sweep("ab")
    disk, segments = coop.histories[2].disk, segments_in(coop.store.items)
    async with in_background(coop.histories[2]._keep_filled(coop.store, disk)):
        for _ in range(2):
            await until(disk.is_filled, 3 * history.RETRY_S)
            assert all(map(disk.read, segments))
            shutil.rmtree(disk.path)


async def test_damage_that_leaves_no_trace_on_a_copy_is_found_and_mended(tmp_path, coop, monkeypatch):
    monkeypatch.setattr("lowmere.store.record_log._identity", lambda found: (found.st_ino, found.st_size))
    monkeypatch.setattr("lowmere.replica.outside_copy.SCRUBS_OF_HISTORY", 3)
    await coop.sweep()
    await (outside := OutsideCopy(coop.configs[0], coop.store, CLOCK)).catch_up()
    await outside.scrub(0)
    await outside.catch_up()
    assert not list(tmp_path.glob("a.kept-*"))
    for file in (tmp_path / "a", *tmp_path.glob("a.history/*/*/*")):
        data = bytearray(file.read_bytes())
        data[len(data) // 2] ^= 0xFF
        file.write_bytes(data)
    await outside.catch_up()
    with pytest.raises(UserError, match="damaged"):
        lacking_in_copy(tmp_path / "a")
    for turn in range(3):
        await outside.scrub(turn)
        await outside.catch_up()
    assert not lacking_in_copy(tmp_path / "a")


@pytest.mark.parametrize("loss", ["the share", "the folder"])
async def test_a_copy_counts_as_written_only_with_its_history_beside_it(tmp_path, coop, loss):
    await coop.sweep("ab")
    await (outside := OutsideCopy(config := coop.configs[2], coop.store, CLOCK)).catch_up()
    shutil.rmtree(folder := tmp_path / "c.history", ignore_errors=True)
    if loss == "the share":
        Path(config.member.data_dir, "outside-copy").unlink()
        (tmp_path / "c").write_bytes(b"")
    folder.write_text("in its way")
    with pytest.raises(Unavailable, match="outside_copy"):
        await outside.catch_up()
    folder.unlink()
    await outside.catch_up()
    assert not lacking_in_copy(tmp_path / "c")


async def test_history_that_nobody_has_fails_no_copy(tmp_path, coop):
    await coop.sweep()
    lost = segments_in(sorted(coop.store.items))[0]
    for each in coop.histories:
        each.disk.file(lost.kind, lost.digest).unlink(missing_ok=True)
    for folder in tmp_path.glob("?.history"):
        shutil.rmtree(folder)
    await OutsideCopy(coop.configs[0], coop.store, CLOCK).catch_up()
    assert lacking_in_copy(tmp_path / "a") == {lost}


async def test_a_damaged_file_beside_a_copy_counts_as_lacking(tmp_path, coop):
    await coop.sweep()
    await OutsideCopy(coop.configs[0], coop.store, CLOCK).catch_up()
    (file := next(tmp_path.glob("a.history/*/*/*"))).write_bytes(b"junk")
    assert [each.digest for each in lacking_in_copy(tmp_path / "a")] == [file.name]
