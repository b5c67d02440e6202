"""The operator's commands and API, against real replicas and farms."""

import json
import socket
import ssl
from datetime import timedelta

import pytest

from lowmere.core.grid.arrays import unpack
from lowmere.core.protocol.codec import encode
from lowmere.core.protocol.overrides import Overrides
from lowmere.core.protocol.records import Decided
from lowmere.replica.api.server import ROUTES
from lowmere.store.client import Put
from lowmere.store.feeder_log import FeederLog, Fenced
from lowmere.store.layout import FeederKeys
from tests.deployment.coop import eventually, running_coop, store_of
from tests.deployment.farms import in_fallback, running_farms
from tests.protocol.world import SETTINGS, World
from tests.time_of_day import now

pytestmark = pytest.mark.cluster


def latest(coop) -> dict:
    return eventually(lambda: coop.ask("rounds", "feeder", "--last", 1))[0]


def round_after(coop, round: int) -> dict:
    return eventually(lambda: (found := latest(coop))["round"] > round and found)


def test_orders_steer_the_rounds_and_outlive_a_replica(tmp_path):
    with running_coop(tmp_path, replicas=3) as coop, running_farms(coop) as farms:
        first = eventually(lambda: (found := latest(coop))["outcome"] == "published" and found)
        coop.ask("pause")
        paused = latest(coop)
        coop.replicas[0].process.terminate()
        eventually(lambda: "paused" in round_after(coop, paused["round"])["reason"])
        assert latest(coop)["version"] == paused["version"]
        why = coop.run("why", "feeder")
        assert (why.returncode, "refused" in why.stdout) == (1, True)

        coop.ask("go-back", "feeder", first["version"])
        back = eventually(lambda: (found := latest(coop))["version"] > paused["version"] and found)
        back = coop.ask("why", "feeder", back["version"])
        assert back["reason"].startswith(f"back to version {first['version']}")
        assert back["parameters"] == first["parameters"]
        assert len(back["summed_kw"]) == 96
        eventually(lambda: {farm.machine.version for farm in farms} == {back["version"]})

        eventually(lambda: in_fallback(farms) == {False})
        coop.ask("to-share", "feeder")
        eventually(lambda: all(farm.machine.limits.is_sent_to_share for farm in farms))
        round_after(coop, latest(coop)["round"] + 1)
        assert in_fallback(farms) == {True}
        coop.ask("resume")
        eventually(lambda: in_fallback(farms) == {False} and farms[0].machine.version > back["version"])

        coop.ask("caps", "add", "feeder", 450)
        eventually(lambda: unpack(farms[0].machine.outcome.limit.share_scale).max() == 0.75)
        assert latest(coop)["cap_kw"] == 450
        coop.ask("caps", "cancel", "feeder", coop.ask("caps", "list", "feeder")[0]["id"])
        eventually(lambda: latest(coop)["cap_kw"] == 600)

        made = coop.ask("changes")
        assert {each["who"] for each in made} == {"engineer"}
        verbs = [each["what"].split()[0] for each in reversed(made)]
        assert verbs == ["paused", "sent", "sent", "resumed", "capped", "cancelled"]

        coop.replicas[1].stop()
        assert coop.run("pause").returncode == 3


async def test_an_owner_that_has_not_heard_of_an_order_can_store_no_outcome(coop):
    async with store_of(coop.configs[0], 10) as client:
        log = FeederLog(client, "raced", fence=0)
        decided = World().run(1, until=Decided)
        await log.orders()
        await client.txn((), [Put(FeederKeys("raced").orders, encode(Overrides(paused=True)))])
        with pytest.raises(Fenced):
            await log.append(decided, SETTINGS)
        assert (await log.orders()).paused
        await log.append(decided, SETTINGS)


