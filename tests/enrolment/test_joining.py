import asyncio
import csv
import http.client
import json
import random
import ssl
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime, timedelta
from functools import partial
from pathlib import Path

import pytest
from cryptography import x509
from msgspec.structs import replace

from lowmere.client.connection import dialler
from lowmere.client.renewal import keep_renewed
from lowmere.client.session import Session
from lowmere.core.protocol.joining import Token
from lowmere.core.protocol.messages import Hello, Ping, Pong, Rejected, Renew
from lowmere.core.protocol.owner.round_config import RoundConfig
from lowmere.core.protocol.settings import Settings
from lowmere.core.secagg.mask_keys import Invitation
from lowmere.errors import UserError
from lowmere.farm import joining
from lowmere.farm.config import read_farm_config
from lowmere.farm.state_file import StateFile
from lowmere.provision.keys import CoopKeys
from lowmere.provision.operator import read_operator_config
from lowmere.replica.api.server import ROUTES
from lowmere.replica.link.admission import CONNECTIONS_PER_FARM
from lowmere.runtime.pki.authority import load_key, new_key, public_der, write_certificate
from lowmere.store.credentials import read_register
from tests.deployment.coop import store_of, until

pytestmark = pytest.mark.cluster
REPLICAS = 1
FEEDERS = ["all", "race", "lost", "void", "card", "api", "renew", "revoke", "move", "to", "short"]


async def test_a_farm_joins_by_command_and_its_private_keys_are_nowhere_else(coop):
    (coop.folder / "taken.csv").write_text("precious")
    assert coop.run("farms", "invite", "--all", "taken.csv").returncode == 2
    assert (coop.folder / "taken.csv").read_text() == "precious"
    coop.ask("farms", "invite", "--all", "tokens.csv")
    tokens = dict(csv.reader((coop.folder / "tokens.csv").read_text().splitlines()))
    folder = coop.folder / "all-1"
    assert coop.ask("farm", "join", tokens["all-1"], "--out", folder)["site_id"] == "all-1"
    assert StateFile(folder / "data").load().site == read_farm_config(folder / "farm.toml").site
    assert await coop.admits(read_farm_config(folder / "farm.toml"))
    assert [farm["standing"] for farm in coop.farms("all").values()] == ["joined", "invited"]
    assert ("farm all-1", "joined") in [(each["who"], each["what"]) for each in coop.ask("changes")]
    assert "already holds a farm" in coop.run("farm", "join", tokens["all-2"], "--out", folder).stderr

    private = [folder / "secret", folder / "farm.key", coop.folder / "coop/keys/enrolment.key"]
    assert {path.stat().st_mode & 0o777 for path in (*private, coop.folder / "tokens.csv")} == {0o600}
    secrets = [*(path.read_bytes() for path in private), Token.parse(tokens["all-1"]).invitation.private_key]
    for path in filter(Path.is_file, (coop.folder / "coop/replicas").rglob("*")):
        contents = path.read_bytes()
        assert not any(secret in contents for secret in secrets), path


def refusal(token: str, folder: Path) -> str | None:
    try:
        joining.join(token, folder)
    except UserError as error:
        return str(error)
    return None


def test_of_many_who_race_with_one_token_only_one_joins(coop):
    token = coop.token("race-1")
    with ThreadPoolExecutor(8) as pool:
        refusals = list(pool.map(refusal, [token] * 8, [coop.folder / f"racer-{n}" for n in range(8)]))
    assert refusals.count(None) == 1
    assert all("already been used" in each for each in filter(None, refusals))


async def test_a_join_whose_answer_was_lost_can_be_run_again(coop, monkeypatch):
    token, folder, apply = coop.token("lost-1"), coop.folder / "lost-1", joining._apply

    def lose_the_answer(*arguments):
        apply(*arguments)
        raise ConnectionResetError

    with monkeypatch.context() as patch:
        patch.setattr(joining, "_apply", lose_the_answer)
        assert refusal(token, folder)
    assert coop.farms("lost")["lost-1"]["standing"] == "joined"
    assert "another token" in refusal(coop.token("lost-2"), folder)
    assert refusal(token, folder) is None
    assert await coop.admits(read_farm_config(folder / "farm.toml"))
    listed = coop.run("farm", "status", folder / "farm.toml", "--sent").stdout
    assert listed.count(" Application to ") == 2 and "site_id lost-1" in listed and "tls_key " in listed


