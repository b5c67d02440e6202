import asyncio
import math
import random
import signal

import pytest
from pytest import approx

from lowmere.core.grid.samples import Sample
from lowmere.devices.modbus import ModbusClient
from tests.devices.sunspec import BATTERY, METER, SOLAR, SunSpecFarm
from tests.drivers.rig import charging_process, driver_for, opened, read_until, until


@pytest.fixture
def farm():
    with SunSpecFarm() as devices:
        yield devices


@pytest.mark.parametrize(
    ("battery", "meter", "solar", "base"),
    [
        ((701, 704, 713), 201, 101, 40_000),
        ((103, 124, 704), 202, 102, 0),
        ((704, 802), 203, 103, 50_000),
        ((113, 704, 713), 204, 701, 40_000),
        ((701, 704, 802), 211, 111, 40_000),
        ((101, 704, 713), 212, 112, 40_000),
        ((701, 713, 704), 213, 113, 40_000),
        ((701, 704, 124), 214, 103, 40_000),
    ],
)
async def test_every_model_is_read_with_its_scale_and_sign(battery, meter, solar, base):
    with SunSpecFarm(battery, meter, solar, base) as farm:
        farm.demand_kw, farm.solar_kw, farm.percent = 61.5, 12.25, 37.5
        async with opened(farm.driver_table) as driver:
            await driver.command(70, 60)
            assert farm.controls.WSet.value == -7000
            assert await driver.read() == approx((119.25, 12.25, 70, 75, ""))
            await driver.command(-80, 60)
            assert await driver.read() == approx((-30.75, 12.25, -80, 75, ""))
        assert farm.battery_kw == 0


async def test_a_meter_on_another_server_that_counts_export_as_positive(farm):
    with SunSpecFarm() as other:
        other.demand_kw = -33
        table = {**farm.driver_table, "meter": {"port": other.port, "unit": METER, "sign": -1}}
        table["solar"] = "none"
        async with opened(table) as driver:
            assert await driver.read() == approx((33, 0, 0, 100, ""))


async def test_a_scale_factor_may_change_and_never_rounds_a_setpoint_up(farm):
    async with opened(farm.driver_table) as driver:
        await driver.command(0, 60)
        await driver.read()
        farm.chains[METER][203].W_SF.value = farm.controls.WSet_SF.value = 3
        await driver.command(41.9, 60)
        assert farm.battery_kw == 41
        assert (await driver.read()).grid_kw == 61


@pytest.mark.parametrize("meter", [203, 213])
async def test_a_point_that_is_not_implemented_is_silent(meter):
    with SunSpecFarm(meter=meter) as farm:
        farm.demand_kw = farm.percent = math.nan
        async with opened(farm.driver_table) as driver:
            sample = await driver.read()
    assert math.isnan(sample.grid_kw) and math.isnan(sample.stored_kwh) and sample.battery_kw == 0
    assert "unit 2, gives no W" in sample.trouble and "unit 1, gives no SoC" in sample.trouble


async def test_a_missing_scale_factor_or_an_impossible_charge_is_silent(farm):
    farm.chains[METER][203].W_SF.value, farm.percent = None, 250
    async with opened(farm.driver_table) as driver:
        sample = await driver.read()
    assert math.isnan(sample.grid_kw) and math.isnan(sample.stored_kwh) and "250% full" in sample.trouble


async def test_a_silent_meter_is_named_and_the_rest_is_still_read(farm):
    async with opened(farm.driver_table) as driver:
        await driver.read()
        farm.silent = {METER}
        sample = await driver.read()
        assert math.isnan(sample.grid_kw) and sample.stored_kwh == 100
        assert sample.trouble == f"the meter at 127.0.0.1:{farm.port}, unit 2, does not answer"
        farm.silent = set()
        assert (await driver.read()).grid_kw == 20


async def test_a_sleeping_solar_inverter_counts_as_no_sun(farm):
    farm.silent = {SOLAR}
    async with opened(farm.driver_table) as driver:
        assert Sample.of(await driver.read(), 0.0)[:4] == (20, 0, 0, 100)


