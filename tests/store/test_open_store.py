"""What the store does not yet get over by itself. etcd is a stand-in throughout."""

import asyncio
import io
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import AsyncMock

from lowmere.store.backup_file import read_backup
from lowmere.store.etcd import copies
from lowmere.store.etcd.quota import make_room
from lowmere.store.etcd.steps import Action
from tests.coordinator.test_slow_store import SIZES, WORKERS, Cluster
from tests.open_bugs import still_open
from tests.store import test_history
from tests.store.test_gate import replica, steps, with_log

first, store, coop = test_history.first, test_history.store, test_history.coop
small_segments = test_history.small_segments
DEPLOY = Path(__file__).parents[2] / "deploy"


@still_open("the latest log's voters are members that the other two disks have yet to become")
def test_the_store_restarts_from_disks_of_times_between_which_two_replicas_had_rejoined():
    rejoined = frozenset({1, 12, 13})
    latest = with_log(replica("a", 90), voters=rejoined, committed_voters=rejoined)
    assert {step.action for step in steps(latest, replica("b", 20), replica("c", 30)).values()} != {
        Action.WAIT
    }


@still_open("workers that hear of no quorum give their feeders up, and the first that is back takes them all")
async def test_a_stall_that_workers_come_out_of_one_by_one_leaves_the_feeders_spread():
    cluster = await Cluster().start()
    for sender, _, held in cluster.workers.values():
        held.clear()
        await sender.beat(1.0, {}, (), has_given_up=True, is_slow=False)
    everyone, cluster.workers = cluster.workers, {WORKERS[0]: cluster.workers[WORKERS[0]]}
    for _ in range(3):
        await cluster.beat(slow=())
    cluster.workers = everyone
    await cluster.beat(slow=())
    assert max((await cluster.loads()).values()) <= len(SIZES) / 2


@still_open("every voter hashes its whole database at once, and applies no write meanwhile")
async def test_most_voters_apply_writes_while_a_large_store_is_checked():
    hashing, most = set(), 0

    def voter(name: str):
        async def copy_hash(*_):
            nonlocal most
            hashing.add(name)
            most = max(most, len(hashing))
            await asyncio.sleep(2)  # for 2 GB
            hashing.remove(name)
            return copies.NOT_REACHED

        return SimpleNamespace(revision=AsyncMock(return_value=1), copy_hash=copy_hash)

    await copies.compare({name: voter(name) for name in "abc"})
    assert most == 1


@still_open("a store is given room only by dropping old values, and never by a larger quota")
async def test_a_store_whose_live_data_is_over_its_quota_takes_writes_again():
    alarms = SimpleNamespace(alarms=[SimpleNamespace(alarm="NOSPACE", member_id=1)])
    client, size = (
        SimpleNamespace(call=AsyncMock(return_value=alarms)),
        SimpleNamespace(size_bytes=101, whole_store_s=1),
    )
    own = SimpleNamespace(client=client, progress=AsyncMock(return_value=size), revision=AsyncMock())
    await make_room(own, SimpleNamespace(sync_database_folder=lambda: None), quota_bytes=100)
    assert "DEACTIVATE" in [each.args[1].get("action") for each in client.call.call_args_list]


@still_open("the main process watches the others, and nothing watches it")
def test_the_shipped_services_replace_a_main_process_that_hangs():
    assert "WatchdogSec=" in (DEPLOY / "systemd/lowmere-replica.service").read_text()
    assert "livenessProbe:" in (DEPLOY / "kubernetes/replica/statefulset.yaml").read_text()


@still_open("the index names a file of the audit log for ever, so each backup lacks it and exits with 1")
async def test_a_backup_is_whole_again_long_after_some_history_was_lost_for_good(coop):
    await coop.sweep()
    for number in range(3):
        coop.lose(number)
    await coop.live(6, step=400)
    await coop.sweep()
    assert not read_backup(io.BytesIO(await coop.backup())).lacking
