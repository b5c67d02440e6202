"""`replicas list` says that a replica may be stopped only if the others could go on without it."""

import contextlib
import shutil
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from lowmere.replica.ownership.heartbeat import FailureDetector
from lowmere.replica.ownership.placement import WorkerId
from lowmere.store.etcd.member_list import read_member_list
from lowmere.store.etcd.membership import Admin, Member, Membership
from lowmere.store.etcd.status import Status
from lowmere.store.etcd.supervisor import Supervisor
from tests.hostile.api import serving

VOTERS = tuple(Member(number, name, is_learner=False) for number, name in enumerate("abc", 1))


@contextlib.asynccontextmanager
async def three_working(folder, monkeypatch, members=VOTERS, leaving=0):
    """Replica a's status is its real supervisor's, as if its etcd voted."""
    async with serving(folder, monkeypatch) as scene:
        own = Supervisor(scene.config.member)

        async def survey():
            found = {name: Status(name, "", "voting") for name in "bc"} | {"a": own.status}
            return {name: replace(each, state="voting", list_number=1) for name, each in found.items()}

        async def read_live(*_):
            return frozenset(WorkerId(name, 0, name, name) for name in "abc")

        async def membership(_):
            return Membership(members, leaving, 1, read_member_list(scene.config.member))

        scene.survey, scene.supervisor = survey, own
        monkeypatch.setattr(FailureDetector, "read_live", read_live)
        monkeypatch.setattr(Admin, "membership", membership)
        yield scene


@pytest.mark.parametrize(
    ("members", "leaving", "is_settled"),
    [(VOTERS, 4, True), ((*VOTERS, Member(4, "d", is_learner=False)), 4, False), (VOTERS, 3, False)],
    ids=["a removal has ended", "a removed replica still votes", "one is about to leave"],
)
async def test_none_may_be_stopped_until_the_voters_are_the_listed_replicas(
    tmp_path, monkeypatch, members, leaving, is_settled
):
    async with three_working(tmp_path, monkeypatch, members, leaving) as scene:
        listed = await scene.must("GET replicas")
        assert listed["settled"] == ("may be stopped" in listed["advice"]) == is_settled


async def test_none_may_be_stopped_while_anothers_disk_is_full(tmp_path, monkeypatch):
    async with three_working(tmp_path, monkeypatch) as scene:
        assert (await scene.must("GET replicas"))["settled"]
        monkeypatch.setattr(shutil, "disk_usage", lambda _: SimpleNamespace(free=0))
        listed, status = await scene.must("GET replicas"), await scene.must("GET status")
        assert not listed["settled"] and "0 MB free" in listed["replicas"][0]["sentence"]
        assert "replica_not_signing" in [each["kind"] for each in status["alarms"]]


async def test_none_may_be_stopped_while_a_process_of_another_hangs(tmp_path, monkeypatch):
    async with three_working(tmp_path, monkeypatch) as scene:
        scene.supervisor.unresponsive.add("api")
        listed, status = await scene.must("GET replicas"), await scene.must("GET status")
        assert not listed["settled"] and "Not responding: api" in listed["replicas"][0]["sentence"]
        assert "replica_process_hung" in [each["kind"] for each in status["alarms"]]
