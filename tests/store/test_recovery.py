import signal
from pathlib import Path
from types import SimpleNamespace

import pytest

from lowmere.errors import Unavailable
from lowmere.store.etcd import recovery
from lowmere.store.etcd.recovery import _await_members, recover
from tests.store.cluster import Cluster, new_cluster
from tests.store.test_damage import stop_writing
from tests.store.test_supervisor import start_all


async def test_a_recovery_waits_for_an_etcd_that_lists_no_members_yet():
    answers = [b"null", b"[]", b'[{"id": 7}]']

    async def fetch(url: str) -> bytes:
        return answers.pop(0)

    await _await_members(SimpleNamespace(fetch=fetch), SimpleNamespace(peer_url="", name="a"), {7})
    assert not answers


async def freeze_two(cluster: Cluster, empty: list[int]) -> None:
    await start_all(cluster)
    await stop_writing(cluster)
    cluster.signal(signal.SIGSTOP, 0, 1)
    cluster.kill(2, 3, 4)
    for i in empty:
        cluster.swap_disk(i, None)
    cluster.start(2, 3, 4)
    await cluster.until(lambda status: "no answer from r0 and r1" in status.sentence, 2, 3, 4)


@pytest.mark.cluster
@pytest.mark.parametrize("empty", [[4], [3, 4]])
async def test_a_recovery_asks_nothing_of_frozen_replicas(tmp_path: Path, empty: list[int]) -> None:
    async with new_cluster(tmp_path, 5) as cluster:
        await freeze_two(cluster, empty)
        await recover(cluster.configs[2])
        await cluster.check(2, 3, 4)
        urls = {member.peer_url for member in (await cluster.membership(2)).members}
        assert len(urls) == 5
        assert not urls & {peer.peer_url for peer in cluster.peers[:2]}
        cluster.signal(signal.SIGCONT, 0, 1)
        await cluster.check()
        assert len(list(tmp_path.glob("r[01]/kept-1/member/wal/*.wal"))) == 2


@pytest.mark.cluster
async def test_a_recovery_that_loses_a_replica_says_so_and_can_be_run_again(
    tmp_path: Path, monkeypatch
) -> None:
    async with new_cluster(tmp_path, 5) as cluster:
        await freeze_two(cluster, [3, 4])

        async def lose_one(*arguments: object) -> None:
            monkeypatch.undo()
            cluster.kill(4)
            await _await_members(*arguments)

        monkeypatch.setattr(recovery, "_await_members", lose_one)
        with pytest.raises(Unavailable, match="Run it again"):
            await recover(cluster.configs[2])
        cluster.start(4)
        await cluster.until(lambda status: "no answer" in status.sentence, 4)
        assert await recover(cluster.configs[2]) == "r2"
        await cluster.check(2, 3, 4)
