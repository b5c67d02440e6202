"""A founder's etcd makes its log while the supervisor looks at the disk."""

from unittest.mock import AsyncMock, Mock

from lowmere.core.protocol.settings import Settings
from lowmere.lab.cluster.local import cluster_folders
from lowmere.provision.keys import CoopKeys
from lowmere.replica.config import read_replica_config
from lowmere.store.catalogue import Bootstrap
from lowmere.store.etcd import own_member
from lowmere.store.etcd.wal_records import encode_records
from tests.hostile.api import FEEDER
from tests.store.test_wal_records import START


def founder(tmp_path, monkeypatch):
    with cluster_folders(tmp_path, CoopKeys.create(), Bootstrap(Settings(0.0), (FEEDER,)), "a") as configs:
        (path,) = configs.values()
    monkeypatch.setattr(own_member, "find_etcd", str)
    own = own_member.OwnMember(read_replica_config(path).member)
    own.disk.mark_new()
    return own


async def test_a_founder_is_new_though_its_log_appears_during_a_look_and_not_once_that_is_damaged(
    tmp_path, monkeypatch
):
    own = founder(tmp_path, monkeypatch)
    contents = own.disk.contents

    def just_before_the_log(is_running):
        found = contents(is_running)
        own.disk.wal_dir.mkdir(parents=True, exist_ok=True)
        (own.disk.wal_dir / "0.wal").write_bytes(encode_records(START[:1]))
        return found

    monkeypatch.setattr(own.disk, "contents", just_before_the_log)
    await own.look()
    assert own.status.is_new
    await own.look()
    assert own.status.damage and not own.status.is_new


async def test_a_founder_votes_only_once_it_can_tell_that_its_log_is_replaced(tmp_path, monkeypatch):
    own = founder(tmp_path, monkeypatch)

    async def member_list():  # etcd makes its log, and wins an election, while it is being asked.
        own.disk.wal_dir.mkdir(parents=True, exist_ok=True)
        return own.member_list

    progress = Mock(leader=1, applied=1, size_bytes=0, is_full=False)
    monkeypatch.setattr(
        own, "admin", lambda _: Mock(member_list=member_list, progress=AsyncMock(return_value=progress))
    )
    own.etcd = Mock(pid=1, exit_code=lambda: None)
    await own.look()
    if own.status.state != "voting":
        await member_list()
        await own.look()
    assert own.status.state == "voting" and not own.disk.was_log_replaced()
    own.disk.wal_dir.rename(tmp_path / "true log")
    own.disk.wal_dir.mkdir()
    assert own.disk.was_log_replaced()