async def test_a_battery_that_falls_silent_refuses_commands_and_stops_by_itself(farm):
    driver = driver_for(farm.driver_table)
    await driver.command(0, 2)
    await driver.command(50, 2)
    assert farm.battery_kw == 50
    farm.silent = {BATTERY}
    with pytest.raises(OSError, match=r"the battery at .* does not answer"):
        await driver.command(50, 2)
    assert farm.battery_kw == 0
    farm.silent = set()
    await driver.command(30, 60)
    assert farm.battery_kw == 30
    await driver.close()


async def test_a_device_that_restarts_with_other_models_is_scanned_again(farm):
    async with opened(farm.driver_table) as driver:
        await driver.command(10, 60)
        farm.stop()
        assert "accepts no connection" in (await driver.read()).trouble
        with pytest.raises(OSError):
            await driver.command(10, 60)
        farm.start()
        await driver.command(10, 60)
        farm.stop()
        farm.chains[BATTERY] = dict(reversed(farm.chains[BATTERY].items()))
        farm.start()
        farm.writes.clear()
        await read_until(driver, lambda sample: not sample.trouble)
        await driver.command(25, 60)
        assert farm.battery_kw == 25 and all("WSet" in "".join(names) for names in farm.writes)


@pytest.mark.parametrize(
    ("timer", "ignores", "complaint"),
    [
        ("missing", set(), "has no revert timer"),
        ("stuck", set(), "does not start its revert timer"),
        ("works", {"WSetRvrtTms"}, "does not start its revert timer"),
        ("works", {"WSetRvrt"}, "does not start its revert timer"),
    ],
)
async def test_a_battery_that_would_not_stop_by_itself_is_never_charged(timer, ignores, complaint):
    with SunSpecFarm(timer=timer) as farm:
        seen_kw = []
        farm.ignores, farm.after_write = ignores, lambda: seen_kw.append(farm.battery_kw)
        async with opened(farm.driver_table) as driver:
            with pytest.raises(OSError, match=complaint):
                await driver.command(50, 60)
    assert set(seen_kw) == {0}


async def test_a_setpoint_that_is_not_kept_is_an_error(farm):
    async with opened(farm.driver_table) as driver:
        await driver.command(0, 60)
        farm.ignores = {"WSet"}
        with pytest.raises(OSError, match="does not keep its setpoint"):
            await driver.command(50, 60)


async def test_a_command_that_fails_does_not_leave_the_last_one_running(farm):
    async with opened(farm.driver_table) as driver:
        await driver.command(50, 60)
        with pytest.raises(OSError, match=r"can't hold .* in WSet"):
            await driver.command(-1e9, 60)
        assert farm.battery_kw == 0


async def test_a_battery_without_model_704_or_124_is_read_but_not_commanded():
    with SunSpecFarm(battery=(103, 713)) as farm:
        driver = driver_for(farm.driver_table)
        assert not (await driver.read()).trouble
        for attempt in (driver.command(50, 60), driver.close()):
            with pytest.raises(OSError, match="has no model 704"):
                await attempt
        assert not farm.writes


async def test_dying_after_any_write_would_leave_the_battery_idle_or_about_to_be(farm):
    states = []
    farm.after_write = lambda: states.append(
        (farm.battery_kw, farm.reverts_in_s, farm.controls.WSetRvrt.value)
    )
    async with opened(farm.driver_table) as driver:
        await driver.command(10, 3600)
        for battery_kw, hold_s in [(50, 5), (50, 5), (60, 10), (-20, 2)]:
            await driver.command(battery_kw, hold_s)
        await until(lambda: farm.battery_kw == 0)
        await driver.command(70, 10)
    longest_s = {-0.01: 2, 10: 3600, 50: 5, 60: 10, -20: 2, 70: 10}
    assert {kw for kw, _, _ in states} == {0, *longest_s}
    assert all(kw == 0 or (left_s <= longest_s[kw] and revert == 0) for kw, left_s, revert in states)


