"""A founder's etcd makes its log while the supervisor looks at the disk."""

from lowmere.core.protocol.settings import Settings
from lowmere.lab.cluster.local import cluster_folders
from lowmere.provision.keys import CoopKeys
from lowmere.replica.coordinator.config import read_replica_config
from lowmere.store.catalogue import Bootstrap
from lowmere.store.etcd import own_member
from lowmere.store.etcd.wal_records import encode_records
from tests.hostile.api import FEEDER
from tests.store.test_wal_records import START


async def test_a_founder_is_new_though_its_log_appears_during_a_look_and_not_once_that_is_damaged(
    tmp_path, monkeypatch
):
    with cluster_folders(tmp_path, CoopKeys.create(), Bootstrap(Settings(0.0), (FEEDER,)), "a") as configs:
        (path,) = configs.values()
    monkeypatch.setattr(own_member, "find_etcd", str)
    own = own_member.OwnMember(read_replica_config(path).member)
    own.disk.mark_new()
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
