"""What a real farm records, and what it makes of its records after a restart."""

import asyncio
import contextlib
import math
import random
import sqlite3
import threading

import numpy as np
import pytest
from msgspec.structs import replace
from pytest import approx

from lowmere.core.control.tracking import interval_means
from lowmere.core.grid.history import MeterHistory
from lowmere.core.grid.repeating_tariff import RepeatingTariff
from lowmere.core.limits.gaps import unmeasured_kw
from lowmere.core.protocol.farm.local import check_vector, gaps
from lowmere.core.protocol.messages import FallBack, HealthReport, Ping, SiteConfig
from lowmere.devices.batteries.guard import GuardedDriver
from lowmere.farm.buffered_writer import BufferedWriter
from lowmere.farm.summary import summarise_farm
from tests.farm.rig import CHEAP_FIRST, NOW, SITE, USUAL_KW, Rig
from tests.farm.test_loop import troubles
from tests.one_farm import read_sum


async def booted(folder, shadow: bool = False) -> Rig:
    """Its meter's last digit moves, so that a steady load is not taken for a stuck meter."""
    rig = Rig(folder, shadow)
    rig.spoil = lambda sample: sample._replace(grid_kw=sample.grid_kw + 0.01 * math.sin(rig.time_s))
    await rig.boot()
    return rig


async def restart(rig: Rig) -> None:
    await rig.program.describe()  # which writes the logbook, as a clean stop does
    await rig.boot()


@pytest.mark.parametrize(("own_kw", "demand_kw"), [(45, USUAL_KW + 15), (-15, USUAL_KW)])
async def test_what_a_battery_charges_by_itself_in_shadow_mode_is_demand(tmp_path, own_kw, demand_kw):
    rig = await booted(tmp_path, shadow=True)
    rig.publish()
    for rig.battery_kw, seconds in (own_kw, 300), (0.0, 603):  # a third of the quarter-hour
        await rig.run(seconds)
    await restart(rig)
    assert rig.program.loop.battery.history.at(NOW)[0] == approx(demand_kw, abs=0.5)


@pytest.mark.parametrize(("shadow", "added_kw"), [(False, 0), (True, SITE.battery.kw)])
async def test_a_battery_in_shadow_mode_is_reserved_for_at_its_full_power(tmp_path, shadow, added_kw):
    """Its history shows no programme, and it has yet to move."""
    rig = await booted(tmp_path, shadow)
    rig.publish()
    summed = read_sum(check_vector(rig.program.round_client.machine.battery, NOW))
    stated_kw = unmeasured_kw([gaps(rig.program.round_client.machine.battery, NOW)])
    assert summed.days_kw == approx(USUAL_KW, abs=0.1) and stated_kw == approx(added_kw)
    assert summed.load_kw == approx(USUAL_KW, abs=0.1)


@pytest.mark.parametrize(
    ("was_linked", "is_linked", "kept_kw"), [(False, True, 60), (False, False, 5), (True, True, 5)]
)
async def test_a_reading_is_replaced_only_if_its_clock_was_unconfirmed_and_the_new_ones_is(
    tmp_path, was_linked, is_linked, kept_kw
):
    rig = await booted(tmp_path)
    for has_link, load_kw, into_s in (was_linked, 5.0, 0), (is_linked, 60.0, 3):
        rig.time_s, rig.load_kw = NOW * 900.0 + into_s, load_kw  # The clock passes this interval twice.
        if has_link:
            rig.open(1)
        await rig.run(903)
        rig.time_s = NOW * 900.0 - 3600
        await restart(rig)
    assert rig.logbook.readings(NOW, NOW + 1)[NOW][0] == approx(kept_kw, abs=0.1)


async def test_a_small_step_back_across_a_quarter_hour_loses_no_unwritten_reading(tmp_path):
    rig = await booted(tmp_path)
    await rig.run(906, load_kw=60.0)
    rig.time_s -= 15
    await rig.run(30)
    await restart(rig)
    assert rig.logbook.readings(NOW, NOW + 1).get(NOW) == approx((60, 0), abs=0.1)


def test_a_stuck_meter_is_found_though_the_means_of_its_samples_differ_by_rounding():
    history = MeterHistory(30.0)
    history.record(NOW - 96, USUAL_KW + np.arange(96) % 5, np.zeros(96))
    history.record(NOW, 0.13 + 1e-12 * np.arange(4), np.zeros(4))
    assert math.isnan(history.at(NOW + 3)[0])


