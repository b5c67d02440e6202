"""A battery that returns to its own programme when its controller dies. It may then charge with no grant."""

import pytest
from msgspec.structs import replace
from pytest import approx

from lowmere.core.grid.arrays import unpack
from lowmere.core.grid.site import Feeder
from lowmere.core.limits.reserve import farm_bounds
from lowmere.core.limits.state import CheckState
from lowmere.core.protocol.farm.local import bids_for
from lowmere.core.protocol.policy import STARTING_POLICY
from lowmere.devices.batteries.modbus import PROFILES, read_profile
from lowmere.farm.commissioning import check_installation
from lowmere.farm.going_live import Pass
from tests.drivers.rig import blocks, driver_for
from tests.farm import test_check
from tests.farm.rig import NOW, SITE, USUAL_KW, Rig, flat
from tests.one_farm import checked


@pytest.mark.parametrize("says_so", ["the driver", "the check", None])
async def test_it_is_reserved_for_at_its_full_power_and_still_charges(tmp_path, says_so):
    rig = Rig(tmp_path)
    rig.has_own_programme = says_so == "the driver"
    rig.passed = Pass("", has_own_programme=says_so == "the check")
    await rig.boot()
    most_kw = USUAL_KW + SITE.battery.kw * bool(says_so)
    update = rig.open(1).contribution
    rig.hear_outcome(1)

    summed = checked(rig.program.loop.battery, NOW)
    assert summed.days_kw == approx(most_kw, abs=0.1) and summed.load_kw == approx(USUAL_KW, abs=0.1)
    state = CheckState(peaks={SITE.site_id: update.peaks}, highest_kw={SITE.site_id: update.highest_kw})
    absent_kw = farm_bounds(
        Feeder("feeder", 1000.0, (SITE,), design_rise=0.0, guard="declared"), state
    ).bound_kw
    assert most_kw <= absent_kw.min() <= absent_kw.max() <= 1.25 * most_kw
    await rig.run(15)
    assert rig.battery_kw > 10


@pytest.mark.parametrize(
    ("changes", "is_seen"), [({}, False), ({"own_kw": -20}, True), ({"own_kw": 25, "solar_kw": 45}, True)]
)
async def test_the_check_notes_a_battery_that_runs_by_itself_after_its_timeout(changes, is_seen):
    site = test_check.Installation(**changes)
    found = await check_installation(site, test_check.SITE, site, lambda line: None)
    assert found.has_own_programme == is_seen


@pytest.mark.parametrize("says_idle", [False, True])
async def test_a_modbus_profile_has_its_own_programme_unless_it_says_that_it_idles(tmp_path, says_idle):
    profile = blocks("adding-a-modbus-device.md", "toml")[0]
    (tmp_path / "acme.toml").write_text("idles_after_timeout = true\n" * says_idle + profile)
    driver = driver_for({"kind": "modbus", "profile": "acme.toml", "host": "127.0.0.1"}, tmp_path)
    assert driver.has_own_programme != says_idle


def test_each_included_profile_but_huaweis_idles_after_its_timeout():
    profiles = [read_profile(path.stem, PROFILES) for path in PROFILES.glob("*.toml")]
    assert [each.name for each in profiles if not each.idles_after_timeout] == [
        "Huawei SUN2000 with LUNA2000"
    ]


@pytest.mark.parametrize("has_grid_switch", [False, True])
async def test_a_battery_that_may_store_only_solar_neither_plans_nor_bids_to_buy(tmp_path, has_grid_switch):
    rig = Rig(tmp_path, site=replace(SITE, import_kw=60.0))  # Its load and its battery would pass that.
    rig.has_own_programme, rig.has_grid_switch, rig.headroom = True, has_grid_switch, flat(1)
    rig.allow_grid_charging = lambda is_allowed: None
    await rig.boot()
    rig.publish()
    await rig.run(30)
    machine = (client := rig.program.round_client).machine
    active = machine.limits.active_limits(client.moment())
    bids = bids_for(machine.battery, STARTING_POLICY, NOW, rig.stored_kwh, active)
    assert unpack(bids.kw).any() == unpack(bids.planned_kw).any() == (not has_grid_switch)
