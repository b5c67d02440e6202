"""Each of a replica's processes is watched: one that hangs is told of, and replaced."""

import asyncio
import itertools
import os
import signal

import psutil
import pytest

from lowmere.replica.processes import LOOKS_TO_START, LOOKS_TO_TELL, Child, watch
from tests.deployment.coop import eventually, running_coop
from tests.store.cluster import SUPERVISE, started_cluster

CHILD = Child("api", "a/api", "lowmere-api", asyncio.Event().wait, looks_to_kill=20)


async def told_at_each_look(beats: list[int], unresponsive: set[str]) -> list[bool]:
    """Whether it was told of before each look, until it was killed. After the `beats` it sends none."""
    told, killed, looks = [], [], itertools.chain(beats, itertools.repeat(0))

    def has_beaten() -> bool:
        told.append("api" in unresponsive)
        return bool(next(looks))

    await watch(CHILD, has_beaten, lambda: killed.append(True), unresponsive)
    assert killed == [True]
    return told


async def test_a_process_that_hangs_is_told_of_and_then_killed():
    told = await told_at_each_look([1] * 4, set())
    assert (told.index(True), len(told)) == (4 + LOOKS_TO_TELL, 4 + CHILD.looks_to_kill)


async def test_a_process_is_given_longer_to_start():
    assert await told_at_each_look([], set()) == [False] * LOOKS_TO_START


async def test_a_process_that_was_only_slow_is_not_killed_and_is_trusted_again():
    told = await told_at_each_look([1] + [0] * 15 + [1] * 5, set())
    assert told[15] and not told[21]


async def test_a_successor_is_not_trusted_for_its_first_heartbeats():
    assert all(await told_at_each_look([1, 1], {"api"}))


@pytest.mark.cluster
@pytest.mark.parametrize("kind", ["api", "worker", "copy"])
def test_status_names_a_hung_process_and_no_replica_may_be_stopped_meanwhile(tmp_path, kind):
    def alarms() -> list[str]:
        return [each["text"] for each in coop.status()[1]["alarms"] if each["kind"] == "replica_process_hung"]

    with running_coop(tmp_path, replicas=3) as coop:
        coop.ask("replicas", "list", "--wait=120")
        children = psutil.Process(coop.replicas[2].process.pid).children()
        (hung := next(each for each in children if each.name() == f"lowmere-{kind}")).suspend()
        eventually(lambda: any(each.startswith("replica-2") and kind in each for each in alarms()))
        assert coop.run("replicas", "list").returncode == 1
        hung.kill()
        coop.ask("replicas", "list", "--wait=120")


@pytest.mark.cluster
async def test_a_frozen_etcd_is_replaced_and_an_idle_one_is_not(tmp_path, monkeypatch):
    sooner = "from lowmere.store.etcd import process; process.FROZEN_LOOKS = 8\n"
    monkeypatch.setattr("tests.store.cluster.SUPERVISE", sooner + SUPERVISE)
    async with started_cluster(tmp_path, 3) as cluster:
        frozen, *others = await cluster.until(lambda status: status.state == "voting", 2, 0, 1)
        os.kill(frozen.etcd_pid, signal.SIGSTOP)
        await cluster.until(lambda status: status.state == "voting" and status.etcd_pid != frozen.etcd_pid, 2)
        assert all(psutil.pid_exists(each.etcd_pid) for each in others)
