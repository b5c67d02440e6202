"""Farms and meters that reach a replica whose clock is wrong. It dates their tokens and certificates."""

import asyncio
import base64
import secrets
import time
from datetime import UTC, datetime
from types import SimpleNamespace

import msgspec
import pytest
from cryptography import x509
from cryptography.hazmat.primitives.serialization import Encoding
from msgspec.structs import replace

from lowmere.client.joining import apply_to
from lowmere.client.meter_session import MeterSession
from lowmere.core.protocol.codec import decode, encode
from lowmere.core.protocol.joining import (
    JOIN_PATH,
    METER_JOIN_PATH,
    Application,
    MeterApplication,
    MeterToken,
)
from lowmere.core.protocol.settings import Settings, Timings
from lowmere.core.secagg.mask_keys import Invitation, mask_public_key, public_key
from lowmere.errors import Unavailable
from lowmere.replica.ownership.heartbeat import Heartbeat
from lowmere.replica.ownership.placement import WorkerId
from lowmere.runtime.pki.authority import Authority, new_key, public_der
from lowmere.store import layout
from lowmere.store.draws import add_draws
from lowmere.store.feeder_log import Tip
from tests.coordinator.test_proof import draw
from tests.hostile.api import serving

DAY_S, TRUE_TIME = 86400, time.time


class OwnDates(datetime):
    @classmethod
    def now(cls, tz=None):
        return datetime.fromtimestamp(time.time(), tz)


@pytest.fixture
async def scene(tmp_path, monkeypatch):
    """Replicas b and c keep beating. `set_clocks` puts a's clock, and theirs, out by so many seconds."""
    async with serving(tmp_path, monkeypatch) as scene:

        def set_clocks(own_s: float, others_s: float, beating: str = "bc") -> None:
            async def beat(_):
                for name in beating:
                    heartbeat = Heartbeat(WorkerId(name, 0, name, name), TRUE_TIME() + others_s)
                    scene.store.put(f"{layout.WORKERS}{name}/0", encode(heartbeat))

            monkeypatch.setattr(time, "time", lambda: TRUE_TIME() + own_s)
            scene.own.before = beat

        scene.set_clocks = set_clocks
        set_clocks(0, 0)
        yield scene


async def invite(scene, kind: str):
    """A function that joins as the command does, with a token that is good for 14 days."""
    tls_key, trusted = public_der(new_key().public_key()), scene.keys.replicas.certificate
    url = f"https://127.0.0.1:{scene.config.api.port}"
    token = MeterToken("feeder", "m", "", (url,), trusted.public_bytes(Encoding.DER))
    if kind == "meter":
        token = replace(token, secret=(await add_meter(scene))["secret"])
        path, application = METER_JOIN_PATH, MeterApplication("feeder", "m", token.secret, tls_key)
    else:
        invitation = Invitation.create(scene.keys.enrolment, "farm-0", "feeder", secrets.token_bytes(32))
        keys = {"farm-0": public_key(invitation.private_key)}
        body = {"enrolment_key": public_key(scene.keys.enrolment), "keys": keys, "life_s": 14 * DAY_S}
        await scene.must("POST feeders/feeder/invitations", msgspec.json.encode(body))
        card = invitation.card(mask_public_key(secrets.token_bytes(32)))
        path, application = JOIN_PATH, Application(card, tls_key, invitation.claim(card, tls_key))
    return lambda: asyncio.to_thread(apply_to, token, path, application, dict)


async def add_meter(scene, **options):
    return await scene.must("POST feeders/feeder/meters", {"meter_id": "m", **options})


@pytest.mark.parametrize("kind", ["farm", "meter"])
@pytest.mark.parametrize(
    ("own_days", "others_days"),
    [(0, 15), (15, 0), (2, 0), (15, 15), (-2, -2)],
    ids=["an expired token", "a good token", "a certificate not yet valid", "all ahead", "all slow"],
)
async def test_a_replica_with_a_wrong_clock_judges_no_token(scene, kind, own_days, others_days):
    scene.store.put(layout.FeederKeys("feeder").tip, encode(Tip(round=1)))
    join = await invite(scene, kind)
    scene.set_clocks(own_days * DAY_S, others_days * DAY_S)
    with pytest.raises(Unavailable, match="clock"):  # so the next replica is asked
        await join()
    scene.set_clocks(0, 0)
    assert not any(each.startswith("joined") for each in await scene.changes())
    assert (await join())["certificate"]


async def end_the_doubt(scene, by: str) -> None:
    if by == "the operator":
        await scene.must("POST confirm-clock", {"now": datetime.fromtimestamp(time.time(), UTC).isoformat()})
    else:  # Farms' clocks have agreed with the owner's, so it has opened a round.
        settings = decode(scene.store.items[layout.SETTINGS].value, Settings)
        scene.store.put(layout.FeederKeys("feeder").tip, encode(Tip(round=settings.round_at(time.time()))))


