"""SunSpec's model 124, hybrid inverters, and limits on solar."""

import asyncio
import math

import pytest
from pytest import approx

from tests.devices.sunspec import CurtailedFarm, StorageFarm, SunSpecFarm
from tests.drivers.rig import opened, until


@pytest.mark.parametrize("own_kw", [-30.0, 25.0])
async def test_model_124_leaves_the_batterys_own_programme_one_power_until_its_timeout(own_kw):
    with StorageFarm() as farm:
        farm.own_kw, farm.solar_kw = own_kw, 45.0
        async with opened(farm.driver_table) as driver:
            for asked_kw, given_kw in (70.009, 70), (-15, -15), (0, 0), (250, 100):
                await driver.command(asked_kw, 60)
                assert await driver.read() == approx((given_kw - 25, 45, given_kw, 100, ""))
            await driver.command(70, 1)
            await until(lambda: farm.battery_kw == own_kw)
            await driver.command(60, 60)
            assert farm.battery_kw == 60
        assert farm.battery_kw == 0


@pytest.mark.parametrize("last_kw", [0, -15])
async def test_model_124s_own_programme_does_not_charge_from_the_grid_after_the_last_command(last_kw):
    with StorageFarm() as farm:
        farm.solar_kw = 0.0
        async with opened(farm.driver_table | {"has_watchdog": True}) as driver:
            await driver.command(70, 60)
            await driver.command(last_kw, 1)
            await until(lambda: farm.battery_kw == farm.controls.StorCtl_Mod.value == 0)
            farm.own_kw = 25.0
            assert farm.battery_kw == 0


async def test_model_124_stores_spare_solar_and_leaves_grid_charging_off_unless_that_is_allowed():
    with StorageFarm() as farm:
        farm.solar_kw = 30.0
        async with opened(farm.driver_table | {"has_watchdog": True}) as driver:
            await driver.command(70, 60)
            driver.allow_grid_charging(False)
            await driver.command(10, 60)
            assert farm.battery_kw == 10
            farm.controls.StorCtl_Mod.value, farm.own_kw, farm.solar_kw = 0, 25.0, 0.0  # after its timeout
            assert farm.battery_kw == 0


@pytest.mark.parametrize("ignored", ["ChaGriSet", "InWRte"])
async def test_a_stop_that_model_124_ignores_in_part_is_an_error_and_the_rest_is_still_written(ignored):
    with StorageFarm() as farm:
        async with opened(farm.driver_table | {"has_watchdog": True}) as driver:
            await driver.command(70, 60)
            farm.ignores = {ignored}
            with pytest.raises(OSError, match="does not"):
                await driver.stop_battery()
            assert farm.battery_kw == 0
            farm.ignores = set()


@pytest.mark.parametrize(("kind", "has_own_programme"), [(StorageFarm, True), (SunSpecFarm, False)])
async def test_model_124_counts_as_able_to_charge_alone_and_model_704_does_not(kind, has_own_programme):
    """`ChaGriSet` has no timeout, so a crash in mid-charge leaves it on. The feeder reserves for that."""
    with kind() as farm:
        async with opened(farm.driver_table | {"has_watchdog": True}) as driver:
            assert driver.has_own_programme, "until the model is known"
            await driver.stop_battery()
            assert driver.has_own_programme == has_own_programme


async def test_dying_after_any_write_to_model_124_would_leave_the_battery_idle_or_about_to_be():
    with StorageFarm() as farm:
        states = []
        farm.after_write = lambda: states.append((farm.battery_kw, farm.reverts_in_s))
        async with opened(farm.driver_table) as driver:
            for battery_kw, hold_s in [(50, 15), (50, 5), (60, 15), (-20, 1)]:
                await driver.command(battery_kw, hold_s)
            await until(lambda: farm.battery_kw == 0)
            await driver.command(40, 15)
    assert {kw for kw, _ in states} == {0, 50, 60, -20, 40}
    assert all(kw == 0 or left_s <= 15 for kw, left_s in states)
    powers = [kw for kw, _ in states]
    assert 0 not in powers[powers.index(50) : powers.index(-20)], "a new command dips"


@pytest.mark.parametrize(
    ("timer", "ignores", "complaint"),
    [
        ("missing", set(), "has no timeout"),
        ("works", {"InOutWRte_RvrtTms"}, "does not show its limits lapse"),
        ("stuck", set(), "does not show its limits lapse"),
    ],
)
async def test_model_124_is_never_charged_without_its_timeout(timer, ignores, complaint):
    with StorageFarm(timer=timer) as farm:
        seen_kw = []
        farm.ignores, farm.after_write = ignores, lambda: seen_kw.append(farm.battery_kw)
        async with opened(farm.driver_table) as driver:
            with pytest.raises(OSError, match=complaint):
                await driver.command(50, 60)
    assert set(seen_kw) == {0}


@pytest.mark.parametrize(
    ("battery", "hybrid"),
    [((103, 160, 124, 704), {"charge_module": 3, "discharge_module": 4}), ((103, 124, 802), {})],
)
async def test_a_hybrids_solar_is_told_from_its_battery(battery, hybrid):
    with StorageFarm(battery, hybrid=True) as farm:
        table = {**farm.driver_table, "hybrid": hybrid, "has_watchdog": True}
        del table["solar"]
        async with opened(table) as driver:
            for farm.solar_kw, battery_kw in (30, 50), (30, 10), (5, -15), (0, 40):
                await driver.command(battery_kw, 60)
                expected = 20 - farm.solar_kw + battery_kw, farm.solar_kw, battery_kw, 100, ""
                assert await driver.read() == approx(expected)


@pytest.mark.parametrize(
    ("model", "timer", "leased_kw"), [(704, "works", 40), (704, "missing", 10), (123, "works", 10)]
)
async def test_solar_is_above_its_fallback_only_under_a_timer_that_ends_there(model, timer, leased_kw):
    with CurtailedFarm(model, timer) as farm:
        async with opened(farm.driver_table | {"curtail": True}) as driver:
            for limit_kw, fallback_kw, most_kw in (5.2, 10, 5), (math.inf, math.inf, 50), (40, 10, leased_kw):
                await driver.limit_solar(limit_kw, fallback_kw, 60)
                assert farm.most_solar_kw == most_kw
            assert driver.lacks_solar_timer == (leased_kw == 10)
            await driver.limit_solar(40, 10, 2)
            await asyncio.sleep(2.1)
            assert farm.most_solar_kw == 10


async def test_a_solar_timer_that_never_starts_leaves_the_fallback_and_is_reported():
    with CurtailedFarm(704, "stuck") as farm:
        async with opened(farm.driver_table | {"curtail": True}) as driver:
            with pytest.raises(OSError, match="does not start its revert timer"):
                await driver.limit_solar(40, 10, 60)
        assert farm.most_solar_kw == 10


async def test_solar_is_left_alone_in_shadow_mode_and_unless_the_installer_allows_it():
    with CurtailedFarm(704) as farm:
        async with opened(farm.driver_table | {"curtail": True}, shadow=True) as driver:
            await driver.limit_solar(5, 5, 60)
        async with opened(farm.driver_table) as driver:
            with pytest.raises(OSError, match="no way to curtail"):
                await driver.limit_solar(5, 5, 60)
        assert not farm.writes
