"""Meters and control systems on three real replicas, through the commands that people would type."""

import asyncio
import contextlib
import http.client
import json
import random
import signal
import ssl
import time
from datetime import timedelta

import msgspec
import pytest

from lowmere.client.connection import dialler
from lowmere.client.meter_session import MeterSession
from lowmere.core.protocol.codec import encode
from lowmere.core.protocol.messages import Hello, Rejected, Renew
from lowmere.core.protocol.meter_messages import Directions, FeederReading, MeterRefused, to_meter
from lowmere.errors import UserError
from lowmere.meter.config import read_meter_config
from lowmere.meter.joining import join
from lowmere.provision.keys import CoopKeys
from lowmere.provision.operator import read_operator_config
from lowmere.runtime.clock import WallClock
from lowmere.runtime.pki.authority import load_key, write_certificate
from lowmere.runtime.pki.checks import expiry_s
from lowmere.runtime.pki.tls import TlsFiles
from lowmere.runtime.pki.websocket import open_websocket, receive_bytes
from lowmere.store.backup import unpack
from lowmere.store.layout import FeederKeys
from tests.deployment.coop import eventually, in_background, until
from tests.devices.modbus import SubstationMeter, exported_watts
from tests.enrolment.conftest import coop  # noqa: F401
from tests.time_of_day import now

pytestmark = pytest.mark.cluster
REPLICAS, FEEDERS = 3, ["life", "names", "other", "scada", "pair", "program", "takeover"]


@pytest.fixture
def co(coop):  # noqa: F811
    return coop


def joined(co, feeder_id, meter_id, folder=""):
    folder = co.folder / (folder or f"{feeder_id}-meter-{meter_id}")
    return join(co.ask("meters", "add", feeder_id, meter_id)["token"], folder)


def listed(co, feeder_id):
    (feeder,) = co.ask("meters", "list", "--feeder", feeder_id)
    return feeder | {"meters": {each["meter_id"]: each["standing"] for each in feeder["meters"]}}


@contextlib.asynccontextmanager
async def linked(replicas, tls):
    link = MeterSession(replicas, tls.client(), WallClock())
    async with in_background(link.run()):
        yield link


async def refusal(replicas, tls):
    """Why this certificate is not admitted; empty if it is."""
    async with linked(replicas, tls) as link:
        await until(lambda: link.named or link.refusal)
        return link.refusal


async def test_a_meters_life_from_its_token_to_its_revocation(co):
    assert listed(co, "life") == {
        "feeder_id": "life",
        "metered": False,
        "response_s": 5,
        "meters": {},
        "goes_by": 2,
    }
    replaced, token = (co.ask("meters", "add", "life", "main")["token"] for _ in range(2))
    assert listed(co, "life")["metered"] and listed(co, "life")["meters"] == {"main": "invited"}
    with pytest.raises(UserError, match="withdrawn or replaced"):
        join(replaced, co.folder / "life-meter")
    meter = join(token, co.folder / "life-meter")
    with pytest.raises(UserError, match="already been used"):
        join(token, co.folder / "thief")
    assert "revoke it first" in co.run("meters", "add", "life", "main").stderr

    async with linked(meter.replicas, meter.tls) as link:
        await until(lambda: link.named)
        assert not await link.deliver(time.time(), 80, 2), "a lone meter keeps its readings"
        joined(co, "life", "second")
        assert await link.deliver(time.time(), 80, 60)
        assert "live sum" in co.ask("meters", "revoke", "life", "main")["message"]
        await until(lambda: link.refusal and not link.owner)
        assert not await link.deliver(time.time(), 80, 1)

    token = co.ask("meters", "add", "life", "main")["token"]
    assert "revoked" in await refusal(meter.replicas, meter.tls)
    second = join(token, co.folder / "life-meter-2")
    assert not await refusal(second.replicas, second.tls)
    assert "not the key" in await refusal(meter.replicas, meter.tls)

    co.ask("feeders", "set-loop", "life", "--not-metered", "--response-s", 20)
    co.ask("meters", "add", "life", "spare")
    assert (listed(co, "life")["metered"], listed(co, "life")["response_s"]) == (False, 20)
    assert co.run("feeders", "set-loop", "life", "--response-s", -1).returncode == 2
    assert co.run("feeders", "set-loop", "life", "--meters", 0).returncode == 2
    assert "live sum" in co.ask("feeders", "set-loop", "life", "--metered", "--meters", 1)["message"]
    assert listed(co, "life")["goes_by"] == 1
    assert {(each["who"], each["what"]) for each in co.ask("changes")} >= {
        ("engineer", "added meter main to feeder life, and made the feeder metered"),
        ("meter main", "joined feeder life"),
        ("engineer", "revoked meter main of feeder life"),
        ("engineer", "set feeder life to not metered, with a response of 20 s"),
    }