def test_void_tokens_are_refused(coop, tmp_path):
    replaced, expired = coop.token("void-1"), coop.token("void-1", "--days=1e-9")
    withdrawn = coop.token("void-2")
    assert coop.post("farms/void-2/revoke") is None
    foreign = replace(
        Token.parse(expired), invitation=Invitation.create(bytes(32), "void-1", "void", bytes(32))
    )
    for number, (token, reason) in enumerate(
        [
            (replaced, "replaced"),
            (expired, "expired"),
            (withdrawn, "withdrawn"),
            (foreign.text(), "not made by this co-op"),
            (expired[:-8], "not a whole token"),
            (expired[:200] + expired[201:], "not a whole token"),
        ]
    ):
        assert reason in refusal(token, tmp_path / str(number))
    assert [farm["standing"] for farm in coop.farms("void").values()] == ["new", "revoked"]
    CoopKeys.create().save(tmp_path / "keys")
    assert "not the one" in coop.run("farms", "invite", "void-1", "--keys", tmp_path / "keys").stderr


def test_an_application_is_good_for_no_other_tls_key(coop, tmp_path):
    token = Token.parse(coop.token("race-2"))
    application = joining._application(token, tmp_path)
    with pytest.raises(UserError, match="not made by this co-op"):
        joining._apply(token, replace(application, tls_key=public_der(new_key().public_key())))
    assert joining._apply(token, application).site.site_id == "race-2"


async def test_a_farm_cannot_sign_itself_a_card_that_keepers_would_refuse(coop, tmp_path):
    victim, text = coop.join("card-1").identity().card, coop.token("card-2")
    token = Token.parse(text)
    honest = joining._application(token, tmp_path)
    cards = [token.invitation.card(key) for key in (victim.key, bytes(32), b"short")]
    for card in cards:
        with pytest.raises(UserError, match="mask key"):
            joining._apply(
                token, replace(honest, card=card, claim=token.invitation.claim(card, honest.tls_key))
            )
    joining.join(text, tmp_path)
    farm = read_farm_config(tmp_path / "farm.toml")
    assert await coop.admits(farm)
    for card in cards:
        assert isinstance(await coop.greeting(farm, Hello(card, True)), Rejected)


def test_a_farms_certificate_opens_nothing_on_the_operators_api(coop):
    farm, url = coop.join("api-1"), read_operator_config(coop.operator).replicas[0]
    guarded = [route for route in ROUTES if route.role]
    assert {"/api/v1/farms", "/api/v1/farms/{site_id}/revoke"} <= {route.path for route in guarded}
    tls = ssl.create_default_context(cafile=farm.tls.trusted)
    tls.load_cert_chain(farm.tls.certificate, farm.tls.key)
    connection = http.client.HTTPSConnection(url.removeprefix("https://"), context=tls)
    for route in guarded:
        connection.request(route.method, route.path.replace("{", "").replace("}", ""))
        response = connection.getresponse()
        assert (response.status, list(json.loads(response.read()))) == (401, ["error"]), route.path
    connection.close()


def expiry(farm) -> datetime:
    return x509.load_pem_x509_certificate(Path(farm.tls.certificate).read_bytes()).not_valid_after_utc


async def test_a_certificate_renews_itself_unless_the_farm_is_revoked(coop):
    farm, keys = coop.join("renew-1"), CoopKeys.load(coop.folder / "coop/keys")
    ageing = keys.farms.sign("renew-1", load_key(Path(farm.tls.key)).public_key(), life=timedelta(days=300))
    write_certificate(Path(farm.tls.certificate), ageing)
    tls = farm.tls.client()
    session = Session(["127.0.0.1:1"], dialler(tls), None, 1)  # Every replica of its config has moved since.
    session.addresses.learn([farm.replicas], random.Random(0))
    ask = partial(session.new_certificate, farm.identity().card)
    renewing = asyncio.create_task(keep_renewed(farm.tls, tls, session.addresses, ask))
    await until(lambda: expiry(farm) > datetime.now(UTC) + timedelta(days=700))
    renewing.cancel()
    assert await coop.admits(farm)
    assert coop.post("farms/renew-1/revoke") is None
    assert "revoked" in (await coop.greeting(farm, Renew(farm.identity().card))).detail