async def test_a_steady_command_writes_its_timer_and_never_dips(farm):
    async with opened(farm.driver_table) as driver:
        await driver.command(50, 60)
        farm.writes.clear()
        seen_kw = []
        farm.after_write = lambda: seen_kw.append(farm.battery_kw)
        for hold_s in (60, 30):
            await driver.command(50, hold_s)
        assert farm.writes == 2 * [["WSetEnaRvrt", "WSetRvrtTms"], ["WSetEna", "WSetMod", "WSet"]]
        assert set(seen_kw) == {50}


async def test_a_timer_that_only_its_own_write_restarts_never_runs_out():
    with SunSpecFarm(timer="own write") as farm:
        async with opened(farm.driver_table) as driver:
            await driver.command(0, 2)
            for _ in range(8):
                await driver.command(50, 2)
                await asyncio.sleep(0.5)
                assert farm.battery_kw == 50
            await until(lambda: farm.battery_kw == 0, within_s=3)


@pytest.mark.parametrize("since", ["the start", "a restart", "a lapse"])
async def test_a_timer_that_counts_down_and_never_reverts_gets_no_power(farm, since):
    async with opened(farm.driver_table) as driver:
        if since != "the start":
            await driver.command(0, 60)
        farm.timer = "cosmetic"
        if since == "a restart":
            farm.stop()
            with pytest.raises(OSError):
                await driver.command(50, 60)
            farm.start()
        if since == "a lapse":
            await driver.command(0.05, 1)
            await asyncio.sleep(1.2)
        seen_kw = []
        farm.after_write = lambda: seen_kw.append(farm.battery_kw)
        for _ in range(2):
            with pytest.raises(OSError, match="does not revert its setpoint"):
                await driver.command(50, 60)
        assert max(map(abs, seen_kw)) <= 0.05 and seen_kw.count(-0.01) == 1 and farm.battery_kw == 0


@pytest.mark.parametrize(("hold_s", "battery_kw"), [(1, 0), (10, 50)])
async def test_a_command_that_waited_ends_when_it_would_have(farm, hold_s, battery_kw):
    async with opened(farm.driver_table) as driver:
        await driver.command(50, hold_s)  # It waits two seconds for the proof of the timer.
        assert farm.battery_kw == battery_kw and farm.reverts_in_s <= max(hold_s - 2, 2)


@pytest.mark.parametrize(("model", "point", "kwh"), [(802, "SoCRsvMin", 41.02), (124, "MinRsvPct", 42)])
async def test_the_reserve_is_rounded_up_written_once_and_read_back(model, point, kwh):
    with SunSpecFarm(battery=(701, 704, model)) as farm:
        (reserve := farm.chains[BATTERY][model].points[point]).cvalue = 5
        async with opened(farm.driver_table) as driver:
            assert [await driver.set_reserve(41.001) for _ in range(2)] == approx([kwh, kwh])
            assert reserve.cvalue == approx(kwh / 2) and farm.writes == [[point]]
            farm.ignores = {point}
            assert await driver.set_reserve(100) == approx(kwh) == await driver.read_reserve()
            farm.ignores = set()
            assert [await driver.set_reserve(kwh) for kwh in (200, 0)] == approx([200, 0])


@pytest.mark.parametrize("model", [713, 802, 124])
async def test_a_battery_that_implements_no_reserve_confirms_none(model):
    with SunSpecFarm(battery=(701, 704, model)) as farm:
        async with opened(farm.driver_table) as driver:
            assert await driver.set_reserve(40) == 0 and not farm.writes


@pytest.mark.parametrize(("base", "end_mark"), [(0, b"\xff\xff\0\0"), (40_000, b"")])
async def test_a_device_that_is_silent_for_addresses_that_it_lacks_is_read(base, end_mark):
    with SunSpecFarm(base=base) as farm:
        farm.lacking, farm.end_mark = "is silent", end_mark
        async with opened(farm.driver_table) as driver:
            await driver.read()
            assert await driver.read() == approx((20, 0, 0, 100, ""))


