"""What programs give the Python client, and how many calls they make at once."""

import asyncio
import threading
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime

import numpy as np
import pytest

from lowmere.core.protocol.codec import encode
from lowmere.operator import Client, UserError, connection
from lowmere.replica.api.connections import CONNECTIONS_PER_LOGIN
from lowmere.store import layout
from lowmere.store.audit import AuditEntry, read_changes_by_id
from lowmere.store.segments import AUDIT, Segment, number_of
from tests.deployment.test_asking import stand_in
from tests.hostile import test_late_requests
from tests.schedules.etcd import Etcd

scene = test_late_requests.scene


class Timestamp(datetime):
    """A subclass of datetime, as pandas's is."""


async def test_numpy_and_pandas_values_are_taken(scene):
    client, start = Client(scene.operator), Timestamp(2090, 1, 1, tzinfo=UTC)
    await asyncio.to_thread(client.caps.add, np.str_("feeder"), np.float64(400.5), start=start)
    await asyncio.to_thread(client.farms.change, "farm-0", share_kw=np.int64(40), curtails=np.False_)
    (cap,), farms = await asyncio.to_thread(client.caps.list, "feeder"), await scene.must("GET farms")
    assert (cap.cap_kw, cap.start, farms[0]["share_kw"], farms[0]["curtails"]) == (400.5, start, 40, False)


REFUSED = {
    "a missing figure": lambda coop: coop.farms.change("farm-0", share_kw=np.float32("nan"), backup_kwh=1),
    "no figure at all": lambda coop: coop.caps.add("feeder", object()),
    "an invitation for no name": lambda coop: coop.farms.invite(""),
    "a login for no feeders": lambda coop: coop.operators.add("grid", feeders=[]),
}


@pytest.mark.parametrize("call", REFUSED)
async def test_a_mistaken_argument_changes_nothing(scene, tmp_path, call):
    scene.keys.save(tmp_path / "keys")
    before = await scene.changes()
    with pytest.raises(UserError) as refusal:
        await asyncio.to_thread(REFUSED[call], Client(scene.operator))
    assert refusal.value.exit_code == 2 and await scene.changes() == before


@pytest.mark.real_time
def test_many_threads_hold_fewer_connections_than_a_login_may(tmp_path, monkeypatch):
    threads, waiting, has_too_many = 100, [], threading.Event()

    def exchange(*_):
        waiting.append(None)
        if len(waiting) > CONNECTIONS_PER_LOGIN:
            has_too_many.set()
        has_too_many.wait(0.3)
        waiting.pop()
        return 200, b"[]"

    monkeypatch.setattr(connection, "_exchange", exchange)
    monkeypatch.setattr("lowmere.operator.revoked_keys.replicas_certificate", lambda _: None)
    with stand_in(tmp_path, None) as config, ThreadPoolExecutor(threads) as pool:
        client = Client(config)
        assert list(pool.map(lambda _: client.changes(), range(threads))) == [[]] * threads
    assert not has_too_many.is_set()


@pytest.mark.parametrize("last", [2, 5, 6, 1000])
async def test_changes_are_read_page_by_page(scene, monkeypatch, last):
    monkeypatch.setattr("lowmere.operator.client.PAGE_CHANGES", 2)
    for number in range(6):
        await scene.add_login(f"login-{number}")
    found = await asyncio.to_thread(Client(scene.operator).changes, last)
    assert [each.what for each in found] == (await scene.changes())[:last]


async def test_pages_of_changes_go_on_into_the_history_that_has_left_the_store():
    store, files = Etcd(), {}
    entries = [(f"{layout.CHANGES}{n:020}-ab", encode(AuditEntry(n, "me", str(n)))) for n in range(1, 13)]
    for part in entries[:4], entries[4:8]:
        segment, file = Segment.of(AUDIT, number_of(part[0][0]), number_of(part[-1][0]), dict(part))
        files[segment] = file
        store.put(segment.key, b"")
    for key, value in entries[8:]:
        store.put(key, value)

    async def fetch(segment):
        return files[segment]

    found, before = [], ""
    while page := await read_changes_by_id(store, 3, fetch, before):
        found, before = found + [each.what for each in page.values()], min(page)
    assert found == [str(n) for n in range(12, 0, -1)]
