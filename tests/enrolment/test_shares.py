import asyncio
import random
from concurrent.futures import ThreadPoolExecutor

import pytest

from lowmere.core.protocol.messages import Rejected
from lowmere.farm.round_client import RoundClient
from lowmere.runtime.clock import WallClock
from tests.deployment.coop import until

pytestmark = pytest.mark.cluster
REPLICAS, FEEDERS = 3, ["race", "live", "away", "bad", "fail"]
FIGURES = {"battery_kwh": 10, "battery_kw": 5, "efficiency": 0.9, "wear_per_kwh": 0, "import_kw": 70}


def test_shares_fit_the_cap_whatever_is_changed_at_once(coop):
    def meddle(seed: int) -> int:
        rng, made = random.Random(seed), 0
        for turn in range(10):
            path, body = rng.choice(
                [
                    (f"farms/race-{rng.choice('12')}", {"share_kw": rng.choice([0, 10, 60])}),
                    ("farms", {"site_id": f"{seed}-{turn}", "feeder_id": "race", "share_kw": 15, **FIGURES}),
                    ("feeders/race/nominal-cap", {"cap_kw": 100}),
                ]
            )
            refusal = coop.post(path, **body)
            assert refusal is None or "over a cap of 100 kW" in refusal
            made += path == "farms" and not refusal
            assert sum(farm["share_kw"] for farm in coop.farms("race").values()) <= 100
        return made

    with ThreadPoolExecutor(6) as pool:
        added = sum(pool.map(meddle, range(6)))
    assert 0 < added == len(coop.farms("race")) - 2


async def test_a_running_farm_hears_of_a_change_keeps_it_and_so_frees_its_old_share(coop):
    farm = coop.join("live-1")
    async with coop.running(farm) as controller:
        coop.ask("farms", "change", "live-1", "--share-kw=20", "--battery-kwh=30")
        await until(lambda: not coop.farms("live")["live-1"]["held_kw"])
        assert (controller.machine.site.share_kw, controller.machine.site.battery.kwh) == (20, 30)
    assert RoundClient(farm, WallClock()).machine.site == controller.machine.site
    assert coop.post("farms/live-2", share_kw=80) is None


async def test_a_share_that_its_farm_has_not_given_up_is_not_free(coop):
    farm = coop.join("away-1")
    assert coop.post("farms/away-1", share_kw=30) is None
    assert coop.post("farms/away-1", share_kw=20) is None
    assert "old shares of away-1" in coop.post("farms/away-2", share_kw=51)
    assert "old shares of away-1" in coop.run("feeders", "set-cap", "away", "70").stderr
    async with coop.running(farm) as controller:
        assert controller.machine.site.share_kw == 20  # by the time of its first outcome
        await until(lambda: not coop.farms("away")["away-1"]["held_kw"])
    assert coop.post("feeders/away/nominal-cap", cap_kw=69)
    assert coop.post("feeders/away/nominal-cap", cap_kw=70) is None


def test_bad_changes_are_refused_and_change_nothing(coop):
    before, farm = coop.farms("bad"), {"feeder_id": "bad", "share_kw": 0, **FIGURES}
    for path, body, reason in [
        ("farms/bad-1", {"share_kw": -1}, "share_kw"),
        ("farms/bad-1", {"efficiency": 0}, "efficiency"),
        ("farms/bad-1", {"import_kw": 0}, "import_kw"),
        ("farms/bad-1", {"share": 1}, "unknown field"),
        ("farms/bad-1", {}, "at least one"),
        ("farms/nobody", {"share_kw": 1}, "no farm nobody"),
        ("farms/nobody/revoke", {}, "no farm nobody"),
        ("farms", farm | {"site_id": "é" * 33}, "64 printable bytes"),
        ("farms", farm | {"site_id": "pasted "}, "space"),
        ("feeders", {"feeder_id": " pasted", "cap_kw": 100}, "space"),
        ("farms", farm | {"site_id": "x", "feeder_id": "none"}, "no feeder none"),
        ("feeders", {"feeder_id": "bad", "cap_kw": 1}, "already"),
        ("feeders/bad/nominal-cap", {"cap_kw": 0}, "cap_kw"),
    ]:
        assert reason in coop.post(path, **body)
    assert "finite" in coop.run("farms", "change", "bad-1", "--share-kw=nan", "--battery-kw=1").stderr
    assert coop.farms("bad") == before


async def test_a_revocation_and_a_cut_outlive_the_owner_that_may_not_have_heard_of_them(coop):
    revoked, kept = coop.join("fail-1"), coop.join("fail-2")
    async with coop.running(revoked) as thief, coop.running(kept) as farm:
        name = await asyncio.to_thread(coop.owner_of, "fail")
        assert coop.post("farms/fail-1/revoke") is None
        assert coop.post("farms/fail-2", share_kw=5) is None
        coop.replicas[name].process.kill()
        await until(lambda: farm.link.owner not in (None, coop.farm_address(name)))
        await until(lambda: not coop.farms("fail")["fail-2"]["held_kw"])
        assert farm.machine.site.share_kw == 5
        assert isinstance(await coop.greeting(revoked), Rejected)
        assert not thief.link.owner


def test_a_change_gets_no_allowance_for_rounding(coop):
    coop.ask("feeders", "add", "exact", 45000)
    add = "farms", "add", "exact-1", "--feeder=exact", "--import-kw=50000", "--insist"
    assert coop.run(*add, "--share-kw=45000.02").returncode == 2
    coop.ask(*add, "--share-kw=45000")


async def test_a_farm_needs_a_connection_and_hears_when_that_or_its_backup_changes(coop):
    coop.ask("feeders", "add", "fuse", 100)
    add = "farms", "add", "fuse-1", "--feeder=fuse", "--share-kw=10", "--battery-kwh=40", "--battery-kw=20"
    assert "--import-kw" in coop.run(*add).stderr
    coop.ask(*add, "--import-kw=29", "--backup-kwh=8")
    assert "backup 8 kWh  connection 29 kW in, 29 kW out" in coop.run("farms", "list", "--feeder=fuse").stdout
    assert "backup_kwh would be 8, above the battery_kwh of 5" in coop.post("farms/fuse-1", battery_kwh=5)
    farm = coop.join("fuse-1")
    assert (farm.site.import_kw, farm.site.export_kw, farm.site.backup_kwh) == (29, 29, 8)
    async with coop.running(farm) as controller:
        coop.ask("farms", "change", "fuse-1", "--import-kw=15", "--export-kw=6", "--backup-kwh=0")
        await until(lambda: controller.machine.site.import_kw == 15)
        assert (controller.machine.site.export_kw, controller.machine.trust.listed.backup_kwh) == (6, 0)
        assert controller.machine.site.backup_kwh == 8  # as it was installed
