"""Branches and an export cap on a real replica and the wall clock, as an operator sets them."""

import asyncio
import random
import time

import pytest

from lowmere.core.grid.samples import DeviceSample
from lowmere.core.grid.site import DAY, Battery, Branch, Feeder, Site
from lowmere.farm.config import read_farm_config
from lowmere.farm.round_client import RoundClient
from lowmere.runtime.clock import INTERVAL_S, WallClock
from tests.deployment.coop import in_background, running_coop, until
from tests.deployment.farms import connected, with_flat_history

pytestmark = pytest.mark.cluster
BRANCH_KW, EXPORT_KW = 450.0, 600.0
SITES = tuple(
    Site(f"farm-{n:02}", 40, Battery(400, 40, 0.95, 0.01), 80, 120 * (n >= 10), branch_id="mill" * (n < 10))
    for n in range(20)
)
FEEDER = Feeder(
    "feeder", 1600, SITES, losses=0.0, branches=(Branch("mill", BRANCH_KW),), export_cap_kw=EXPORT_KW
)


class Yard:
    """A real controller's meter, battery and solar inverter, which obey by the next sample."""

    def __init__(self, config):
        self.farm = with_flat_history(RoundClient(read_farm_config(config), WallClock()))
        self.is_full = False
        self.demand_kw, self.sun_kw, self.battery_kw, self.limit_kw = 20.0, 0.0, 0.0, 0.0

    @property
    def draw_kw(self):
        return self.demand_kw - min(self.sun_kw, self.limit_kw) + self.battery_kw

    async def run(self):
        while True:
            grid_kw = self.draw_kw + random.gauss(0, 0.05)
            command = self.farm.turn(
                DeviceSample(grid_kw, min(self.sun_kw, self.limit_kw), self.battery_kw, 50.0)
            )
            self.battery_kw, self.limit_kw = (
                command.setpoint_kw * (not self.is_full),
                command.solar_limit_kw or 0.0,
            )
            await asyncio.sleep(1)


async def through_a_step_and_sudden_sun(yards):
    def branch_kw():
        return sum(yard.draw_kw for yard in yards[:10])

    def export_kw():
        return -sum(yard.draw_kw for yard in yards)

    async def highest(figure, seconds):
        return max([await asyncio.sleep(1, figure()) for _ in range(seconds)])

    running = [each for yard in yards for each in (yard.run(), yard.farm.keep_repeating())]
    async with connected(*(yard.farm for yard in yards)), in_background(*running):
        await until(lambda: branch_kw() > 0.7 * BRANCH_KW)
        for yard in yards[:10]:
            yard.demand_kw = 38.0
        assert branch_kw() > BRANCH_KW
        await until(lambda: branch_kw() < 390)
        assert await highest(branch_kw, 20) < BRANCH_KW and yards[-1].battery_kw > 20

        for yard in yards[:13]:
            yard.demand_kw, yard.is_full = 10.0, True
        for yard in yards[13:]:
            yard.sun_kw = 200.0
        await until(lambda: export_kw() > 0)
        await until(lambda: 0.55 < export_kw() / EXPORT_KW < 0.75)  # The shares alone allow under half.
        assert await highest(export_kw, 30) < EXPORT_KW
        assert all(yard.battery_kw > 35 and yard.limit_kw < yard.sun_kw for yard in yards[13:])


def test_a_branch_is_held_through_a_step_in_load_and_an_export_cap_through_sudden_sun(tmp_path):
    with running_coop(tmp_path, feeders=(FEEDER,), round_s=20) as coop:
        now = int(time.time() // INTERVAL_S)
        coop.load_tariff(
            {each: 0.05 if each < now + 3 else 0.4 for each in range(now - DAY, now + DAY)}, 0.03
        )
        asyncio.run(through_a_step_and_sudden_sun([Yard(coop.write_farm(site)) for site in SITES]))
        status = coop.run("status").stdout
        assert "branch mill: " in status and "export: " in status
        # The farms have left, so the latest round may have none.
        last = max(
            each["round"] for each in coop.ask("rounds", "feeder") if each["sites_checked"] == len(SITES)
        )
        assert "  mill, which BINDS: " in coop.run("why", "feeder", last).stdout
        why = " ".join(coop.run("why", "feeder", last, "--branch=mill").stdout.split())
        assert "On branch mill: " in why and "Cap 450.0 450.0" in why
        assert "checked no branch yard" in coop.run("why", "feeder", last, "--branch=yard").stderr


def test_an_operator_changes_cuts_and_removes_them_and_unsafe_layouts_are_refused(tmp_path):
    with running_coop(tmp_path, feeders=(FEEDER,)) as coop:
        ids = [site.site_id for site in SITES]
        for arguments, words in (
            (("feeders", "set-branch", "feeder", "mill", 450, "--parent=mill"), "would lie inside itself"),
            (("feeders", "set-branch", "feeder", "yard", 450, *ids[:3]), "give the inner one --parent"),
            (("feeders", "set-branch", "feeder", "mill", 399), "over its cap of 399 kW"),
            (("feeders", "set-branch", "feeder", "mill", 450, "nobody"), "has no farm nobody"),
            (("farms", "change", ids[0], "--share-kw=100"), "the shares on branch mill"),
            (("caps", "add", "feeder", 300, "--branch=yard"), "has no branch yard"),
            (("meters", "add", "feeder", "m1", "--branch=yard"), "has no branch yard"),
            (("meters", "add", "feeder", "m1", "--branch=mill", "--api"), "would show single farms"),
            (("caps", "add", "feeder", 500, "--branch=mill"), "below the branch's 450 kW"),
            (("feeders", "set-export-cap", "feeder", "nan"), "must be a finite number"),
            (("feeders", "set-export-cap", "feeder", 600_000), "Is it in W"),
            (("feeders", "set-branch", "feeder", "mill", 450_000), "Is it in W"),
            (
                ("feeders", "set-branch", "feeder", "mill", 450, "--firm-cap-kw=4000"),
                "at most the cap of 450",
            ),
            (("feeders", "set-branch", "feeder", "Mill", 400), "no site is on 'Mill'"),
        ):
            assert words in coop.run(*arguments).stderr
        coop.ask("meters", "add", "feeder", "m1", "--branch=mill")
        assert coop.run("meters", "list").stdout.startswith("feeder  not metered\n  m1  invited")
        assert coop.ask("meters", "list")[0]["meters"][0]["branch_id"] == "mill"
        assert "still has meter m1" in coop.run("feeders", "remove-branch", "feeder", "mill").stderr
        coop.ask("meters", "revoke", "feeder", "m1")
        coop.ask("feeders", "set-branch", "feeder", "yard", 500, *ids[10:])
        coop.ask("feeders", "remove-branch", "feeder", "mill")
        coop.ask("feeders", "set-export-cap", "feeder", 600_000, "--insist")
        coop.ask("feeders", "set-export-cap", "feeder", "none")
        coop.ask("farms", "change", ids[10], "--share-kw=30")
        shown = coop.run("feeders", "show-constraints", "feeder").stdout
        assert shown == "branch yard: 500 kW, firm cap 0 kW, 10 site(s)\nexport cap: none\n"
        coop.ask("caps", "add", "feeder", 300, "--branch=yard")
        assert [cap["branch_id"] for cap in coop.ask("caps", "list", "feeder")] == ["yard"]
        assert coop.status()[1]["feeders"][0]["cap_kw"] == FEEDER.cap_kw
