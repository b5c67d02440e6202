"""A thief rewrites the roster in the store. Farms keep their fuses and backups, and once its replica is
replaced none charges until the operator has confirmed the caps and the roster (P7, P8)."""

import asyncio
import contextlib
import json
import time

import pytest
from msgspec.structs import replace

from lowmere.core.grid.site import DAY, Feeder
from lowmere.core.grid.time import INTERVAL_S
from lowmere.core.protocol.codec import decode, encode
from lowmere.core.protocol.farm.machine import SiteReading
from lowmere.core.protocol.replica_list import sign_list
from lowmere.farm.config import read_farm_config
from lowmere.farm.joining import join
from lowmere.farm.round_client import RoundClient
from lowmere.lab.cluster.ports import LOOPBACK, claim_ports
from lowmere.provision.replicas import CoopFolder
from lowmere.runtime.clock import WallClock
from lowmere.runtime.pki.replica_list_cache import list_as_text
from lowmere.store import layout
from lowmere.store.client import Delete, Get, Put
from tests.deployment.coop import eventually, until
from tests.deployment.farms import connected, with_flat_history
from tests.enrolment.conftest import SITES, InitialisedCoop
from tests.enrolment.granted import granted_kw
from tests.enrolment.test_stolen_replica import revoke, steal

pytestmark = pytest.mark.cluster
FARMS, KEYS = [f"farm-{number}" for number in range(9)], layout.FeederKeys("north")
LOAD_KW, CAP_KW, IMPORT_KW, BACKUP_KWH = 20.0, 360, 60, 30