class SilentSolar:
    """A driver for the rig's farm, whose solar inverter says nothing."""

    def __init__(self, rig: Rig) -> None:
        self._read, self.command = rig.read, rig.command

    async def read(self):
        return (await self._read())._replace(solar_kw=math.nan)


@pytest.mark.parametrize("usual_sun_kw", [15.0, 0.0], ids=["by day", "at night"])
async def test_a_silent_solar_inverter_does_not_lower_the_recorded_demand(tmp_path, usual_sun_kw):
    rig = await booted(tmp_path)
    week = range(NOW - 7 * 96, NOW)
    rig.logbook.add_history({each: (USUAL_KW + each % 3 / 100, usual_sun_kw) for each in week}, True)
    rig.read, rig.load_kw = GuardedDriver(SilentSolar(rig), False, rig).read, USUAL_KW - usual_sun_kw
    await rig.boot()
    rig.publish()
    await rig.run(903)
    assert not await troubles(rig) and rig.battery_kw > 0
    assert rig.logbook.readings(NOW, NOW + 1)[NOW] == approx((USUAL_KW, usual_sun_kw), abs=0.1)


@pytest.mark.parametrize(
    "damage",
    [
        f"UPDATE imported SET demand_kw = '@' WHERE interval = {NOW - 5}",
        "UPDATE measured SET covered_s = '@', demand_kw = '@'",
        "INSERT INTO sent VALUES (NULL, 0, 'a', 'Hello', 1, '{')",
        "INSERT INTO sent VALUES (NULL, '@', 'a', 'Hello', 1, '{}')",
        None,
    ],
)
async def test_it_runs_on_with_a_logbook_in_which_a_bit_has_flipped_and_says_so(tmp_path, damage):
    rig = await booted(tmp_path)
    await rig.run(903)
    await rig.program.describe()
    if damage:
        with contextlib.closing(sqlite3.connect(rig.logbook.path)) as database, database:
            database.execute(damage)
    else:  # The schema's text is no longer UTF-8.
        data = bytearray(rig.logbook.path.read_bytes())
        data[data.index(b"TABLE measured") + 1] ^= 0x80
        rig.logbook.path.write_bytes(data)
    await rig.boot()
    await rig.run(30, 45.0)
    assert rig.battery_kw < 0
    problems = summarise_farm(rig.config, rig.time_s, None).problems
    assert "logbook" in await troubles(rig) or problems[0].startswith("logbook")


@pytest.mark.parametrize("is_meter_lost", [False, True])
async def test_a_power_cut_loses_no_reading_of_a_quarter_hour_that_has_ended(
    tmp_path, monkeypatch, is_meter_lost
):
    monkeypatch.setattr("lowmere.farm.control_loop.SEND_WAIT_S", 60)  # Time passes at once here.
    rig = await booted(tmp_path)
    await rig.run(717)
    await rig.run(180, load_kw=USUAL_KW + 50)
    if is_meter_lost:
        rig.spoil = lambda sample: sample._replace(grid_kw=math.nan)
    await rig.run(6)
    assert rig.logbook.readings(NOW, NOW + 1) == {NOW: approx((USUAL_KW + 10, 0), abs=0.5)}


@pytest.mark.parametrize("solar", [{}, {"solar": "none"}, {"solar": {"unit": 3}}])
async def test_the_status_asks_about_solar_until_the_config_answers(tmp_path, solar):
    rig = Rig(tmp_path)
    rig.config = replace(rig.config, driver={"kind": "sunspec", "host": "inverter", **solar})
    await rig.boot()
    assert ("config" in (await rig.program.describe()).troubles) == (not solar)


async def test_a_clock_that_is_behind_the_disk_at_a_boot_idles_the_battery_and_files_nothing(tmp_path):
    rig = await booted(tmp_path)
    rig.publish(prices=0.4 - CHEAP_FIRST)
    rig.time_s, rig.stored_kwh = rig.time_s - 8 * 86_400, 200
    await restart(rig)
    await rig.run(60, load_kw=60)
    assert rig.battery_kw == 0 and "clock" in await troubles(rig) and not rig.logbook.last_entries(NOW, 1)


