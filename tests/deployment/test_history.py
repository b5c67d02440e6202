"""Old history leaves real replicas' store, and the commands that read it can't tell."""

import asyncio
import contextlib
import shutil
import zlib

import pytest
from msgspec.structs import replace

from lowmere.core.grid.site import DAY
from lowmere.core.protocol.codec import encode
from lowmere.store import layout
from lowmere.store.archiver import ENTRIES, LATEST_ENTRIES
from lowmere.store.audit import AuditEntry
from lowmere.store.client import Get, Put, under
from lowmere.store.draws import add_draws
from lowmere.store.feeder_log import read_evidence
from lowmere.store.segments import SegmentFolder, segments_in
from tests.coordinator.test_proof import draw
from tests.deployment.coop import Coop, eventually, store_of

pytestmark = pytest.mark.cluster

KEYS, FIRST_DAY = layout.FeederKeys("feeder"), 19_723  # 2024-01-01
READS = "feeders/feeder/rounds/5", "feeders/feeder/proof?month=2024-01&timezone=UTC", "changes?limit=100000"


async def add_a_past(coop: Coop) -> None:
    async with store_of(coop.configs[0], 60) as store:
        (evidence,), puts = await read_evidence(store, "feeder", limit=1, newest_first=True), []
        for round in range(1, 31):
            puts.append(Put(KEYS.evidence(round), zlib.compress(encode(replace(evidence, round=round)))))
        for number in range(ENTRIES + LATEST_ENTRIES):
            entry = AuditEntry(number, "someone", f"old change {number}")
            puts.append(Put(f"{layout.CHANGES}{number:020}-00000000", encode(entry)))
        for first in range(0, len(puts), 2000):
            await store.txn((), puts[first : first + 2000])
        await add_draws(
            store, "feeder", {((FIRST_DAY + day) * DAY, "import"): draw() for day in range(20)}, ()
        )


async def moved(coop: Coop) -> list:
    async with store_of(coop.configs[0], 60) as store:
        index, old = await store.read(under(layout.SEGMENTS), Get(KEYS.evidence(5)))
    segments = segments_in(each.key for each in index)
    return (
        segments if not old and {each.kind for each in segments} == {"changes", "draws", "evidence"} else []
    )


def past(coop: Coop, replica: int) -> list:
    """What one replica answers, less its signature and the changes that this test makes."""

    def answer(path: str) -> bytes | None:
        with contextlib.suppress(OSError):
            status, body = coop.request("GET", f"/api/v1/{path}", coop.token, replica=replica)
            return body if status == 200 else None

    why, proof, changes = (eventually(lambda path=path: answer(path)) for path in READS)
    return [why, proof[: proof.index(b'"until_s"')], changes.count(b"old change")]


def test_history_is_read_from_any_replica_and_outlives_a_machine_and_then_every_disk(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_STATE_HOME", str(state := tmp_path / "state"))
    with contextlib.ExitStack() as stack:
        coop = Coop(tmp_path, stack, 3, age_s=600)
        coop.start_all()
        coop.await_quorum()
        eventually(lambda: "refused" in coop.run("rounds", "feeder").stdout)
        asyncio.run(add_a_past(coop))
        before = past(coop, 0)
        assert before[2] == ENTRIES + LATEST_ENTRIES and before[1].count(b"feeder meters") == 20
        coop.stop_all()  # Each sweeps the store soon after it starts.
        coop.start_all()
        coop.await_quorum()
        segments = eventually(lambda: asyncio.run(moved(coop)))

        coop.replicas[2].kill()
        coop.replicas[2].wipe()
        for each in state.glob("lowmere/*-replica-2.backup*"):
            shutil.rmtree(each) if each.is_dir() else each.unlink()
        coop.replicas[2].start()
        eventually(lambda: coop.run("replicas", "list", "--wait", 60).returncode == 0)
        assert all(map(SegmentFolder.on_disk(str(coop.replicas[2].disk)).read, segments))
        assert [past(coop, number) for number in range(3)] == [before] * 3
        coop.ask("backup", "backup")
        assert not coop.ask("restore", "backup", "--yes")["whole"]
        assert not list(state.glob("lowmere/*.kept-*"))

        for replica in coop.replicas:
            replica.kill()
            replica.wipe()
        shutil.rmtree(state)
        coop.start_all()
        eventually(lambda: coop.run("status", coop.configs[0]).stdout.count("usable log") == 3)
        coop.ask("restore", "backup", "--yes", "--replica", coop.configs[0])
        assert [past(coop, number) for number in range(3)] == [before] * 3
