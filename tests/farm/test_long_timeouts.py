"""A battery with a timeout of over 5 s runs only while the co-op lists that."""

import pytest
from msgspec.structs import replace

from lowmere.core.protocol.messages import SiteConfig
from lowmere.farm.commissioning import check_installation
from lowmere.farm.commissioning_readings import Failed, Undecided
from lowmere.farm.going_live import Pass, site_to_check
from lowmere.farm.state_file import StateFile
from tests.drivers.rig import blocks, driver_for
from tests.farm import test_check
from tests.farm.rig import SITE, Rig


async def measured_s(listed_s, **device):
    site = test_check.Installation(reading_restarts_timer=True, **device)
    found = await check_installation(
        site, replace(test_check.SITE, timeout_s=listed_s), site, lambda line: None
    )
    charged_kws = 0.0
    for second in range(int(site.time_s)):
        site.time_s = second
        assert (charged_kws := charged_kws + site.true_kw()) <= 25, "it charged more than it first discharged"
    return found.timeout_s


@pytest.mark.parametrize(
    ("listed_s", "device", "found_s"),
    [
        (60, {"timeout_s": 60}, 60),
        (60, {"timeout_s": 60, "fixed_timeout_s": 60}, 60),
        (60, {"timeout_s": 60, "has_outside_watchdog": True}, 60),
        (60, {"timeout_s": 20, "fixed_timeout_s": 20}, 20),
        (60, {}, 5),
    ],
)
async def test_the_check_finds_the_timeout_and_first_makes_room_for_it(listed_s, device, found_s):
    assert await measured_s(listed_s, **device) == found_s


@pytest.mark.parametrize(
    ("listed_s", "device"),
    [
        (None, {"timeout_s": 60}),
        (30, {"timeout_s": 60, "fixed_timeout_s": 30}),
        (60, {"timeout_s": 63}),
        (60, {"has_outside_watchdog": True}),
    ],
)
async def test_a_battery_that_is_slower_than_listed_fails(listed_s, device):
    with pytest.raises(Failed, match="still charged"):
        await measured_s(listed_s, **device)


@pytest.mark.parametrize("profile", ["victron-ess", "huawei-luna", "fixed.toml"])
async def test_a_profile_that_is_slower_than_listed_is_neither_checked_nor_run(tmp_path, profile):
    acme = blocks("adding-a-modbus-device.md", "toml")[0]
    (tmp_path / "fixed.toml").write_text("watchdog_s = 6\n" + acme.replace('"hold_s", scale = 1', "6"))
    timeout_s = driver_for(
        {"kind": "modbus", "profile": profile, "host": "127.0.0.1"}, tmp_path
    ).fixed_timeout_s
    with pytest.raises(Undecided, match=f"farms change dairy --timeout-s {6 if 'fixed' in profile else 60}`"):
        await measured_s(None, fixed_timeout_s=timeout_s)
    rig = Rig(tmp_path)
    rig.fixed_timeout_s = timeout_s
    await rig.boot()
    rig.publish()
    await rig.run(30)
    assert {kw for kw, _ in rig.commands} == {0} and "--timeout-s" in rig.program.loop.troubles["battery"]


async def test_a_charging_battery_is_stopped_when_its_listed_timeout_is_lowered(tmp_path):
    rig = Rig(tmp_path, site=(site := replace(SITE, timeout_s=60.0)))
    rig.passed = Pass("", timeout_s=60)
    await rig.boot()
    rig.publish()
    await rig.run(15)
    assert rig.battery_kw > 10
    rig.program.round_client.hear(SiteConfig(replace(site, timeout_s=30.0), 1, 1))
    rig.publish(3)
    rig.commands.clear()
    await rig.run(30)
    assert {kw for kw, _ in rig.commands} == {0}


def test_the_check_goes_by_the_co_ops_listing_and_not_by_farm_toml(tmp_path):
    rig = Rig(tmp_path, site=replace(SITE, timeout_s=60.0))
    rig.path.write_text(rig.path.read_text() + '\n[driver]\nkind = "mqtt"\n')
    StateFile(rig.path.parent / "data").save_first_listing(SITE)
    assert site_to_check(rig.path).timeout_s is None