@pytest.mark.parametrize(
    ("keys", "grid_kw", "trouble"),
    [
        ({}, math.nan, "has 2 meters"),
        ({"index": 1}, 4, ""),
        ({"index": 2}, 20, ""),
        ({"index": 3}, math.nan, "it has 2"),
    ],
)
async def test_of_two_meters_in_one_chain_only_a_chosen_one_is_read(farm, keys, grid_kw, trouble):
    farm.add_meter(4000)
    async with opened({**farm.driver_table, "meter": {"unit": METER, **keys}}) as driver:
        sample = await driver.read()
    assert sample.grid_kw == approx(grid_kw, nan_ok=True) and trouble in sample.trouble


@pytest.mark.parametrize("solar", [{}, {"solar": "none"}])
async def test_sun_is_unknown_unless_the_table_says_that_there_is_none(farm, solar):
    table = {key: value for key, value in farm.driver_table.items() if key != "solar"}
    async with opened(table | solar) as driver:
        assert math.isnan((await driver.read()).solar_kw) == (not solar)


@pytest.mark.cluster
@pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGSTOP])
@pytest.mark.deadline
async def test_a_dead_or_frozen_controller_leaves_the_battery_idle(farm, fault):
    with charging_process(farm.driver_table, 50, hold_s=3) as controller:
        await until(lambda: len(farm.writes) > 8 and farm.battery_kw == 50)
        controller.send_signal(fault)
        await until(lambda: farm.battery_kw == 0, within_s=3 + 1)
        assert farm.controls.WSetEna.value == 1, "the battery is left to its own programme"


async def test_shadow_mode_writes_nothing(farm):
    async with opened(farm.driver_table, shadow=True) as driver:
        assert (await driver.read()).grid_kw == 20
        await driver.command(50, 60)
        assert await driver.set_reserve(40) == 0
    assert not farm.writes


@pytest.mark.parametrize("kind", ["noise", "short", "hang up"])
async def test_a_server_that_talks_nonsense_is_silent(kind):
    async def answer(reader, writer):
        while (request := await reader.read(12)) and kind != "hang up":
            one_register = request[:4] + b"\0\5" + request[6:8] + b"\2Su"
            writer.write(random.Random(request).randbytes(40) if kind == "noise" else one_register)
        writer.close()

    async with await asyncio.start_server(answer, "127.0.0.1", 0) as server:
        table = {"kind": "sunspec", "host": "127.0.0.1", "port": server.sockets[0].getsockname()[1]}
        async with opened(table) as driver:
            sample = await driver.read()
    assert all(map(math.isnan, (sample.grid_kw, sample.battery_kw, sample.stored_kwh))) and sample.trouble


async def test_a_wrong_unit_is_explained(farm):
    async with opened({**farm.driver_table, "meter": {"unit": 9}}) as driver:
        assert "unit 9, shows no SunSpec marker" in (await driver.read()).trouble


async def test_a_connection_that_fails_in_any_way_is_made_again(farm):
    def closed(*_, **__):
        raise RuntimeError("the handler is closed")  # as uvloop does, if the device hung up at once

    async def break_it(client):
        client.execute = closed
        return await client.read_holding_registers(40_000, device_id=BATTERY)

    connection = ModbusClient("127.0.0.1", farm.port)
    with pytest.raises(OSError, match="does not answer"):
        await connection.ask(break_it)
    assert await connection.read(BATTERY, 40_000, 2) == [0x5375, 0x6E53]
    connection.close()


@pytest.mark.parametrize("meter", [201, 203, 213])
@pytest.mark.parametrize(
    ("events", "hertz", "trouble"),
    [(0, 50, ""), (1 << 4, 50, ""), (1 << 2, 50, "lost phase"), (1 << 7, 50, "sensor"), (0, 0, "0 Hz")],
)
async def test_a_meter_gives_no_figure_while_its_own_status_shows_a_fault(meter, events, hertz, trouble):
    with SunSpecFarm(meter=meter) as farm:
        farm.demand_kw, model = 0.0, farm.chains[METER][meter]
        model.set_dict({"Evt": events, "Hz": hertz} | ({"Hz_SF": 0} if meter < 210 else {}))
        async with opened(farm.driver_table) as driver:
            sample = await driver.read()
    assert math.isnan(sample.grid_kw) == bool(trouble) == bool(sample.trouble) and trouble in sample.trouble