async def test_a_clock_that_is_set_right_just_after_a_start_adds_to_the_quarter_hour(tmp_path):
    rig = await booted(tmp_path)
    await rig.run(300, load_kw=200)
    rig.time_s, rig.load_kw = rig.time_s - 3600, 20
    await restart(rig)
    await rig.run(3)
    rig.time_s += 3600
    for _ in range(4):
        await rig.run(153)
        await rig.program.describe()
    assert rig.logbook.accounts([NOW, NOW + 1], shadow=False)[0].demand_kwh == approx(20, abs=0.3)


async def test_going_back_to_shadow_mode_keeps_the_live_record_of_the_quarter_hour(tmp_path):
    rig = await booted(tmp_path)
    rig.publish()
    await rig.run(300)
    rig.config, rig.battery_kw = replace(rig.config, shadow=True), 0.0
    await restart(rig)
    (before,) = rig.logbook.accounts([NOW, NOW + 1], shadow=False)
    await rig.run(300)
    await rig.program.describe()
    (after,) = rig.logbook.accounts([NOW, NOW + 1], shadow=False)
    assert (after.saving, after.charged_kwh) == approx((before.saving, before.charged_kwh)) and after.saving


async def test_the_statement_does_not_count_a_batterys_own_charging_as_the_farms_use(tmp_path):
    rig = await booted(tmp_path, shadow=True)
    rig.battery_kw = 45
    await rig.run(903)
    await rig.program.describe()
    assert rig.logbook.accounts([NOW, NOW + 1], shadow=True)[0].demand_kwh == approx(USUAL_KW / 4, abs=0.1)


async def test_assumed_sun_is_in_no_statement_and_does_not_outlive_the_week_that_it_came_from(tmp_path):
    rig = await booted(tmp_path)
    noons = {NOW + days * 96 - 30: (USUAL_KW + 1, 10.0) for days in (0, 1)}
    rig.logbook.add_history(noons | {NOW - 7 * 96: (USUAL_KW + 1, 15.0)}, True)
    rig.read = GuardedDriver(SilentSolar(rig), False, rig).read
    for interval, assumed_kw in (NOW, 15), (NOW + 96, 0):
        rig.time_s = interval * 900.0
        await rig.boot()
        await rig.run(903)
        await rig.program.describe()
        assert rig.logbook.accounts([interval, interval + 1], shadow=False)[0].solar_kwh == 0
        assert rig.logbook.readings(interval, interval + 1)[interval][1] == approx(assumed_kw, abs=0.1)


@pytest.mark.parametrize("kind", ["Hello", "HealthReport"])
async def test_a_greeting_and_a_health_report_are_on_the_disk_before_they_leave(tmp_path, kind):
    rig = await booted(tmp_path)
    message = rig.program.round_client.hello() if kind == "Hello" else HealthReport("1.0", ())
    assert await BufferedWriter(rig.logbook, rig).note_sent("host:1", message)
    assert [each.kind for each in rig.logbook.messages(None)] == [kind]


async def test_a_power_cut_loses_nothing_of_the_running_quarter_hour(tmp_path):
    rig = await booted(tmp_path)
    await rig.run(150)
    await rig.boot()
    assert rig.logbook.accounts([NOW, NOW + 1], shadow=False)[0].measured_h > 140 / 3600


@pytest.mark.parametrize("seed", range(4))
async def test_power_cuts_between_any_writes_leave_each_sample_and_guess_in_the_logbook_once(tmp_path, seed):
    rig, draw, measured_s = await booted(tmp_path), random.Random(seed), 0
    rig.stored_kwh = 200
    rig.publish(prices=np.append(np.nan, 0.4 - CHEAP_FIRST[1:]))
    rig.program.round_client.hear(FallBack(1))
    for _ in range(12):
        await rig.run(3 * draw.randrange(1, 20), load_kw=60)
        measured_s = interval_means(rig.program.loop.battery.control_state)[-1].covered_s
        for _ in range(2):
            await (rig.boot() if draw.random() < 0.5 else rig.program.describe())
    await rig.boot()
    rig.publish(2, prices=np.full(96, 0.9))
    await rig.run(3)
    (account,) = rig.logbook.accounts([NOW, NOW + 1], shadow=False)
    assert 100 < 3600 * account.measured_h == approx(measured_s)
    assert 1 < account.saving == approx((0.9 - 0.03) * account.discharged_kwh)