class North(InitialisedCoop):
    """Nine farms with batteries of 50 kW, on three replicas. Power is cheap for the next hour."""

    def __init__(self, folder, stack):
        (folder / "feeders.csv").write_text(f"feeder_id,cap_kw\nnorth,{CAP_KW}\n")
        rows = (f"{each},north,40,200,50,0.95,0.03,{IMPORT_KW},{BACKUP_KWH}\n" for each in FARMS)
        (folder / "sites.csv").write_text(SITES.replace("\n", ",backup_kwh\n") + "".join(rows))
        super().__init__(folder, stack, ("r0", "r1", "r2"), "--round-s=6", "--operator=engineer")
        now = int(time.time() // INTERVAL_S)
        self.load_tariff({now + n: 0.05 if -4 < n < 6 else 0.4 for n in range(-2 * DAY, 2 * DAY)}, 0.02)
        for site_id in FARMS:
            join(self.token(site_id), folder / site_id)

    @contextlib.asynccontextmanager
    async def booted(self):
        """Every farm's controller, from its disk."""
        farms = [RoundClient(read_farm_config(self.folder / n / "farm.toml"), WallClock()) for n in FARMS]
        async with connected(*(with_flat_history(farm, demand_kw=LOAD_KW) for farm in farms)):
            yield farms

    async def command(self, *arguments):
        return await asyncio.to_thread(lambda: eventually(lambda: self._done(*arguments)))

    def _done(self, *arguments):
        """Its JSON, unless the store was away: every etcd restarts for a new replica list."""
        done = self.run(*arguments, "--json")
        return done.returncode in (0, 1) and "error" not in (answer := json.loads(done.stdout)) and answer

    async def alarms(self):
        return {each["kind"] for each in (await self.command("status"))["alarms"]}

    async def a_version_passes(self, farms):
        """One of a round that has yet to open."""
        round = farms[0].machine.trust.timetable.round_at(time.time())
        await until(lambda: all(not f.machine.trust.rebooted and f.machine.version > round for f in farms))


def draws_kw(farms):
    now, reading = int(time.time() // INTERVAL_S), SiteReading(LOAD_KW, 0.0, 35.0)
    return [LOAD_KW + granted_kw(farm.machine, farm.moment(), now, reading) for farm in farms]


async def none_charges(coop, farms):
    """At any moment until a new version has come."""
    passing = asyncio.create_task(coop.a_version_passes(farms))
    while not passing.done():
        assert max(draws_kw(farms)) <= LOAD_KW
        await asyncio.sleep(0.2)
    await passing
    assert max(draws_kw(farms)) <= LOAD_KW


async def rewrite_the_roster(thief):
    """And leave a list of its own making, for when the next is due."""
    async with thief.store() as store:
        ((stored,),) = await store.read(Get(KEYS.roster))
        feeder = decode(stored.value, Feeder)
        sites = tuple(replace(site, import_kw=2.0 * IMPORT_KW, backup_kwh=0.0) for site in feeder.sites)
        forged = sign_list(replace(thief.own.replicas, number=99), thief.own.key.private_bytes_raw())
        roster = Put(KEYS.roster, encode(replace(feeder, cap_kw=1200.0, sites=sites)))
        await store.txn((), [roster, Put(layout.REPLICA_LIST, encode(forged)), Put(layout.NOTICE, b"")])


@contextlib.asynccontextmanager
async def posing_as_the_api(coop, thief):
    """The revoked keys answer at the first address in operator.toml. Yields what they are sent."""
    requests, text = [], coop.operator.read_text()

    async def serve(reader, writer):
        with contextlib.closing(writer), contextlib.suppress(OSError):
            requests.extend(filter(None, [await reader.readline()]))

    with claim_ports() as port:
        async with await asyncio.start_server(serve, LOOPBACK, port, ssl=thief.config.api.tls()):
            coop.operator.write_text(text.replace('"https://', f'"https://{LOOPBACK}:{port}", "https://', 1))
            yield requests
            coop.operator.write_text(text)


def lose_every_disk_and_restore(coop, backup):
    for replica in coop.replicas.values():
        replica.kill()
        replica.wipe()
    for replica in coop.replicas.values():
        replica.start()
    (earlier,) = coop.operator.parent.glob("operator.toml.before-*")
    earlier.replace(coop.operator)
    restore = "restore", backup, "--yes", "--replica", coop.configs["r0"]
    assert "add --force" in coop.run(*restore).stderr
    eventually(lambda: coop.run(*restore, "--force").returncode == 0)


@pytest.fixture
def north(tmp_path):
    with contextlib.ExitStack() as stack:
        yield North(tmp_path, stack)


async def test_no_farm_charges_from_a_theft_until_the_caps_and_the_roster_are_confirmed(north):
    coop = north
    async with coop.booted() as farms:
        await until(lambda: min(draws_kw(farms)) > LOAD_KW)
        assert (
            "nothing to confirm"
            in (await asyncio.to_thread(coop.run, "replicas", "confirm", typed="y\n")).stderr
        )
        await rewrite_the_roster(thief := steal(coop, "r2"))
        await until(lambda: all(each.machine.trust.listed.backup_kwh == 0 for each in farms))
        await until(lambda: sum(draws_kw(farms)) > CAP_KW)
        assert max(draws_kw(farms)) <= IMPORT_KW
        assert {each.machine.site.backup_kwh for each in farms} == {BACKUP_KWH}
        await coop.command("operators", "add", "thief")
        await coop.command("backup", "stolen.backup")

        await revoke(coop, "r2")
        await until(lambda: all(each.machine.trust.replicas.number > 1 for each in farms))
        await none_charges(coop, farms)
        assert "charging_held" in await coop.alarms()
        last = (await coop.command("rounds", "north"))[0]
        assert last["named_farms"] == 0

    # Neither a restore, nor a new owner, nor the farms' reboot ends the hold.
    await coop.command("restore", "stolen.backup", "--yes")
    async with steal(coop, "r0").store() as store:
        await store.txn((), [Delete(KEYS.owner), Delete(layout.REPLICA_LIST)])
    async with coop.booted() as farms:
        await none_charges(coop, farms)
        shown = await asyncio.to_thread(coop.run, "replicas", "confirm", typed="n\n")
        assert shown.returncode == 1 and "cap_kw=1200" in shown.stdout
        assert shown.stdout.count("import_kw=120") == shown.stdout.count("backup_kwh=0") == len(FARMS)

        async with posing_as_the_api(coop, thief) as requests:
            assert (
                "cap_kw=1200"
                in (await asyncio.to_thread(coop.run, "replicas", "confirm", typed="n\n")).stdout
            )
        assert requests == []

        # What was shown is no longer what is stored, so it can't be confirmed.
        stale = await coop.command("replicas", "confirm")
        await coop.command("feeders", "set-cap", "north", CAP_KW)
        refused = await asyncio.to_thread(coop.run, "replicas", "confirm", "--digest", stale["digest"])
        assert "review them again" in refused.stderr
        signed = list_as_text(CoopFolder(coop.operator).lists.confirmation(stale["charge_from_s"]))
        body = {"digest": stale["digest"], "replica_list": signed}
        assert "review them again" in await asyncio.to_thread(coop.post, "replicas/confirmation", **body)
        assert max(draws_kw(farms)) <= LOAD_KW and "charging_held" in await coop.alarms()

        confirmed = await asyncio.to_thread(coop.run, "replicas", "confirm", typed="y\n")
        assert confirmed.returncode == 0 and f"cap_kw={CAP_KW}" in confirmed.stdout, confirmed.stderr
        await until(lambda: min(draws_kw(farms)) > LOAD_KW)
        assert sum(draws_kw(farms)) <= CAP_KW and "charging_held" not in await coop.alarms()
        digest = confirmed.stdout.partition("digest: ")[2].split()[0]
        changes = [each["what"] for each in await coop.command("changes")]
        assert any(f"confirmed the caps and rosters with digest {digest}" in each for each in changes)
        assert any("as stolen" in each for each in changes)
        # It has a date of its own, for a revocation that was made with no quorum, and so has none.
        listed = CoopFolder(coop.operator).lists.list_cache.replicas
        assert [number for number, by_s in listed.revocations if by_s < time.time() + 3600][
            -1
        ] == listed.number

        # The thief's backup comes back after every disk is lost, and must be reviewed again.
        await asyncio.to_thread(lose_every_disk_and_restore, coop, "stolen.backup")
        assert [each["name"] for each in await coop.command("operators", "list")] == ["engineer"]
        assert "charging_held" in (await asyncio.to_thread(coop.run, "status")).stdout
        held = await coop.command("rounds", "north")
        timetable = farms[0].machine.trust.timetable
        later = timetable.round_at(time.time()) + 4
        await until(lambda: timetable.round_at(time.time()) > later)
        assert await coop.command("rounds", "north") == held and sum(draws_kw(farms)) <= CAP_KW
        await coop.command("feeders", "set-cap", "north", CAP_KW)
        assert (await asyncio.to_thread(coop.run, "replicas", "confirm", typed="y\n")).returncode == 0
        await coop.a_version_passes(farms)
