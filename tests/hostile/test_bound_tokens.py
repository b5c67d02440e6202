"""What Lowmere's own clients show one replica lets nobody in at another (P7)."""

import asyncio
import contextlib
import json
import re
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import aiohttp
import pytest
from msgspec.structs import replace
from typer.testing import CliRunner

from lowmere.cli.main import app
from lowmere.core.protocol.codec import encode
from lowmere.core.secagg.mask_keys import public_key
from lowmere.errors import UserError
from lowmere.lab.cluster.ports import LOOPBACK
from lowmere.operator.connection import ask
from lowmere.provision.operator import read_operator_config, write_operator
from lowmere.replica.api.login import SESSIONS
from lowmere.replica.config import ReplicaConfig, read_replica_config
from lowmere.runtime.pki.tokens import bind
from lowmere.store import layout
from lowmere.store.credentials import token_sha256
from tests.deployment.test_alerts import FOLDER
from tests.hostile.api import serving
from tests.store.test_catching_up import configs_from_init


@pytest.fixture
async def scene(tmp_path, monkeypatch):
    async with serving(tmp_path, monkeypatch) as scene:
        yield scene


def config_of(scene, name):
    (path,) = (
        each
        for each in scene.operator.parent.rglob("replica.toml")
        if read_replica_config(each).member.name == name
    )
    return read_replica_config(path)


@contextlib.contextmanager
def listening_as(config, heard):
    """The address of a server with this replica's certificate, which notes the tokens that it is sent."""

    class Handler(BaseHTTPRequestHandler):
        def do_GET(self):
            heard.extend(each.removeprefix("Bearer ") for each in self.headers.get_all("Authorization", []))
            self.send_response(200)
            self.end_headers()

    with ThreadingHTTPServer((LOOPBACK, 0), Handler) as server:
        server.socket = config.api.tls().wrap_socket(server.socket, server_side=True)
        threading.Thread(target=server.serve_forever, args=[0.01]).start()
        try:
            yield f"https://{LOOPBACK}:{server.server_port}"
        finally:
            server.shutdown()


async def run(scene, *words, stdin=None):
    seen = read_operator_config(scene.operator)
    write_operator(scene.operator, seen.replicas, seen.token, seen.trusted, public_key(scene.keys.signing))
    arguments = [*words, "--config", str(scene.operator)]
    done = await asyncio.to_thread(CliRunner().invoke, app, arguments, stdin, catch_exceptions=False)
    return done.stdout.strip()


async def test_a_command_that_knows_only_a_thiefs_address_shows_it_nothing_that_works_elsewhere(
    scene, tmp_path
):
    heard, trusted = [], read_operator_config(scene.operator).trusted
    with listening_as(config_of(scene, "b"), heard) as url:
        config = write_operator(tmp_path / "old.toml", [url], scene.token, trusted)
        await asyncio.to_thread(ask, config, "GET", "/api/v1/operators", into=bytes)
    (shown,) = heard
    status, answer = await scene.ask("GET session", token=shown)
    assert status == 401 and "bound to another replica" in answer["error"]
    for part in shown.split("."):
        assert (await scene.ask("GET session", token=part))[0] == 401


async def test_each_printed_token_works_at_its_own_replica_alone_and_until_its_login_is_removed(scene):
    viewer = (await scene.must("POST operators", {"name": "prometheus", "role": "viewer"}))["token"]
    bound = json.loads(await run(scene, "tokens", "--stdin", "--json", stdin=f"{viewer}\n"))
    statuses = {name: (await scene.ask("GET session", token=token))[0] for name, token in bound.items()}
    assert statuses == {"a": 200, "b": 401, "c": 401}
    assert (await scene.ask("POST to-share", token=bound["a"]))[0] == 403
    await scene.must("DELETE operators/prometheus")
    assert (await scene.ask("GET session", token=bound["a"]))[0] == 401
    assert (await scene.ask("GET session", token=await run(scene, "tokens", "a")))[1] == {"name": "engineer"}