async def test_a_revoked_farm_is_dropped_and_its_keys_stay_out_after_it_joins_again(coop):
    stolen = coop.join("revoke-1")
    async with coop.running(stolen) as controller:
        coop.ask("farms", "revoke", "revoke-1")
        await until(lambda: "revoked" in (controller.link.trouble or ""))
        assert not controller.link.owner
        assert controller.machine.limits.is_sent_to_share
    assert coop.farms("revoke")["revoke-1"]["share_kw"] == 50
    new = coop.join("revoke-1", "revoke-1-again")
    assert await coop.admits(new)
    assert not await coop.admits(stolen)
    card = new.identity().card  # Any farm on the feeder may be sent it.
    assert isinstance(await coop.greeting(stolen, Hello(card, True)), Rejected)
    assert isinstance(await coop.greeting(stolen, Renew(card)), Rejected)


async def test_a_farm_moves_to_another_feeder_and_its_old_keys_do_not(coop):
    old = coop.join("move-1")
    assert (
        "already on feeder move"
        in coop.run("farms", "add", "move-1", "--feeder=to", "--share-kw=0", "--import-kw=90").stderr
    )
    async with coop.running(old) as controller:
        coop.ask("farms", "remove", "move-1")
        await until(lambda: not controller.link.owner)
        await until(lambda: controller.machine.limits.is_sent_to_share)
    assert not await coop.admits(old)
    coop.ask("feeders", "add", "new/feeder", "80")
    coop.ask("farms", "add", "move-1", "--feeder=new/feeder", "--share-kw=80", "--import-kw=90")
    new = coop.join("move-1", "moved")
    async with coop.running(new) as controller:
        assert controller.machine.outcome.feeder_id == "new/feeder"
    assert isinstance(await coop.greeting(old, Hello(new.identity().card, True)), Rejected)


def test_the_token_pins_the_noise_and_the_budget_and_a_lowered_cap_keeps_that_noise(coop):
    assert coop.post("feeders", feeder_id="floor", cap_kw=1000) is None
    figures = {"share_kw": 1, "battery_kwh": 0, "battery_kw": 0, "efficiency": 1, "wear_per_kwh": 0}
    assert coop.post("farms", site_id="floor-1", feeder_id="floor", import_kw=9, **figures) is None
    token = coop.token("floor-1")
    other = replace(Token.parse(token), round_s=7777.0).text()
    assert "but the token's is 7777" in refusal(other, coop.folder / "floor-1")
    assert refusal(token, coop.folder / "floor-1") is None
    assert read_farm_config(coop.folder / "floor-1/farm.toml").identity().least_noise_kw == 15

    async def noise_kw() -> float:
        async with store_of(coop.configs["r0"]) as store:
            return RoundConfig.of(Settings(0), (await read_register(store, "floor")).feeder).noise_kw

    for arguments, expected_kw in ((100,), 15), ((2000,), 30), ((100, "--least-noise-kw", 0), 1.5):
        coop.ask("feeders", "set-cap", "floor", *arguments, "--insist")
        assert asyncio.run(noise_kw()) == expected_kw


async def test_connections_that_have_ended_do_not_cost_a_farm_its_live_one(coop):
    farm = coop.join("short-1")
    assert await coop.admits(farm)
    dial = dialler(farm.tls.client())
    async with asyncio.timeout(120), dial(farm.replicas[0]) as wire:
        await wire.send(Hello(farm.identity().card, False, farm.site))
        for _ in range(2 * CONNECTIONS_PER_FARM):
            await coop.greeting(farm, Renew(farm.identity().card))
        await wire.send(Ping())
        while not isinstance(await wire.receive(), Pong):
            pass


def test_a_farms_name_is_no_formula_in_the_file_of_tokens(coop):
    names = ["=cmd()", "@SUM(A1)", "+1+1", "-2+3"]
    for name in names:
        added = coop.run("farms", "add", "--feeder=all", "--share-kw=0", "--import-kw=69", "--", name)
        assert added.returncode == 0, added.stderr
    coop.ask("farms", "invite", "--all", "names.csv")
    tokens = dict(csv.reader((coop.folder / "names.csv").read_text().splitlines()))
    assert not [cell for row in tokens.items() for cell in row if cell[0] in "=@+-"]
    assert [Token.parse(tokens[f"'{name}"]).invitation.site_id for name in names] == names
