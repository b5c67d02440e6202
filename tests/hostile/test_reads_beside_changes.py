"""A change lands before each step of a read in turn. The answer must be true of one moment or the other."""

import asyncio
import itertools
import time
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest
from msgspec.structs import replace

from lowmere.core.grid.site import Feeder
from lowmere.core.grid.time import time_at
from lowmere.core.protocol.caps import TemporaryCap
from lowmere.core.protocol.codec import encode
from lowmere.replica.api import overrides
from lowmere.runtime.clock import INTERVAL_S
from lowmere.store import layout
from lowmere.store.audit import AuditEvent, change
from lowmere.store.catalogue import read_feeder_config
from lowmere.store.client import Delete, Put
from lowmere.store.feeder_log import Fenced
from lowmere.store.votes import VOTE_S
from tests.deployment.coop import FEEDER, SITES
from tests.hostile import test_late_requests

scene = test_late_requests.scene
ROVER = replace(SITES[0], site_id="rover")


async def put_rover_on(scene, feeder_id: str | None, last: str | None) -> None:
    """Makes the farm's feeder the only one beside the scene's own, in one change."""
    sizes, writes = {"feeder": len(FEEDER.sites)}, [Delete(layout.FeederKeys(last).roster)] if last else []
    if feeder_id:
        sizes[feeder_id] = 1
        writes.append(Put(layout.FeederKeys(feeder_id).roster, encode(Feeder(feeder_id, 100, (ROVER,)))))
    await change(
        scene.store, "colleague", AuditEvent("moved"), [], [*writes, Put(layout.FEEDERS, encode(sizes))]
    )


async def answers_beside(scene, path: str, is_moved: bool):
    """The answers, as the farm's feeder is removed before each of the read's transactions in turn."""
    for moment in itertools.count():
        old, new = f"old{moment}", f"new{moment}" if is_moved else None
        await put_rover_on(scene, old, None)
        steps = iter(range(moment + 1))

        async def interrupt(_, steps=steps, moment=moment, old=old, new=new):
            if next(steps) == moment:
                scene.own.before = None
                await put_rover_on(scene, new, old)

        scene.own.before = interrupt
        answer = await scene.ask(f"GET {path.format(old)}")
        if scene.own.before:
            return
        yield answer
        await put_rover_on(scene, None, new)


@pytest.mark.parametrize(
    "path", ["farms", "rosters", "meters", "tariffs", "invitation-terms", "replicas/confirmation"]
)
async def test_a_list_of_everything_outlasts_a_feeders_removal(scene, path):
    assert {status async for status, _ in answers_beside(scene, path, is_moved=False)} == {200}


async def test_a_removed_feeders_caps_are_listed_or_not_found(scene):
    statuses = {status async for status, _ in answers_beside(scene, "feeders/{}/caps", is_moved=False)}
    assert statuses == {200, 404}


async def test_status_shows_no_cap_that_a_removed_feeder_never_had(scene):
    answers = [answer async for _, answer in answers_beside(scene, "status", is_moved=False)]
    assert {each["nominal_cap_kw"] for answer in answers for each in answer["feeders"]} == {100, 600}


async def test_a_farm_that_is_moved_to_a_new_feeder_is_always_found(scene):
    assert {status async for status, _ in answers_beside(scene, "farms?site_id=rover", is_moved=True)} == {
        200
    }


async def test_the_owner_of_a_removed_feeder_is_fenced(scene):
    with pytest.raises(Fenced):
        await read_feeder_config(scene.store, "removed", 0, 1.0)


async def test_a_cap_that_was_set_by_a_later_clock_is_listed(scene):
    now = int(time.time() // INTERVAL_S)
    scene.store.put(
        layout.FeederKeys("feeder").caps, encode([TemporaryCap(now + 8, now + 9, 300.0, announced=now + 4)])
    )
    assert [each["cap_kw"] for each in await scene.must("GET feeders/feeder/caps")] == [300]


async def go_back_behind_version_13(scene, monkeypatch, is_signed_in_time: bool):
    """The status and the answer, while that version waits for signatures and can't be withdrawn."""

    async def read_head(client, keys, cluster_key, until_s=0.0):
        if until_s:
            await asyncio.sleep(VOTE_S / 2 if is_signed_in_time else 2 * VOTE_S)
        return SimpleNamespace(is_waiting=not until_s, outcome=SimpleNamespace(version=13))

    scene.store.put(layout.FeederKeys("feeder").head, b"")
    monkeypatch.setattr(overrides, "last_outcome", lambda _: SimpleNamespace(version=13))
    monkeypatch.setattr(overrides, "read_head", read_head)
    monkeypatch.setattr(overrides, "withdrawal", AsyncMock(return_value=([], [])))
    return await scene.ask("POST feeders/feeder/go-back", {"version": 0})


@pytest.mark.parametrize(("is_signed_in_time", "words"), [(True, "The next version"), (False, "Version 13")])
async def test_going_back_awaits_a_stored_version_or_names_it(scene, monkeypatch, is_signed_in_time, words):
    _, answer = await go_back_behind_version_13(scene, monkeypatch, is_signed_in_time)
    assert answer["message"].startswith(words)


async def as_of_now(scene) -> str:
    return f"Lowmere-Since: {await scene.must('GET revision')}\r\n"


async def test_a_late_cancellation_does_not_undo_a_load_of_caps_that_were_set_already(scene):
    await scene.must(*(load := ("POST feeders/feeder/caps/load", [{"cap_kw": 500}])))
    (cap,), since = await scene.must("GET feeders/feeder/caps"), await as_of_now(scene)
    assert "already" in (await scene.must(*load))["message"]
    assert (await scene.ask(f"DELETE feeders/feeder/caps/{cap['id']}", headers=since))[0] == 412


async def test_a_late_load_of_prices_does_not_undo_an_unload_that_found_none(scene):
    await scene.must("POST tariffs/main", {"timezone": "UTC", "import_price": 0.25, "export_price": 0.05})
    start, since = time_at(int(time.time() // INTERVAL_S) + 200), await as_of_now(scene)
    await scene.must("DELETE tariff?tariff_id=main")
    prices = [{"time": start.isoformat(), "import_price": 0.4, "export_price": 0.05}]
    assert (await scene.ask("POST tariff", prices, headers=since))[0] == 412
