"""Requests at the edge of what the API takes."""

import asyncio
import contextlib
import ssl
import time
from unittest.mock import Mock

import pytest
import typer
from msgspec.structs import replace

from lowmere.cli.remote import ApiClient
from lowmere.cli.rounds import why
from lowmere.core.protocol.caps import TemporaryCap
from lowmere.core.protocol.records import Decided
from lowmere.lab.cluster.ports import LOOPBACK
from lowmere.replica.api import server
from lowmere.replica.api.feeders import put_roster
from lowmere.runtime.clock import INTERVAL_S, WallClock
from lowmere.store.catalogue import put_caps
from lowmere.store.feeder_log import FeederLog
from tests.deployment.coop import FEEDER
from tests.hostile.api import serving
from tests.protocol.world import SETTINGS, World


@pytest.fixture
async def scene(tmp_path, monkeypatch):
    async with serving(tmp_path, monkeypatch) as scene:
        yield scene


@pytest.mark.parametrize("end", ["9999-12-31T23:59:00Z", "9999-12-31T23:59:59-12:00"])
async def test_a_cap_that_ends_with_the_calendar_has_no_end(scene, end):
    await scene.must("POST feeders/feeder/caps", {"cap_kw": 500, "end": end})
    assert [each["end"] for each in await scene.must("GET feeders/feeder/caps")] == [None]


async def test_two_caps_that_are_alike_are_cancelled_one_by_one(scene, monkeypatch):
    now_s = time.time()
    monkeypatch.setattr(WallClock, "now_s", lambda _: now_s)  # Both are of one quarter-hour.
    for _ in range(2):
        await scene.must("POST feeders/feeder/caps", {"cap_kw": 500})
    first, second = await scene.must("GET feeders/feeder/caps")
    await scene.must(f"DELETE feeders/feeder/caps/{first['id']}")
    assert (await scene.ask(f"DELETE feeders/feeder/caps/{first['id']}"))[0] == 404
    assert await scene.must("GET feeders/feeder/caps") == [second]


async def test_a_cap_that_starts_beyond_the_calendar_is_refused(scene):
    cap = {"cap_kw": 500, "start": "9999-12-31T23:59:59-12:00"}
    assert (await scene.ask("POST feeders/feeder/caps", cap))[0] == 400


async def test_a_logins_name_cannot_end_in_a_line_break(scene):
    assert (await scene.ask("POST operators", {"name": "bob\n"}))[0] == 400


async def test_a_new_token_cannot_end_in_a_line_break(scene):
    """No header could carry it, and the confirmation removes every other login."""
    body = {"digest": "", "replica_list": "", "new_token": "a" * 48 + "\n"}
    assert "new_token" in (await scene.ask("POST replicas/confirmation", body))[1]["error"]


async def test_the_api_takes_only_tls_1_3(scene):
    scene.tls.maximum_version = ssl.TLSVersion.TLSv1_2
    with pytest.raises(OSError):
        await asyncio.open_connection(LOOPBACK, scene.config.api.port, ssl=scene.tls)


async def test_why_explains_a_round_from_before_the_checks_terms_were_stored(scene, capsys):
    decided = World().run(1, until=Decided)
    old = replace(decided.evidence.verdict, terms={}, allowance=b"")
    await FeederLog(scene.store, "feeder", fence=0).append(
        replace(decided, evidence=replace(decided.evidence, verdict=old)), SETTINGS
    )
    with contextlib.suppress(typer.Exit):
        await asyncio.to_thread(why, ApiClient(scene.operator), "feeder", 1)
    shown = capsys.readouterr().out
    assert old.reason in shown and "terms were not stored" in shown


async def test_the_description_has_no_pattern_that_only_python_can_read(scene):
    """In JSON Schema, a backslash and Z is a Z. A client that checks names would refuse nearly all."""
    assert "\\Z" not in str(await scene.must("GET openapi.json"))


async def test_strangers_cannot_have_the_description_made_again_and_again(scene, monkeypatch):
    """Making it for each connection of a flood took more than all of the API's time."""
    monkeypatch.setattr(server, "describe", described := Mock(wraps=server.describe))
    answers = [await scene.must("GET openapi.json") for _ in range(3)]
    assert all("/api/v1/join" in each["paths"] for each in answers)
    assert described.call_count <= 1


async def test_an_events_limit_is_listed_only_once_the_usual_cap_is_over_it(scene):
    path, now = f"feeders/{FEEDER.feeder_id}", int(time.time() // INTERVAL_S)
    await put_caps(scene.others, FEEDER.feeder_id, [TemporaryCap(now, now + 9, FEEDER.cap_kw, now - 1, "e")])
    assert await scene.must(f"GET {path}/caps") == []
    await scene.others.txn((), [put_roster(replace(FEEDER, cap_kw=2 * FEEDER.cap_kw))])
    assert [each["cap_kw"] for each in await scene.must(f"GET {path}/caps")] == [FEEDER.cap_kw]


async def test_a_replica_that_fails_before_a_change_says_that_nothing_was_changed(tmp_path, monkeypatch):
    async def fail(*_):
        raise OSError("its disk has gone")

    async with serving(tmp_path, monkeypatch) as scene:
        monkeypatch.setattr("lowmere.replica.api.overrides.named_feeders", fail)
        status, answer = await scene.ask("POST to-share", {})
        assert (status, answer["is_unchanged"]) == (500, True)