@pytest.mark.parametrize("by", ["the operator", "farms"])
@pytest.mark.parametrize("kind", ["farm", "meter"])
async def test_after_an_outage_a_good_token_works_once_the_clock_is_vouched_for(scene, kind, by, monkeypatch):
    """So does its certificate, even if every replica's clock is ahead."""
    monkeypatch.setattr("lowmere.runtime.pki.authority.datetime", OwnDates)
    scene.store.put(layout.FeederKeys("feeder").tip, encode(Tip(round=1)))
    join = await invite(scene, kind)
    scene.set_clocks(2 * DAY_S, 2 * DAY_S)
    with pytest.raises(Unavailable, match="confirm-clock"):
        await join()
    await end_the_doubt(scene, by)
    certificate = x509.load_pem_x509_certificate(base64.b64decode((await join())["certificate"]))
    assert certificate.not_valid_before_utc.timestamp() < TRUE_TIME()


@pytest.mark.parametrize("own_days", [0, 2], ids=["it has gone on from the last round", "it is later"])
@pytest.mark.parametrize("kind", ["farm", "meter"])
async def test_a_slow_survivor_takes_no_token_that_has_expired_by_the_others_clock(scene, kind, own_days):
    """Of two replicas, neither is outvoted."""
    scene.store.put(layout.FeederKeys("feeder").tip, encode(Tip(round=1)))
    join = await invite(scene, kind)
    scene.set_clocks(own_days * DAY_S, 15 * DAY_S, beating="b")
    with pytest.raises(Unavailable, match="clock"):
        await join()
    scene.set_clocks(own_days * DAY_S, 3 * DAY_S, beating="b")
    await end_the_doubt(scene, by="farms")
    assert (await join())["certificate"]


@pytest.mark.parametrize("kind", ["farm", "meter"])
async def test_replicas_whose_clocks_all_lost_time_in_an_outage_take_no_expired_token(
    scene, kind, monkeypatch
):
    scene.store.put(layout.FeederKeys("feeder").tip, encode(Tip(round=1)))
    join = await invite(scene, kind)
    monkeypatch.setitem(globals(), "TRUE_TIME", lambda before=TRUE_TIME: before() + 15 * DAY_S)
    scene.set_clocks(-13 * DAY_S, -13 * DAY_S)
    with pytest.raises(Unavailable, match="clock"):
        await join()
    assert not any(each.startswith("joined") for each in await scene.changes())


