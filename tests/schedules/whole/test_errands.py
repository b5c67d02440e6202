"""What operators, installers and farmers do to a running co-op, while the checker judges every step."""

import asyncio
import csv
import shutil
import ssl

import aiohttp
import msgspec
import pytest
from msgspec.structs import replace

from lowmere.core.grid.site import DAY
from lowmere.core.grid.time import time_at
from lowmere.core.protocol.joining import JOIN_PATH, Admission, Invitation, Token
from lowmere.core.secagg.mask_keys import public_key
from lowmere.farm import joining
from lowmere.farm.commissioning import check_installation
from lowmere.farm.config import FarmConfig, PageConfig
from lowmere.farm.control_loop import COMMAND_TIMEOUT_S
from lowmere.farm.database import FarmDatabase
from lowmere.farm.meter_files.means import read_meter_file
from lowmere.farm.meter_files.rows import ImportOptions
from lowmere.farm.page import render
from lowmere.farm.page.login import CERTIFICATE, new_password
from lowmere.runtime.clock import WallClock
from lowmere.runtime.config import config_bytes, read_config
from tests.schedules import workload
from tests.schedules.whole import plant
from tests.schedules.whole.events import Commissioning
from tests.schedules.whole.operating import API, FEEDER
from tests.schedules.whole.scenario import Fault
from tests.schedules.whole.visits import now, run, status_of
from tests.schedules.whole.world import World

pytestmark = pytest.mark.slow
FARM = "farm-04"


def test_a_farm_joins_again_and_rotates_its_keys_while_its_owner_dies():
    async def errand(world: World) -> None:
        call, home, machine = world.operator.call, world.folder / FARM, world.machines[FARM]
        invitation = Invitation.create(workload.ENROLMENT, FARM, workload.FEEDER_ID, bytes(range(32)))
        keys = {FARM: public_key(invitation.private_key)}
        body = {"enrolment_key": public_key(workload.ENROLMENT), "keys": keys, "life_s": 3600}
        await call("POST", f"{FEEDER}/invitations", body)
        world.loop.kill(machine.processes["farm"])
        earlier = home.rename(world.folder / "earlier")
        token = Token(invitation, ("https://127.0.1.1:7403",), b"", round_s=world.scenario.round_s)
        application = joining._application(token, home)  # `join` would post it on a blocking socket.
        admission = msgspec.convert(await call("POST", JOIN_PATH, application), Admission)
        joining._settle(token, home, application.card, admission, joining.InstallerSettings(shadow=False))
        for logbook in (earlier / "data").glob("*.sqlite*"):
            shutil.copy(logbook, home / "data")
        world.start_programs(machine)
        await world.until_well()

        await call("POST", f"{API}/farms/{FARM}/rotate")
        await world.faults.play(Fault(1, "power_cut", "owner", "same", 20))
        await world.until_well()
        assert world.farms[FARM].round_client.card.key != application.card.key

    run(errand)


def test_an_installer_checks_the_battery_and_imports_the_history_of_a_farm_that_lost_its_disk():
    async def errand(world: World) -> None:
        home, machine, yard = world.folder / FARM, world.machines[FARM], world.yards[FARM]
        world.loop.kill(machine.processes["farm"])
        yard.on_command, yard.stored_kwh = lambda kw: None, 50.0
        await asyncio.sleep(COMMAND_TIMEOUT_S)
        world.record(Commissioning(FARM))
        await check_installation(yard, yard.site, WallClock(), say=lambda line: None)
        world.start_programs(machine)
        await world.until_well()
        assert "history" in (await status_of(world, FARM)).troubles

        week = range(plant.FIRST - 8 * DAY, plant.FIRST - 1)
        rows = (f"{time_at(each).isoformat()},{plant.usual_kw(yard.site, each)[0]:.2f}\n" for each in week)
        (home / "meter.csv").write_text("time,demand_kw\n" + "".join(rows))
        readings = read_meter_file(home / "meter.csv", ImportOptions(), yard.site.import_kw).readings
        FarmDatabase(home / "data").add_history(readings, False)
        world.is_emptied.clear()
        await world.until_well()
        assert (await status_of(world, FARM)).troubles == {}

    run(errand, Fault(20, "power_cut", FARM, "empty"), late_s=5)


def test_changes_to_the_roster_and_the_tariff_reach_the_farms():
    async def errand(world: World) -> None:
        call = world.operator.call
        await call("POST", f"{API}/locale", {"timezone": "Europe/Dublin", "currency": "EUR"})
        flat = {"timezone": "UTC", "import_price": 0.25, "export_price": 0.02}
        await call("POST", f"{API}/tariffs/flat", flat)
        await call("POST", f"{API}/farms/{FARM}", {"share_kw": 40, "backup_kwh": 12, "tariff_id": "flat"})
        await call("POST", f"{FEEDER}/nominal-cap", {"cap_kw": 600})
        await call("POST", f"{FEEDER}/check-settings", {"safety": 1.2})
        battery = {"battery_kwh": 0, "battery_kw": 0, "efficiency": 0.95, "wear_per_kwh": 0.03}
        shed = {"site_id": "shed", "feeder_id": workload.FEEDER_ID, "share_kw": 10, "import_kw": 20}
        await call("POST", f"{API}/farms", shed | battery | {"installed": False})
        await world.until_well()
        status = await status_of(world, FARM)
        assert (status.share_kw, status.backup_kwh, status.currency) == (40, 12, "EUR")
        assert status.plan[0].import_price == pytest.approx(0.25)

        await call("DELETE", f"{API}/farms/shed")
        await call("POST", f"{API}/farms/{FARM}", {"tariff_id": "main"})
        await call("DELETE", f"{API}/tariffs/flat")
        await world.until_well()
        assert (await status_of(world, FARM)).plan[0].import_price == pytest.approx(0.05)
        assert len(await call("GET", f"{API}/farms")) == len(world.farms)
        assert len(await call("GET", f"{API}/tariffs")) == 1

    run(errand)


