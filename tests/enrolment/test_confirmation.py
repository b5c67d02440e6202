"""A thief writes every kind of key in the store. After the confirmation, each is gone or was shown (P7)."""

import asyncio
import contextlib
import time

import numpy as np
import pytest
from msgspec import convert
from msgspec.structs import replace

from lowmere.core.grid.arrays import pack
from lowmere.core.grid.site import DAY
from lowmere.core.grid.time import INTERVAL_S
from lowmere.core.protocol.caps import TemporaryCap
from lowmere.core.protocol.codec import decode, encode
from lowmere.core.protocol.live_sum.absences import Absences
from lowmere.core.protocol.messages import Rejected
from lowmere.core.protocol.overrides import GoBack, Overrides
from lowmere.core.protocol.policy import STARTING_POLICY
from lowmere.core.protocol.settings import Prices, Settings
from lowmere.errors import Denied
from lowmere.farm.config import read_farm_config
from lowmere.learning.update import INITIAL_PARAMETERS
from lowmere.meter import joining
from lowmere.operator.connection import ask
from lowmere.provision.operator import read_operator_config, write_operator
from lowmere.runtime.pki.authority import fingerprint, load_key
from lowmere.store import layout
from lowmere.store.client import Get, Put, StoreUnavailable
from lowmere.store.credentials import (
    NEW,
    KeyClaim,
    MeterEnrolment,
    new_operator,
    put_enrolments,
    read_meters,
    read_operators,
    read_register,
)
from lowmere.store.recovery_marker import RecoveryMarker, mark_recovery, marker_in
from tests.deployment.coop import store_of, until
from tests.enrolment.test_charging_hold import FARMS, KEYS, North
from tests.enrolment.test_rotation import parts, running
from tests.enrolment.test_stolen_replica import revoke, steal
from tests.meter.test_cluster import refusal
from tests.store.cluster import PATIENCE_S, answered

pytestmark = pytest.mark.cluster
THIEFS = replace(STARTING_POLICY, parameters=pack(np.ones(6)))
VICTIMS = "wildcard", "missing", "planted"


def key_in(thief, name, meter_of=None):
    tls = thief.certify(name, meter_of)
    return tls, fingerprint(load_key(thief.folder / tls.key).public_key())