async def test_a_ping_is_listed_once_after_a_power_cut_and_after_each_start(tmp_path):
    rig = await booted(tmp_path)
    assert await BufferedWriter(rig.logbook, rig).note_sent("host:1", Ping(0.0))
    for _ in range(3):
        assert [each.kind for each in summarise_farm(rig.config, rig.time_s, None).sent] == ["Ping"]
        await rig.boot()
    assert len(rig.logbook.messages(None)) == 1


async def test_readings_that_a_damaged_logbook_refused_outlast_a_power_cut(tmp_path):
    rig = await booted(tmp_path)
    rig.logbook.path.write_bytes(b"damage" * 1000)
    await rig.run(903)
    rig.logbook.path.unlink()
    await rig.boot()
    assert rig.logbook.readings(NOW, NOW + 1)[NOW][0] == approx(USUAL_KW, abs=0.1)


async def test_a_saving_at_a_guessed_price_is_put_right_when_the_true_one_comes(tmp_path):
    rig = await booted(tmp_path)
    rig.stored_kwh = 200
    rig.publish(prices=np.append(np.nan, 0.4 - CHEAP_FIRST[1:]))
    rig.program.round_client.hear(FallBack(1))
    await rig.run(903, load_kw=60)
    await restart(rig)
    rig.publish(2, prices=np.full(96, 0.9))
    for _ in range(2):
        await rig.run(3)
        await rig.program.describe()
        (account,) = rig.logbook.accounts([NOW, NOW + 1], shadow=False)
        assert 1 < account.saving == approx((0.9 - 0.03) * account.discharged_kwh)


@pytest.mark.parametrize("has_moved", [False, True], ids=["corrected", "on another tariff"])
async def test_a_saving_follows_a_correction_of_its_own_tariffs_price(tmp_path, has_moved):
    rig = await booted(tmp_path)
    rig.stored_kwh = 200
    rig.publish(prices=0.4 - CHEAP_FIRST)
    await rig.run(903, load_kw=60)
    await restart(rig)
    if has_moved:
        rig.program.round_client.hear(SiteConfig(replace(SITE, tariff_id="other"), 0, 1))
    for round, price in (2, 0.9), (3, 0.5):
        rig.publish(round, prices=np.full(96, price))
        await rig.run(3)
        await rig.program.describe()
        (account,) = rig.logbook.accounts([NOW, NOW + 1], shadow=False)
        assert 1 < account.saving == approx(((0.3 if has_moved else price) - 0.03) * account.discharged_kwh)


@pytest.mark.parametrize(("first_rate", "price"), [(0.2, 0.2), (None, 0.3)])
async def test_an_unloaded_price_gives_way_to_the_rate_that_it_overrode_and_no_later_one(
    tmp_path, first_rate, price
):
    def publish(round, rate, **unloaded):
        def with_that_rate(opened):
            rates = rate and RepeatingTariff("UTC", rate, 0)
            return hear(replace(opened, outlook=replace(opened.outlook, repeating=rates, **unloaded)))

        client = rig.program.round_client
        hear, client.hear = client.hear, with_that_rate
        rig.open(round, prices=np.full(96, 0.3) if round > 1 else 0.4 - CHEAP_FIRST)
        client.hear = hear
        rig.hear_outcome(round)

    rig = await booted(tmp_path)
    rig.stored_kwh = 200
    publish(1, first_rate)
    await rig.run(903, load_kw=60)
    await restart(rig)
    for round, unloaded in (2, {}), (3, {"import_price": b"", "export_price": b""}):
        publish(round, 0.9, **unloaded)
        await rig.run(3)
        await rig.program.describe()
    (account,) = rig.logbook.accounts([NOW, NOW + 1], shadow=False)
    assert 1 < account.saving == approx((price - 0.03) * account.discharged_kwh)


async def test_a_greeting_does_not_wait_for_a_disk_that_hangs(tmp_path, monkeypatch):
    rig, is_back = await booted(tmp_path), threading.Event()
    for name in "write", "set_aside":
        monkeypatch.setattr(rig.logbook, name, lambda *_: is_back.wait(60))
    writer = BufferedWriter(rig.logbook, rig)
    try:
        assert await asyncio.wait_for(writer.note_sent("host:1", rig.program.round_client.hello()), 20)
    finally:
        is_back.set()
        await writer.write()