async def test_a_backup_holds_the_meters_and_restoring_it_revives_none(co):
    meter = joined(co, "other", "old")
    co.ask("backup", "saved")
    assert FeederKeys("other").meters in unpack((co.folder / "saved").read_bytes()).values
    co.ask("meters", "revoke", "other", "old")
    co.ask("restore", "saved", "--yes")
    assert "revoked" in await refusal(meter.replicas, meter.tls)


async def test_a_certificate_speaks_only_for_what_it_names(co):
    farm, meter = co.join("names-1"), joined(co, "names", "names-1")  # under the farm's own name
    address = farm.replicas[0]
    async with dialler(farm.tls.client())(address) as wire:
        await wire.send(FeederReading(0.0, 80.0))
        assert isinstance(answer := await wire.receive(), Rejected) and answer.reason == "malformed"
    for message in Hello(farm.identity().card, True), Renew(farm.identity().card):
        async with open_websocket(address, meter.tls.client(), 2**16) as websocket:
            await websocket.send_bytes(encode(message))
            while isinstance(answer := to_meter(await receive_bytes(websocket)), Directions):
                pass
            assert isinstance(answer, MeterRefused)

    # No message names a feeder, so it would take a certificate for the other one, and even that fails.
    joined(co, "other", "names-1")
    key, authority = load_key(co.folder / meter.tls.key), CoopKeys.load(co.folder / "coop/keys").farms
    write_certificate(co.folder / "forged", authority.sign("names-1", key.public_key(), meter_of="other"))
    forged = TlsFiles(str(co.folder / "forged"), meter.tls.key, meter.tls.trusted)
    assert "not the key" in await refusal(meter.replicas, forged)


def call(co, url, path, token, body=None):
    tls = ssl.create_default_context(cafile=read_operator_config(co.operator).trusted)
    connection = http.client.HTTPSConnection(url.removeprefix("https://"), context=tls, timeout=30)
    with contextlib.closing(connection):
        method, data = ("POST", json.dumps(body)) if body else ("GET", None)
        connection.request(method, path, data, {"Authorization": f"Bearer {token}"})
        response = connection.getresponse()
        return response.status, json.loads(response.read())


def test_a_control_system_posts_to_any_replica_with_a_token_that_can_do_nothing_else(co):
    operator = read_operator_config(co.operator)
    added = co.ask("meters", "add", "scada", "rtu", "--api")
    token = added["token"]
    co.ask("meters", "add", "other", "rtu", "--api")
    path, url = "/api/v1/feeders/scada/meters/rtu/readings", operator.replicas[0]

    def post(url=url, path=path, token=token, **body):
        return call(co, url, path, token, {"kw": 80, "time": time.time()} | body)

    assert post()[0] == 409 and "no second meter" in str(post()[1])
    co.ask("meters", "add", "scada", "second", "--api")
    changes = co.ask("changes")
    for each in operator.replicas:
        eventually(lambda each=each: post(each)[0] == 200)
    for name, bound in added["tokens"].items():
        answers = [post(each, token=bound)[0] for each in operator.replicas]
        assert answers == [200 if name == f"r{number}" else 401 for number in range(REPLICAS)]
    assert post(time=(now() - timedelta(seconds=40)).isoformat())[1]["age_s"] >= 40
    assert post(time=time.time() + 60)[0] == 200
    assert post()[1]["age_s"] > 50  # By a clock that has shown itself to be fast, this is old.
    for bad in {"time": time.time() + 500}, {"time": "2027-01-05T10:00:00"}, {"time": 0}, {"kw": 1e300}:
        assert post(**bad)[0] == 400, bad
    assert co.ask("changes") == changes

    assert post(token=operator.token)[0] == post(path=path.replace("scada", "other"))[0] == 401
    assert call(co, url, "/api/v1/status", token)[0] == 401
    assert post(path="/api/v1/feeders/scada/meters/rtu/revoke")[0] == 401
    co.ask("meters", "revoke", "scada", "rtu")
    for each in operator.replicas:
        eventually(lambda each=each: post(each)[0] == 401)
        assert post(each)[0] == 401