@pytest.mark.parametrize("request_line", ["GET session", "POST session", "POST to-share", "GET backup"])
async def test_a_replica_that_serves_other_machines_refuses_an_unbound_token(
    scene, monkeypatch, request_line
):
    monkeypatch.setattr(ReplicaConfig, "is_on_loopback", False)
    status, answer = await scene.ask(request_line)
    assert status == 401 and "`lowmere tokens`" in answer["error"]
    assert (await scene.ask(request_line, token=await run(scene, "tokens", "a")))[0] == 200


async def test_a_control_systems_unbound_token_is_refused(scene, monkeypatch):
    added = await scene.must("POST feeders/feeder/meters", {"meter_id": "scada", "posts_to_api": True})
    monkeypatch.setattr(ReplicaConfig, "is_on_loopback", False)
    status, answer = await scene.ask("POST feeders/feeder/meters/scada/readings", {}, added["secret"])
    assert status == 401 and "`lowmere tokens`" in answer["error"]


def test_the_config_that_init_writes_for_a_server_takes_no_unbound_token(tmp_path):
    config = configs_from_init(tmp_path, 3, "a.example")[0]
    assert not config.takes_unbound_tokens
    for setting in {"unbound_tokens": True}, {"certificate": "own.crt"}:
        assert replace(config, api=replace(config.api, **setting)).takes_unbound_tokens


async def test_a_replacement_does_not_take_what_was_bound_to_its_earlier_keys(scene):
    for since, status in (1, 200), (2, 401):
        bound = bind(scene.token, scene.keys.of_replica("a", since).listed.tls_key)
        assert (await scene.ask("GET session", token=bound))[0] == status


@pytest.mark.parametrize("shown", [".", "a.b", "a.b.c", "é.é", "A" * 44 + "." + "A" * 95])
async def test_a_malformed_bound_token_is_refused(scene, shown):
    assert (await scene.ask("GET session", token=shown))[0] == 401


async def test_the_pages_cookie_works_only_at_the_replica_that_set_it(scene, monkeypatch):
    url, jar = f"https://{LOOPBACK}:{scene.config.api.port}/api/v1/session", aiohttp.DummyCookieJar()
    async with aiohttp.ClientSession(
        connector=aiohttp.TCPConnector(ssl=scene.tls), cookie_jar=jar
    ) as session:
        token = {"Authorization": f"Bearer {await run(scene, 'tokens', 'a')}"}
        async with session.post(url, headers=token) as response:
            ((name, given),) = response.cookies.items()
            cookie = {"Cookie": f"{name}={given.value}"}
        assert (await session.get(url, headers=cookie)).status == 200
        monkeypatch.setattr("lowmere.replica.api.login.TLS_KEY", "another replica's")
        monkeypatch.setattr("lowmere.replica.api.login.cookie_name", lambda request: name)
        other = {"another replica's": scene.keys.of_replica("b", 1).tls, SESSIONS: [given.value]}
        monkeypatch.setattr("aiohttp.web.Request.app", other)
        assert (await session.get(url, headers=cookie)).status == 401


async def test_a_login_of_the_last_release_still_works_and_can_not_be_bound(scene):
    token, seen = "5a" * 24, read_operator_config(scene.operator)
    stored = {
        "name": "engineer",
        "role": "operator",
        "token_sha256": token_sha256(token),
        "cookie_sha256": "0",
    }
    scene.store.put(layout.OPERATORS, encode([stored]))
    write_operator(scene.operator, seen.replicas, token, seen.trusted)
    assert await run(scene, "operators", "list") == "engineer  operator"
    with pytest.raises(UserError, match="make a new one"):
        await run(scene, "tokens")


def test_prometheus_sends_each_replica_a_token_of_its_own():
    text = (FOLDER / "prometheus.yml").read_text()
    assert len(set(re.findall(r"credentials_file: ([\w.-]+)", text))) == text.count(".example:") == 3
