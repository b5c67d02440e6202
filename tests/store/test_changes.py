"""The order of changes, and the rounds that a simulation files them under, when clocks are wrong."""

import time
from types import SimpleNamespace

import pytest

from lowmere.coordinator.heartbeat import Heartbeat
from lowmere.coordinator.placement import WorkerId
from lowmere.lab.run.store_records import last_change_revision, read_operations
from lowmere.protocol.codec import encode
from lowmere.store import audit, layout
from lowmere.store.audit import AuditEvent
from lowmere.store.client import Put
from tests.store.test_restore import client, wipe  # noqa: F401

pytestmark = pytest.mark.cluster


async def test_changes_keep_their_order_and_their_rounds_whatever_the_clock(client, monkeypatch):  # noqa: F811
    await wipe(client)
    ended = {}
    for round, error_s in enumerate([0, 86400, -600, 0], 1):
        monkeypatch.setattr(audit, "time", SimpleNamespace(time=lambda s=error_s: time.time() + s))
        await audit.change(client, "me", AuditEvent(str(round)), [], [])
        ended[round] = await last_change_revision(client)
    assert [each.what for each in await audit.read_changes(client, 10)] == list("4321")
    operations = await read_operations(client, [], (), ended)
    assert [(each.change.what, each.round) for each in operations] == [(str(n), n) for n in range(1, 5)]


async def test_stopped_replicas_last_beats_date_no_change(client):  # noqa: F811
    await wipe(client)
    for name in "ab":
        beat = Heartbeat(WorkerId(name, 0, name, name), time.time() - 86400)
        await client.txn((), [Put(f"{layout.WORKERS}{name}/0", encode(beat))])
    began_s = time.time()
    await audit.change(client, "me", AuditEvent("something"), [], [])
    assert (await audit.read_changes(client, 1))[0].time_s >= began_s
