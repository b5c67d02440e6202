"""A token works from when it is confirmed until it is removed, whatever a request or a replica waits for."""

import asyncio
import itertools
import time

import pytest

from lowmere.client.meter_session import MeterSession
from lowmere.core.protocol.codec import encode
from lowmere.errors import Unavailable
from lowmere.operator import Client, replicas
from lowmere.operator.connection import Connection
from lowmere.provision.operator import read_operator_config, write_operator
from lowmere.store import layout
from lowmere.store.credentials import new_operator, read_operators
from tests.hostile.api import serving


@pytest.fixture
async def scene(tmp_path, monkeypatch):
    async with serving(tmp_path, monkeypatch) as scene:
        yield scene


async def store_logins(scene, *more):
    """As through another replica: leave the engineer, and these."""
    (engineer, *_), _ = await read_operators(scene.store)
    scene.store.put(layout.OPERATORS, encode([engineer, *more]))


def after_the_login(scene, then):
    """For `before_body`: wait until the token has been looked up, and then do this."""
    looked_up = asyncio.Event()

    async def note(_):
        looked_up.set()

    async def wait():
        await looked_up.wait()
        await then()

    scene.own.before = note
    return wait


@pytest.mark.parametrize("path", ["operators", "restore"])
async def test_a_login_that_is_removed_while_its_body_is_held_back_changes_nothing(scene, path):
    body = {"name": "back-door"} if path == "operators" else await scene.must("GET backup")
    token = await scene.add_login("leaver")
    remove = after_the_login(scene, lambda: scene.must("DELETE operators/leaver"))
    assert (await scene.ask(f"POST {path}", body, token, before_body=remove))[0] == 401
    assert (await scene.changes())[0] == "removed the login of leaver"


@pytest.mark.parametrize("path", ["to-share", "restore"])
async def test_a_login_that_is_removed_at_any_moment_before_its_change_is_stored_changes_nothing(scene, path):
    body = {} if path == "to-share" else await scene.must("GET backup")
    for moment in itertools.count():
        token, count = await scene.add_login("leaver"), itertools.count()
        notice, removed = scene.store.revision_of(layout.NOTICE), []

        async def remove(_, moment=moment, count=count, notice=notice, removed=removed):
            if next(count) == moment and scene.store.revision_of(layout.NOTICE) == notice:
                removed.append(await store_logins(scene))

        scene.own.before = remove
        code, _ = await scene.ask(f"POST {path}", body, token)
        if not removed:
            break
        assert (code, scene.store.revision_of(layout.NOTICE)) == (401, notice), moment
    assert code == 200 and moment > 3


async def test_a_read_that_is_held_up_shows_nothing_to_a_login_that_was_removed_meanwhile(scene):
    token = await scene.add_login("leaver")

    async def remove(operations):
        if operations and operations[0].key.startswith(layout.CHANGES):
            await store_logins(scene)

    scene.own.before = remove
    assert (await scene.ask("GET changes", token=token))[0] == 401


async def test_a_meter_that_is_revoked_while_its_body_is_held_back_delivers_nothing(scene, monkeypatch):
    delivered = []

    async def deliver(*reading):
        return not delivered.append(reading)

    monkeypatch.setattr(MeterSession, "deliver", deliver)
    token = (await scene.must("POST feeders/feeder/meters", {"meter_id": "m", "posts_to_api": True}))[
        "secret"
    ]
    post = "POST feeders/feeder/meters/m/readings", {"kw": 1, "time": time.time()}, token
    revoke = after_the_login(scene, lambda: scene.must("POST feeders/feeder/meters/m/revoke"))
    assert (await scene.ask(*post, before_body=revoke))[0] == 401
    assert not delivered


async def test_a_body_that_never_comes_is_not_waited_for(scene, monkeypatch):
    monkeypatch.setattr("lowmere.replica.api.server.PATIENCE_S", 0.01)
    async with asyncio.timeout(20):
        status, _ = await scene.ask("POST to-share", length=2)
    assert status == 408


async def test_a_replica_whose_own_store_is_out_goes_by_the_logins_of_the_others(scene):
    removed, (newcomer, added) = await scene.add_login("leaver"), new_operator("newcomer", "operator")
    assert (await scene.ask("GET status", token=removed))[0] == 200
    scene.own.is_out = True
    await store_logins(scene, newcomer)
    assert (await scene.ask("GET status", token=removed))[0] == 401
    assert (await scene.ask("GET status", token=added))[0] == 200
    assert (await scene.ask("GET operators", token=added))[0] == 503


async def test_with_no_quorum_no_token_is_judged_and_commands_still_tell_of_the_replicas(scene, monkeypatch):
    monkeypatch.setattr("lowmere.operator.connection.PATIENCE_S", 0)
    scene.own.is_out = scene.others.is_out = True
    for token in scene.token, "unknown":
        code, answer = await scene.ask("GET status", token=token)
        assert code == 503 and "secret" not in str(answer) and "feeder" not in answer["error"]
    health = await asyncio.to_thread(Client(scene.operator).status)
    assert not health.quorum and [each.state for each in health.replicas] == ["no_quorum"] * 3
    listed = await asyncio.to_thread(replicas._listed, Connection(scene.operator))
    assert not listed["settled"] and len(listed["addresses"]) == 3


async def test_with_no_quorum_a_stranger_is_told_nothing_of_the_replicas(scene):
    removed = await scene.add_login("leaver")
    await scene.must("DELETE operators/leaver")
    await scene.must("GET session")
    scene.own.is_out = scene.others.is_out = True
    for token in "unknown", removed:
        for request in "GET status", "GET replicas", "POST session", "POST to-share":
            code, answer = await scene.ask(request, token=token)
            assert code == 503 and answer.keys() <= {"error", "is_unchanged"}
    assert "outage" in (await scene.ask("GET status"))[1]


async def test_a_command_that_reaches_one_replica_of_three_believes_only_its_word_of_an_outage(scene):
    seen = read_operator_config(scene.operator)
    urls = [*seen.replicas, "https://127.0.0.1:1", "https://127.0.0.1:2"]
    client = Client(write_operator(scene.operator, urls, seen.token, seen.trusted))
    with pytest.raises(Unavailable, match="not believed"):
        await asyncio.to_thread(client.status)
    scene.own.is_out = scene.others.is_out = True
    assert not (await asyncio.to_thread(client.status)).quorum
    write_operator(scene.operator, urls, "0" * 64, seen.trusted)
    with pytest.raises(Unavailable, match="no quorum"):
        await asyncio.to_thread(client.status)