async def plant(store, farm_key, meter_key, login):
    now = int(time.time() // INTERVAL_S)
    register, meters = await read_register(store, "north"), await read_meters(store, "north")
    enrolments = register.enrolments | {
        "wildcard": replace(register.of("wildcard"), key=None),
        "planted": replace(register.of("planted"), key=farm_key),
        FARMS[1]: replace(register.of(FARMS[1]), invited_until_s=time.time() + 3600),
    }
    del enrolments["missing"]
    ((claim,),) = await store.read(Get(KEYS.claim("planted")))
    tomorrow = Prices((now // DAY + 1) * DAY, pack(np.full(DAY, 7.25)), pack(np.zeros(DAY)), 0)
    orders = Overrides(paused=True, share_through=2**31 - 1, go_back=GoBack(1, THIEFS, layout.LAST))
    writes = [
        put_enrolments("north", enrolments),
        replace(decode(claim.value, KeyClaim), tls_key=farm_key).put(),
        meters.put({"main": MeterEnrolment(meter_key), "any": MeterEnrolment(None)}),
        Put(layout.OPERATORS, encode([*(await read_operators(store))[0], login])),
        Put(KEYS.orders, encode(orders)),
        Put(KEYS.caps, encode([TemporaryCap(now + DAY, now + 2 * DAY, 300.0, announced=now + 3 * DAY)])),
        Put(layout.tariff(now // DAY + 1), encode(tomorrow)),
        Put(layout.NOTICE, b""),
    ]
    await store.txn((), writes)


async def test_nothing_that_a_thief_stored_outlasts_the_confirmation_unseen(tmp_path):
    with contextlib.ExitStack() as stack:
        coop = await asyncio.to_thread(North, tmp_path, stack)
        for site_id in VICTIMS:
            figures = {
                "share_kw": 0,
                "battery_kwh": 0,
                "battery_kw": 0,
                "efficiency": 0.95,
                "wear_per_kwh": 0.03,
                "import_kw": 5,
            }
            assert not coop.post("farms?insist=true", site_id=site_id, feeder_id="north", **figures)
        victims = {site_id: coop.join(site_id) for site_id in VICTIMS}
        meter = joining.join(coop.ask("meters", "add", "north", "main")["token"], tmp_path / "meter")
        coop.ask("feeders", "set-loop", "north", "--not-metered")
        await parts(read_farm_config(tmp_path / FARMS[0] / "farm.toml"))[1]._rotate()

        thief, (login, token) = steal(coop, "r2"), new_operator("engineer", "operator")
        farms_tls = {site_id: key_in(thief, site_id) for site_id in VICTIMS}
        meters_tls = {name: key_in(thief, name, "north") for name in ("main", "any")}
        seen = read_operator_config(coop.operator)
        async with coop.booted() as farms:
            await coop.a_version_passes(farms)
            async with thief.store() as store:
                await plant(store, farms_tls["planted"][1], meters_tls["main"][1], login)
            await until(
                lambda: all(each.machine.trust.policy.parameters == THIEFS.parameters for each in farms)
            )
            thiefs_version = farms[0].machine.version
            await coop.command("backup", "stolen.backup")
            await revoke(coop, "r2")

            shown = (await asyncio.to_thread(coop.run, "replicas", "confirm", typed="n\n")).stdout
            for words in 'import_price="7.25"', "paused=true", 'logins_to_remove=["engineer"]':
                assert words in shown
            (feeder,) = (review := await coop.command("replicas", "confirm"))["feeders"]
            assert feeder["farms_to_shut_out"] == sorted(VICTIMS)
            assert (feeder["invitations_to_cancel"], feeder["meters_to_revoke"]) == (
                [FARMS[1]],
                ["any", "main"],
            )
            await asyncio.to_thread(coop.load_tariff, {int(time.time() // INTERVAL_S): 0.06}, 0.02)
            late = await asyncio.to_thread(coop.run, "replicas", "confirm", "--digest", review["digest"])
            assert "review them again" in late.stderr
            done = await asyncio.to_thread(coop.run, "replicas", "confirm", typed="y\n")
            assert done.returncode == 0, done.stderr

            # The pause was confirmed, and still the thief's version goes.
            await until(lambda: not any(each.machine.limits.is_charging_held for each in farms))
            assert {each.machine.trust.policy.parameters for each in farms} == {INITIAL_PARAMETERS}
            await coop.command("replicas", "list", "--wait=120")

        assert "stolen replica" in coop.post("feeders/north/go-back", version=thiefs_version)
        for site_id, (tls, _) in farms_tls.items():
            assert isinstance(await coop.greeting(replace(victims[site_id], tls=tls)), Rejected)
        for tls, _ in meters_tls.values():
            assert "revoked" in await refusal(meter.replicas, tls)
        for each in token, seen.token:
            config = write_operator(tmp_path / "thief.toml", seen.replicas, each, seen.trusted)
            with pytest.raises(Denied):
                ask(config, "GET", "/api/v1/operators", into=bytes)
        assert not any(each["invited_until"] for each in coop.farms("north").values())
        async with store_of(coop.configs["r0"], 30) as store:
            (caps,), (orders,) = await store.read(Get(KEYS.caps), Get(KEYS.orders))
        assert decode(orders.value, Overrides).share_through < farms[0].machine.version
        assert decode(caps.value, list[TemporaryCap])[0].announced <= time.time() // INTERVAL_S
        assert await coop.admits(coop.join("planted", "planted-again"))

        coop.ask("backup", "confirmed.backup")
        for where in (), ("--replica", coop.configs["r0"]):
            assert "what a thief wrote" in coop.run("restore", "stolen.backup", "--yes", *where).stderr
        coop.ask("restore", "confirmed.backup", "--yes")


@contextlib.asynccontextmanager
async def confirmed_after(tmp_path, mischief):
    """Yields the store, once a thief has done `mischief` to it, and the review that was then confirmed."""
    with contextlib.ExitStack() as stack:
        coop = await asyncio.to_thread(North, tmp_path, stack)
        async with steal(coop, "r2").store() as store:
            await mischief(store)
        await revoke(coop, "r2")
        review = await coop.command("replicas", "confirm")
        await asyncio.to_thread(coop.ask, "replicas", "confirm", "--digest", review["digest"])
        async with store_of(coop.configs["r0"], 30) as store:
            yield store, review


async def test_what_looks_right_in_the_review_does_no_harm_later(tmp_path):
    cap = encode([TemporaryCap(0, int(time.time() // INTERVAL_S) + DAY, 300.0, announced=0)])

    async def mischief(store):
        register = await read_register(store, "north")
        ((claim,),) = await store.read(Get(KEYS.claim(FARMS[0])))
        no_key = replace(register.of(FARMS[0]), key=decode(claim.value, KeyClaim).tls_key)
        gap = encode(RecoveryMarker(recovery_epoch=2**30))
        await store.txn((), [register.put({FARMS[0]: no_key}), Put(KEYS.caps, cap), Put(layout.GAP, gap)])
        await store.txn((), [Put(KEYS.absences, encode(Absences(past=[("invented", 0.0, 1e12)])))])
        await store.call("lease/grant", {"ID": 7, "TTL": 86400}, dict)
        for key in KEYS.caps, KEYS.roster, KEYS.claim(FARMS[1]):
            await store.call("kv/put", {"key": key.encode(), "ignore_value": True, "lease": 7}, dict)

    async def later(store, settings):
        """The lease runs out, and there is a recovery. Every etcd restarts for the new replica list."""
        keys = KEYS.caps, KEYS.roster, KEYS.claim(FARMS[1]), layout.GAP, KEYS.absences
        async with asyncio.timeout(120):
            while True:
                with contextlib.suppress(StoreUnavailable):
                    await mark_recovery(store, 1, settings, time.time())
                    if (await store.call("lease/leases", {}, dict)).get("leases"):
                        await store.call("lease/revoke", {"ID": 7}, dict)
                    return await store.read(*map(Get, keys))
                await asyncio.sleep(0.2)

    async with confirmed_after(tmp_path, mischief) as (store, review):
        caps, roster, claim, gaps, absences = await later(store, convert(review["settings"], Settings))
        found = {
            "leased keys stay": [each.value for each in caps] == [cap] and bool(roster and claim),
            "its absences go": not any(b"invented" in each.value for each in absences),
            "a recovery is marked": marker_in(gaps).end > 0,
            "a farm with no true key is listed": review["feeders"][0]["farms_to_shut_out"] == [FARMS[0]],
        }
        assert all(found.values()), found


async def test_the_review_lists_a_farm_whose_keys_a_thief_took_out_or_put_back(tmp_path):
    emptied, put_back, joined_again = FARMS[:3]
    with contextlib.ExitStack() as stack:
        coop = await asyncio.to_thread(North, tmp_path, stack)
        async with steal(coop, "r2").store() as store:
            before, ((claim,),) = (
                await read_register(store, "north"),
                await store.read(Get(KEYS.claim(put_back))),
            )
            for site_id in put_back, joined_again:
                await asyncio.to_thread(coop.join, site_id, f"{site_id}-again")
            register = await read_register(store, "north")
            changed = register.put({emptied: NEW, put_back: before.of(put_back)})
            await store.txn((), [changed, Put(claim.key, claim.value)])
        await revoke(coop, "r2")
        (feeder,) = (await coop.command("replicas", "confirm"))["feeders"]
    assert feeder.get("farms_with_no_keys") == [emptied]
    # It is shut out if another replica had already read its first claim, and is otherwise named.
    assert feeder["farms_to_shut_out"] + feeder["farms_not_on_their_latest_invitation"] == [put_back]


async def test_keys_that_a_farm_had_rotated_are_shut_out_if_a_thief_puts_them_back(tmp_path):
    site_ids = put_back, _ = FARMS[:2]

    def is_noted(key: bytes) -> bool:
        files = [tmp_path / f"coop/replicas/{name}/data/farm-keys" for name in ("r0", "r1")]
        return all(each.exists() and key in each.read_bytes() for each in files)

    async def rotated() -> bool:
        """And noted by the replicas that are not stolen."""
        with contextlib.suppress(StoreUnavailable):
            now = await read_register(store, "north")
            return all(
                now.of(each).key != before.of(each).key and is_noted(now.of(each).key) for each in site_ids
            )
        return False

    with contextlib.ExitStack() as stack:
        coop = await asyncio.to_thread(North, tmp_path, stack)
        async with steal(coop, "r2").store() as store:
            before = await answered(lambda: read_register(store, "north"))
            ((claim,),) = await answered(lambda: store.read(Get(KEYS.claim(put_back))))
            await until(lambda: all(is_noted(before.of(each).key) for each in site_ids))
            for site_id in site_ids:
                await coop.command("farms", "rotate", site_id)
            farms = [read_farm_config(tmp_path / each / "farm.toml") for each in site_ids]
            async with running(coop, *farms), asyncio.timeout(PATIENCE_S):
                while not await rotated():
                    await asyncio.sleep(0.1)
            register = await answered(lambda: read_register(store, "north"))
            writes = [register.put({put_back: before.of(put_back)}), Put(claim.key, claim.value)]
            await answered(lambda: store.txn((), writes))
        await revoke(coop, "r2")
        async with asyncio.timeout(PATIENCE_S):
            while not (
                listed := (await coop.command("replicas", "confirm"))["feeders"][0]["farms_to_shut_out"]
            ):
                await asyncio.sleep(0.1)
    assert listed == [put_back]