def test_a_tariff_is_loaded_whole_or_not_at_all(coop):
    today = now().replace(hour=0, minute=0, second=0, microsecond=0) + timedelta(days=1)
    hours = [(today + timedelta(hours=hour)).isoformat() for hour in range(4)]

    def load(*rows: str):
        (coop.folder / "tariff.csv").write_text("\n".join(["time,import_price,export_price", *rows]))
        return coop.run("tariff", "load", "tariff.csv")

    assert load(f"{hours[0]},0.3,0.05", f"{hours[1]},-0.1,0").returncode == 0
    assert load(f"{hours[1]},0.2,0").returncode == 0
    before = coop.ask("tariff", "show")
    assert [each["import_price"] for each in before] == [0.3] * 4 + [0.2] + [-0.1] * 3
    for bad, words in [
        (f"{hours[3]},dear,0", "row 3"),
        (f"{hours[3]},nan,0", "row 3"),
        (f"{hours[3]},1", "row 3"),
        (f"{hours[2]},0.5,0", "twice"),
        (f"{hours[3].replace(':00:00', ':07:00')},1,0", "quarter"),
    ]:
        done = load(f"{hours[2]},1,0", bad)
        assert (done.returncode, words in done.stderr) == (2, True), done.stderr
    assert coop.ask("tariff", "show") == before


def test_bad_commands_get_a_sentence_and_change_nothing(coop):
    for command in [
        ("pause", "nowhere"),
        ("pause", "\udcff"),
        ("go-back", "feeder", 99999),
        ("why", "feeder", 99999),
        ("caps", "add", "feeder", 601),
        ("caps", "add", "feeder", "nan"),
        ("caps", "add", "feeder", 100, "--end", "2001-01-01T00:00Z"),
        ("caps", "add", "feeder", 100, "--start", "2100-07-01 17:00"),
        ("caps", "add", "feeder", 100, "--start", "soon"),
        ("caps", "cancel", "feeder", "abc"),
        ("operators", "remove", "engineer"),
    ]:
        done = coop.run(*command, "--json")
        assert (done.returncode, list(json.loads(done.stdout))) == (2, ["error"]), (command, done.stderr)
    assert coop.ask("changes") == []


def test_a_stranger_cannot_fill_the_log(tmp_path, capfd):
    join = b"POST /api/v1/join HTTP/1.1\r\nHost: a\r\nContent-Length: 9\r\n"
    with running_coop(tmp_path) as coop:
        tls = ssl.create_default_context(cafile=coop.trusted)
        for junk in b"\x00\xff\r\n\r\n", join + b"Content-Encoding: gzip\r\n\r\n123456789", join + b"\r\n123":
            address = coop.servers[0].host, coop.servers[0].api_port
            with tls.wrap_socket(socket.create_connection(address), server_hostname=address[0]) as stranger:
                stranger.sendall(junk)
                coop.ask("changes")
        coop.ask("changes")
    logged = capfd.readouterr().err
    assert "Voting" in logged
    assert "traceback" not in logged


def test_every_route_is_described_and_guarded_and_survives_garbage(coop):
    viewer = coop.ask("operators", "add", "ann", "--viewer")["token"]
    described = json.loads(coop.request("GET", "/api/v1/openapi.json")[1])["paths"]
    for route in ROUTES:
        assert described[route.path][route.method.lower()]["summary"]
        path = "/".join("feeder" if "{" in part else part for part in route.path.split("/"))
        if route.role:
            assert coop.request(route.method, path)[0] == 401
            assert coop.request(route.method, path, "0" * 48)[0] == 401
        if route.role == "operator":
            assert coop.request(route.method, path, viewer)[0] == 403
        if route.method == "POST" and route.role != "viewer":  # Logging in takes no body.
            for garbage in b"\xff", b"[" * 9999, b'{"feeder": 1e999}', b"7":
                assert 400 <= coop.request("POST", path, coop.token, garbage)[0] < 500, (path, garbage)
    assert coop.request("GET", "/api/v1/changes", viewer)[0] == 200
    coop.ask("operators", "remove", "ann")
    assert coop.request("GET", "/api/v1/changes", viewer)[0] == 401
    assert len(coop.ask("changes")) == 2
    coop.operator.write_text(coop.operator.read_text().replace(coop.token, viewer))
    assert coop.run("pause").returncode == 4