@pytest.mark.parametrize(("error_h", "from_h", "rightly"), [(80, 0, 200), (-20, -30, 400)])
async def test_prices_are_not_judged_by_a_clock_that_is_outvoted(scene, error_h, from_h, rightly):
    start = datetime.fromtimestamp((TRUE_TIME() // 3600 + from_h) * 3600, UTC)
    prices = [{"time": start.isoformat(), "import_price": 0.2, "export_price": 0.1}]
    scene.set_clocks(error_h * 3600, 0)
    assert (await scene.ask("POST tariff", prices))[0] == 421
    scene.set_clocks(0, 0)
    assert (await scene.ask("POST tariff", prices))[0] == rightly


@pytest.fixture
async def post(scene, monkeypatch):
    """Posts a reading from a control system whose clock is right, or is out by so many seconds."""

    async def deliver(*_):
        return True

    monkeypatch.setattr(MeterSession, "deliver", deliver)
    await add_meter(scene, meter_id="second", posts_to_api=True)
    token, path = (await add_meter(scene, posts_to_api=True))["secret"], "feeders/feeder/meters/m/readings"
    return lambda error_s=0: scene.ask(f"POST {path}", {"kw": 1, "time": TRUE_TIME() + error_s}, token)


@pytest.mark.parametrize("error_s", [-2 * DAY_S, -600, 600, 2 * DAY_S])
async def test_a_control_system_is_sent_on_to_another_replica(scene, post, error_s):
    scene.set_clocks(error_s, 0)
    assert (await post())[0] == 503
    scene.set_clocks(0, 0)
    status, answer = await post()
    assert status == 200 and answer["age_s"] < 300


def beat(scene, name: str, error_s: float) -> None:
    heartbeat = Heartbeat(WorkerId(name, 0, name, name), TRUE_TIME() + error_s)
    scene.store.put(f"{layout.WORKERS}{name}/0", encode(heartbeat))


@pytest.mark.parametrize("beating", ["bc", "b"])
@pytest.mark.parametrize("error_s", [21, 30, 110])
async def test_so_it_is_if_only_this_clock_makes_its_readings_too_old(scene, post, error_s, beating):
    beat(scene, "a", error_s), beat(scene, "c", -DAY_S)
    scene.set_clocks(error_s, 0, beating)
    assert (await post())[0] == 503


@pytest.mark.parametrize("stopped_s", [70, 300])
async def test_neither_a_stopped_replica_nor_a_tie_sends_late_readings_on(scene, post, stopped_s):
    async def beating(_):
        beat(scene, "a", 0), beat(scene, "c", -60)

    beat(scene, "b", -stopped_s)
    scene.own.before = beating
    status, answer = await post(-60)
    assert status == 200 and answer["age_s"] >= 60


@pytest.mark.parametrize("late_s", [20.3, 25])
async def test_late_readings_are_answered_at_once_while_the_clocks_agree(scene, post, monkeypatch, late_s):
    monkeypatch.setattr("lowmere.replica.ownership.heartbeat.asyncio", None)  # A wait would fail.
    scene.set_clocks(0, -0.5, beating="abc")  # Each heartbeat is half a second old.
    assert (await post(-late_s))[0] == 200


@pytest.mark.parametrize("slow_by", ["setting", "size"])
@pytest.mark.parametrize(("error_s", "late_s", "status"), [(30, 0, 503), (0, 21, 200)])
async def test_it_is_all_the_same_with_a_slow_heartbeat(
    scene, post, monkeypatch, slow_by, error_s, late_s, status
):
    """A heartbeat takes 3 s. Each is that old when it is read, and no shorter wait sees the next."""
    if slow_by == "setting":
        settings = decode(scene.store.items[layout.SETTINGS].value, Settings)
        scene.store.put(layout.SETTINGS, encode(replace(settings, timings=Timings(beat_s=3))))
    else:
        scene.store.put(layout.FEEDERS, encode({"feeder": 30_000}))

    def beat_all():
        beat(scene, "a", error_s - 3), beat(scene, "b", -3), beat(scene, "c", -3)

    async def sleep(seconds):
        assert status == 503, "a late reading must be answered at once"
        if seconds >= 3:
            beat_all()

    monkeypatch.setattr("lowmere.replica.ownership.heartbeat.asyncio", SimpleNamespace(sleep=sleep))
    scene.set_clocks(error_s, 0, beating="")
    beat_all()
    assert (await post(-late_s))[0] == status


async def test_late_readings_are_not_sent_on_to_a_slow_clock_that_would_take_them_for_fresh(scene, post):
    beat(scene, "a", 0), beat(scene, "c", -90)
    scene.set_clocks(0, 0, beating="b")
    status, answer = await post(-90)
    assert status == 200 and answer["age_s"] >= 90


@pytest.mark.parametrize("error_s", [-100, -600])
async def test_readings_are_fresh_as_soon_as_slow_replicas_are_set_right(scene, post, error_s):
    scene.set_clocks(error_s, error_s)
    await post()
    scene.set_clocks(0, 0)
    status, answer = await post()
    assert status == 200 and answer["age_s"] < 50


async def test_a_reading_that_was_refused_does_not_age_the_next(post):
    assert (await post(3600))[0] == 400
    status, answer = await post()
    assert status == 200 and answer["age_s"] < 50


async def test_a_reading_is_not_confirmed_while_its_feeder_is_not_metered(scene, post):
    for is_metered, status in (True, 200), (False, 409), (True, 200):
        await scene.must("POST feeders/feeder/loop", {"metered": is_metered})
        assert (await post())[0] == status


async def test_a_certificate_from_a_clock_that_was_ahead_is_not_kept(scene, post, monkeypatch):
    starts_s, sign = [], Authority.sign

    def noting_its_start(*arguments, **options):
        starts_s.append((certificate := sign(*arguments, **options)).not_valid_before_utc.timestamp())
        return certificate

    monkeypatch.setattr("lowmere.runtime.pki.authority.datetime", OwnDates)
    monkeypatch.setattr(Authority, "sign", noting_its_start)
    for error_s in 20 * DAY_S, 0:
        scene.set_clocks(error_s, 0)
        await post()
    assert starts_s[0] > TRUE_TIME() > starts_s[-1]


@pytest.mark.parametrize("error_s", [DAY_S, -DAY_S])
async def test_a_tariffs_terms_are_not_dated_by_a_clock_that_is_outvoted(scene, error_s):
    terms = {"timezone": "UTC", "import_price": 0.3, "export_price": 0.05}
    await scene.must("POST tariffs/main", terms)
    scene.set_clocks(error_s, 0)
    assert (await scene.ask("POST tariffs/main", terms | {"import_price": 0.2}))[0] == 421
    assert (await scene.ask("DELETE tariffs/main"))[0] == 421


async def test_no_proof_is_ended_by_a_clock_that_is_outvoted(scene):
    await add_draws(scene.store, "feeder", {(int(TRUE_TIME() // 900) - 8, "import"): draw()}, ())
    request = f"GET feeders/feeder/proof?month={datetime.fromtimestamp(TRUE_TIME() - 7200, UTC):%Y-%m}"
    await scene.must(request)
    scene.set_clocks(-3600, 0)
    assert (await scene.ask(request))[0] == 421