def test_the_higher_of_two_meters_counts_until_it_is_revoked(co):
    url = read_operator_config(co.operator).replicas[0]
    tokens = {
        name: co.ask("meters", "add", "pair", name, "--api")["token"] for name in ("low", "high", "third")
    }

    def shown():
        for name, kw in ("high", 70), ("low", 60), ("third", 60):
            body = {"kw": kw + random.uniform(-0.1, 0.1), "time": time.time()}
            call(co, url, f"/api/v1/feeders/pair/meters/{name}/readings", tokens[name], body)
        (feeder,) = (
            each
            for each in json.loads(co.run("status", "--json").stdout)["feeders"]
            if each["feeder_id"] == "pair"
        )
        live = (feeder["live"] or {}).get("now") or {"draw_kw": None, "meters": {}}
        return round(live["draw_kw"] or 0), set(live["meters"])

    eventually(lambda: shown() == (70, {"high", "low", "third"}))
    co.ask("meters", "revoke", "pair", "high")
    eventually(lambda: shown() == (60, {"low", "third"}))


def test_the_installer_finds_a_wrong_sign_and_the_program_sends_and_renews(co, capfd):
    token, path = co.ask("meters", "add", "program", "main")["token"], co.folder / "substation/meter.toml"
    co.ask("meter", "join", token, "--out", path.parent)
    joined(co, "program", "second")
    assert "`source` is missing" in co.run("meter", "run", path).stderr
    joined_text, tls = path.read_bytes(), read_meter_config(path).tls
    with SubstationMeter(lambda: exported_watts(random.uniform(79.9, 80.1))) as device:
        path.write_bytes(joined_text + msgspec.toml.encode({"source": device.source_table | {"sign": 1}}))
        checked = co.run("meter", "check", path, "--seconds", 2, "--expect-kw", 80)
        assert checked.returncode == 1 and "reverse `sign`" in checked.stdout
        path.write_bytes(joined_text + msgspec.toml.encode({"source": device.source_table}))
        assert co.ask("meter", "check", path, "--seconds", 2, "--expect-kw", 80)["problems"] == []

        authority, key = CoopKeys.load(co.folder / "coop/keys").farms, load_key(path.parent / "meter.key")
        ageing = authority.sign("main", key.public_key(), life=timedelta(days=9), meter_of="program")
        write_certificate(path.parent / "meter.crt", ageing)
        program, logged = co.start("meter", "run", path), []

        def has_logged(words):
            logged.append(capfd.readouterr().err)
            return words in "".join(logged)

        eventually(lambda: has_logged("sending readings to"))
        eventually(lambda: expiry_s(tls.certificate) > time.time() + 700 * 86400)
        assert not asyncio.run(refusal(read_meter_config(path).replicas, tls))
        device.unplug()
        eventually(lambda: has_logged("no reading: the meter at"))
        program.terminate()
        assert program.wait(30) == 0


@pytest.mark.parametrize("fault", [signal.SIGSTOP, signal.SIGKILL])
async def test_readings_reach_the_next_owner(co, fault):
    meter, _ = (joined(co, "takeover", f"{fault.name}-{number}") for number in (1, 2))
    async with linked(meter.replicas, meter.tls) as link:
        assert await link.deliver(time.time(), 80, 60)
        old = link.owner
        (name,) = (name for name in co.replicas if co.farm_address(name) == old)
        co.replicas[name].group.signal(fault)
        struck_s = time.monotonic()
        try:
            assert await link.deliver(time.time(), 81, 60)
            print(
                f"after {fault.name}, the next owner had the reading in {time.monotonic() - struck_s:.2f} s"
            )
            assert link.owner != old
        finally:  # The module's other tests share this cluster, in any order.
            if fault == signal.SIGKILL:
                co.replicas[name].start()
            co.replicas[name].pause(False)
    co.ask("replicas", "list", "--wait=120")