def test_a_branch_and_an_export_cap_come_and_go_while_rounds_run():
    async def errand(world: World) -> None:
        call = world.operator.call
        await call("POST", f"{FEEDER}/nominal-cap", {"cap_kw": 600})
        branch = {"branch_id": "spur", "cap_kw": 500, "site_ids": list(world.farms)}
        await call("POST", f"{FEEDER}/branches", branch)
        await call("POST", f"{FEEDER}/export-cap", {"export_cap_kw": 50})
        await world.until_well()
        assert (await call("GET", f"{FEEDER}/constraints"))["export_cap_kw"] == 50
        assert world.farms[FARM].round_client.machine.site.branch_id == "spur"
        assert world.farms[FARM].loop.command.solar_limit_kw is not None

        await call("DELETE", f"{FEEDER}/branches/spur")
        await call("POST", f"{FEEDER}/export-cap", {"export_cap_kw": None})
        await world.until_well()
        assert world.farms[FARM].round_client.machine.site.branch_id == ""
        assert world.farms[FARM].loop.command.solar_limit_kw is None

    run(errand)


def test_a_restore_in_the_middle_of_a_check_loses_no_version():
    async def errand(world: World) -> None:
        call = world.operator.call
        backup, first = await call("GET", f"{API}/backup"), await call("GET", f"{FEEDER}/rounds/1")
        await world.until_stored("Attempted")
        await world.operator.change("restore", "", f"{API}/restore", backup)
        await world.until_well()
        assert await call("GET", f"{FEEDER}/rounds/1") == first

    run(errand)


def test_a_feeder_changes_over_to_two_meters_that_post_to_the_api_and_back():
    async def errand(world: World) -> None:
        call, tokens = world.operator.call, {}
        for meter_id in "main", "second":
            added = await call("POST", f"{FEEDER}/meters", {"meter_id": meter_id, "posts_to_api": True})
            tokens[meter_id] = added["secret"]
        for _ in range(40):
            for meter_id, token in tokens.items():
                status = await world.operator.post_reading(meter_id, token, world.draw_kw, now(world))
                assert status == 200
            await asyncio.sleep(2)
        assert (await status_of(world, FARM)).limit.why == "the live signal is fresh"
        for meter_id, token in tokens.items():
            await call("POST", f"{FEEDER}/meters/{meter_id}/revoke")
            assert await world.operator.post_reading(meter_id, token, world.draw_kw, now(world)) == 401
        await call("POST", f"{FEEDER}/loop", {"metered": False})
        await world.until_well()

    run(errand)


def test_the_months_proof_has_the_true_mean_of_a_quarter_hour_with_two_owners():
    async def errand(world: World) -> None:
        proof = await world.operator.call("GET", f"{FEEDER}/proof?month={now(world):%Y-%m}")
        *_, row = csv.DictReader(proof["table"].splitlines())
        true_kw = world.checker.caps.highest["import"] * world.feeder.cap_kw
        assert float(row["draw_kw"]) == pytest.approx(true_kw, rel=0.01)

    run(errand, Fault(500, "power_cut", "owner", "same", 30), kind="two meters", round_s=300, least_s=1090)


def test_a_farmer_logs_in_to_the_page_and_keeps_the_battery_full():
    async def errand(world: World) -> None:
        home, host = world.folder / FARM, world.machines[FARM].host
        password, config = new_password(home / "page", host), read_config(home / "farm.toml", FarmConfig)
        (home / "farm.toml").write_bytes(config_bytes(replace(config, page=PageConfig(host))))
        await world.faults.play(Fault(0, "restart", FARM))
        await world.until_well()
        tls = ssl.create_default_context(cafile=home / "page" / CERTIFICATE)
        tls.verify_flags |= ssl.VERIFY_X509_PARTIAL_CHAIN
        until = now(world).replace(hour=18, minute=0, second=0, microsecond=0)
        jar, connector = aiohttp.CookieJar(unsafe=True), aiohttp.TCPConnector(ssl=tls)
        async with aiohttp.ClientSession(
            f"https://{host}:8443", cookie_jar=jar, connector=connector
        ) as phone:
            statement = f"/statement/{until:%Y-%m}.csv"
            assert (await phone.get(statement)).status == 403
            assert FARM in await (await phone.post("/login", data={"password": password})).text()
            assert f"{until:%Y-%m-%d}" in await (await phone.get(statement)).text()
            await phone.post("/keep-full", data={"until": until.strftime(render.FORM_TIME)})
        await world.until_well()
        assert (await status_of(world, FARM)).keep_full_until_s == until.timestamp()

    run(errand)
