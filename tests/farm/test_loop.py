import asyncio
import contextlib
import math
import sqlite3

import numpy as np
import pytest
from msgspec.structs import replace
from pytest import approx

from lowmere.cli.farm_text import _now, account_text
from lowmere.client.connection import Connection
from lowmere.core.limits.envelope import PLANNED_SHARES
from lowmere.core.protocol.codec import encode
from lowmere.core.protocol.live_sum.messages import EntryAnswer, PadStock, Share, TickReport
from lowmere.core.protocol.messages import Ack, FallBack, Ping, SiteConfig, SiteConfigAck
from lowmere.core.secagg.live.shares import SharedPads
from lowmere.farm import control_loop
from lowmere.farm import database as logbook
from lowmere.farm.buffered_writer import BufferedWriter
from lowmere.farm.summary import summarise_farm
from tests.farm.rig import CEILING_KW, CHEAP_FIRST, NOW, SITE, USUAL_KW, Rig, flat


@pytest.fixture
async def rig(tmp_path):
    made = Rig(tmp_path)
    await made.boot()
    made.publish()
    return made


def fail(_):
    raise ZeroDivisionError("a driver's own bug")


async def troubles(rig: Rig) -> dict[str, str]:
    return {part: text for part, text in (await rig.program.describe()).troubles.items() if part != "link"}


async def test_when_milking_starts_the_battery_backs_off_and_the_mean_stays_under_the_ceiling(rig):
    await rig.run(600)
    assert rig.draws_kw[-1] == approx(CEILING_KW, abs=0.01)
    await rig.run(6, load_kw=90)
    assert rig.battery_kw < 0
    await rig.run(294)
    assert CEILING_KW - 1 < np.mean(rig.draws_kw) <= CEILING_KW + 0.01
    assert {hold_s for _, hold_s in rig.commands} == {control_loop.COMMAND_TIMEOUT_S}


def relist(rig: Rig, **limits: float) -> None:
    rig.program.round_client.hear(SiteConfig(replace(SITE, **limits), 0, 1))


async def test_a_quiet_quarter_hour_earns_no_room_over_the_connection(rig):
    relist(rig, import_kw=45)
    await rig.run(600)
    assert rig.draws_kw[-1] == approx(45)
    await rig.run(60, load_kw=40)
    assert [kw > 45 + 1e-6 for kw in rig.draws_kw].count(True) == 1
    assert "connection 45 kW" in "".join(_now(await rig.program.describe()))


async def test_in_fallback_it_leaves_the_share_rather_than_spend_the_backup(rig):
    relist(rig, backup_kwh=18)
    rig.program.round_client.hear(FallBack(1))
    await rig.run(1800, load_kw=70)
    assert 18 <= rig.stored_kwh < 18.1


async def test_in_a_steady_interval_it_moves_the_energy_that_the_simulation_does(rig):
    rig.stored_kwh, dear_next = 190.0, np.where(np.arange(96) < 1, 0.1, 0.3)
    rig.publish(2, 4, dear_next)
    await rig.run(900)
    assert np.mean(rig.draws_kw) - USUAL_KW == approx(10 * 4 / 0.95, rel=0.01)


async def test_when_the_load_falls_it_stops_discharging_into_the_grid(rig):
    rig.stored_kwh = 200
    rig.publish(2, prices=CHEAP_FIRST.max() + CHEAP_FIRST.min() - CHEAP_FIRST)
    await rig.run(60)
    assert rig.battery_kw == approx(-USUAL_KW)
    await rig.run(6, load_kw=12)
    assert rig.battery_kw == approx(-12)


@pytest.mark.parametrize(
    ("event", "most_kw"),
    [
        (lambda rig: rig.publish(2, allowance=0.05), USUAL_KW + 10),
        (lambda rig: rig.program.round_client.hear(FallBack(1)), SITE.share_kw),
        (lambda rig: rig.open(2, cap_kw=500), SITE.share_kw / 2),
    ],
    ids=["outcome", "fallback", "lower cap"],
)
async def test_news_takes_effect_at_once_and_stopping_closes_the_driver(rig, event, most_kw, monkeypatch):
    monkeypatch.setattr(control_loop, "SAMPLE_S", 1e12)
    running = asyncio.create_task(rig.program.run())
    async with asyncio.timeout(60):
        while not rig.commands:
            await asyncio.sleep(0.01)
        assert rig.battery_kw == approx(CEILING_KW - USUAL_KW, abs=0.01)
        event(rig)
        while len(rig.commands) == 1:
            await asyncio.sleep(0.01)
    assert USUAL_KW + rig.battery_kw == approx(most_kw, abs=0.01)
    running.cancel()
    await asyncio.wait([running])
    assert rig.is_closed and running.cancelled()


async def test_a_farm_that_hears_nothing_discharges_to_its_share_from_the_moment_of_fallback(rig):
    rig.time_s, rig.load_kw, rig.stored_kwh = rig.time_s + 2 * 3600 - 6, 45, 200
    rig.publish(prices=np.where(np.arange(96) < 30, 0.1, 0.3))
    await rig.run(6)
    assert rig.battery_kw == 0
    await rig.run(3)
    assert rig.battery_kw == approx(SITE.share_kw - 45)
    assert "no outcome since that of round 1" in (await rig.program.describe()).fallback


@pytest.mark.parametrize(
    ("spoil", "parts"),
    [
        (lambda sample: sample._replace(grid_kw=math.nan), {"meter"}),
        (lambda sample: sample._replace(solar_kw=math.inf), {"meter"}),
        (lambda sample: sample._replace(stored_kwh=math.nan), {"battery"}),
        (lambda sample: sample._replace(battery_kw=math.nan), {"battery"}),
        (fail, {"meter", "battery"}),
    ],
)
async def test_a_silent_device_means_no_charging_until_it_is_back(rig, spoil, parts):
    await rig.run(30)
    whole, rig.spoil = rig.spoil, spoil
    await rig.run(3)
    assert rig.battery_kw == 0 and set(await troubles(rig)) == parts
    rig.spoil = whole
    await rig.run(3)
    assert rig.battery_kw > 0 and not await troubles(rig)


async def test_a_battery_that_takes_no_command_is_reported(rig):
    rig.command = lambda battery_kw, hold_s: fail(None)
    await rig.run(6)
    assert "a driver's own bug" in (await troubles(rig))["battery"]


async def test_a_meter_that_repeats_one_figure_while_the_battery_charges_is_not_believed(rig):
    rig.spoil = lambda sample: sample._replace(grid_kw=USUAL_KW)
    await rig.run(120)
    assert rig.draws_kw[-25:] == [USUAL_KW] * 25
    assert "stuck" in (await troubles(rig))["meter"]


async def test_a_wrong_clock_means_no_charging_and_no_readings(rig):
    rig.open(2, skew_s=600)
    await rig.run(903)
    assert set(rig.draws_kw) == {USUAL_KW} and set(await troubles(rig)) == {"clock"}
    assert not rig.logbook.last_entries(NOW + 1, 1)


async def test_a_restart_in_mid_interval_keeps_its_readings_and_what_it_has_charged(rig):
    await rig.run(450)
    await rig.program.describe()
    await rig.boot()
    rig.publish()
    await rig.run(150, load_kw=20)
    await rig.run(300, load_kw=95)
    assert np.mean(rig.draws_kw) == approx(CEILING_KW, abs=0.3)
    await rig.run(3)
    await rig.program.describe()
    assert rig.logbook.readings(NOW, NOW + 2) == {NOW: approx((45, 0), abs=0.3)}


async def test_a_clock_set_back_overwrites_no_reading(rig):
    await rig.run(903)
    await rig.program.describe()
    rig.time_s, rig.load_kw = NOW * 900.0, 5
    await rig.boot()
    await rig.run(903)
    await rig.program.describe()
    assert rig.logbook.readings(NOW, NOW + 1) == {NOW: approx((USUAL_KW, 0))}


@contextlib.contextmanager
def locked(rig: Rig, monkeypatch):
    monkeypatch.setattr(logbook, "LOCK_WAIT_S", 0.01)
    with contextlib.closing(sqlite3.connect(rig.logbook.path)) as database:
        database.execute("BEGIN EXCLUSIVE")
        yield


@contextlib.contextmanager
def damaged(rig: Rig, monkeypatch):
    whole = rig.logbook.path.read_bytes()
    rig.logbook.path.write_bytes(b"junk" * 2000)
    yield
    assert rig.logbook.path.read_bytes() == b"junk" * 2000
    rig.logbook.path.write_bytes(whole)


@contextlib.contextmanager
def full(rig: Rig, monkeypatch):
    """The file can't grow, and a reading needs it to."""

    def connect(*arguments, real=sqlite3.connect, **options):
        database = real(*arguments, **options)
        database.executescript("""PRAGMA max_page_count = 1;
            CREATE TEMP TRIGGER grow AFTER INSERT ON measured
            BEGIN INSERT INTO sent (contents) VALUES (zeroblob(99999)); END""")
        return database

    with monkeypatch.context() as patch:
        patch.setattr(sqlite3, "connect", connect)
        yield


@pytest.mark.parametrize("fault", [locked, damaged, full])
async def test_it_runs_on_without_its_logbook_and_catches_up_later(rig, fault, monkeypatch):
    with fault(rig, monkeypatch):
        await rig.run(903)
        await rig.program.loop.recall()
        await rig.run(3)
        assert set(await troubles(rig)) == {"logbook"} and rig.battery_kw > 0
    await rig.program.loop.recall()
    assert not await troubles(rig)
    assert rig.logbook.readings(NOW, NOW + 1) == {NOW: approx((USUAL_KW, 0))}


@pytest.mark.parametrize("fault", [locked, damaged])
@pytest.mark.parametrize("is_killed", [False, True])
async def test_a_message_that_left_meanwhile_is_listed_once(rig, fault, is_killed, monkeypatch):
    writer = BufferedWriter(rig.logbook, rig)
    await writer.note_sent("host:1", Ack(1, 1))
    await writer.write()
    with fault(rig, monkeypatch):
        rig.time_s += 1
        await writer.note_sent("host:1", Ack(2, 2))
        await writer.write()  # On a slow disk, a write would outlast the fault, and the kill too.
    writer = BufferedWriter(rig.logbook, rig) if is_killed else writer
    rig.time_s += 1
    await writer.note_sent("host:1", Ack(3, 3))
    assert [each.contents["round"] for each in rig.logbook.messages(None)] == [1, 2, 3]
    assert [(each.kind, each.messages) for each in rig.logbook.totals()] == [("Ack", 3)]


async def test_the_live_sums_ticks_share_one_record_for_each_write_and_are_all_counted(rig):
    writer, share = BufferedWriter(rig.logbook, rig), Share(1, 7, 9, bytes(28), bytes(8))
    reports = [TickReport(n, 1, (share,), int(n == 30), is_doubted=n > 33) for n in range(36)]
    for report in reports:
        rig.time_s += 10
        assert await writer.note_sent("host:1", report) and await writer.note_sent(
            "host:1", EntryAnswer(1, 1, (5,))
        )
        if report.tick % 18 == 17:
            await writer.write()
    await writer.note_sent("host:1", PadStock(1, SharedPads(bytes(12_000), bytes(396), bytes(96))))
    listed = rig.logbook.messages(None)
    assert [each.kind for each in listed] == ["TickReport", "EntryAnswer"] * 2 + ["PadStock"]
    marks = {"highest_beyond": 1, "doubted": 2}
    assert listed[2].contents == {"messages": 18, "last_tick": 35, "masked_values": 18} | marks
    assert listed[4].contents["masked"] == "[12000 unreadable bytes]"
    totals = {each.kind: (each.messages, each.size_bytes) for each in rig.logbook.totals()}
    assert totals["TickReport"] == (36, sum(len(encode(each)) for each in reports))
    assert [each.kind for each in rig.logbook.messages(5)] == ["PadStock"]
    assert "36 TickReport" in account_text(summarise_farm(rig.config, rig.time_s, None))


async def test_the_longest_name_of_a_message_is_set_apart_from_its_meaning(rig):
    await BufferedWriter(rig.logbook, rig).note_sent("host:1", SiteConfigAck(1))
    summary = summarise_farm(rig.config, rig.time_s, None)
    assert "SiteConfigAck that it has saved" in account_text(summary)


async def test_only_a_ping_leaves_a_farm_whose_disk_takes_no_write(rig, monkeypatch):
    left = []

    async def send(message):
        left.append(message)

    (rig.logbook.path.parent / "sent-aside").touch()  # So nothing can be written in it.
    dial = BufferedWriter(rig.logbook, rig).recording(
        lambda _: contextlib.nullcontext(Connection(send, None))
    )
    with damaged(rig, monkeypatch):
        async with dial("host:1") as wire:
            await wire.send(Ack(1, 1))
            await wire.send(Ping())
    assert left == [Ping()]


async def test_an_import_is_picked_up_while_it_runs(tmp_path):
    rig = Rig(tmp_path)
    rig.logbook.path.unlink()
    await rig.boot()
    assert set(await troubles(rig)) == {"history"}
    rig.logbook.add_history({NOW - back: (20 + back % 3, 0) for back in range(1, 97)}, False)
    await rig.program.loop.recall()
    assert not await troubles(rig)


async def test_shadow_mode_commands_nothing_and_saves_what_a_live_farm_does(tmp_path):
    savings, stored_kwh = [], []
    for shadow in (False, True):
        rig = Rig(tmp_path / str(shadow), shadow)
        rig.stored_kwh = SITE.battery.kwh / 2
        await rig.boot()
        rig.publish(prices=np.where(np.arange(96) < 1, 0.1, 0.3))
        await rig.run(1803)
        stored_kwh.append((await rig.program.describe()).stored_kwh)
        savings.append(summarise_farm(rig.config, rig.time_s, 1).saving.day)
        assert bool(rig.commands) != shadow
    by_hand = -40 / 4 * 0.1 + 20 / 4 * (0.3 - 0.03)
    assert savings == approx([by_hand, by_hand], abs=0.02)
    assert stored_kwh[0] == approx(stored_kwh[1], abs=0.1)
    assert rig.logbook.saving(0, shadow=False) == 0
    await rig.boot()
    assert rig.program.loop.battery.stored_kwh == approx(stored_kwh[1], abs=0.1)


async def test_the_plan_charges_while_it_is_cheap_and_within_the_room_that_it_expects(rig):
    trust = rig.program.round_client.machine.trust
    limit = replace(trust.outcome.limit, headroom=flat(0.2 / PLANNED_SHARES))
    trust.outcome = replace(trust.outcome, limit=limit)
    await rig.run(3)
    plan = (await rig.program.describe()).plan
    assert [step.battery_kw for step in plan[:8]] == approx([CEILING_KW - USUAL_KW] * 8, abs=0.1)
    assert plan[8].battery_kw == approx(-USUAL_KW, abs=0.1) and plan[8].start_s == (NOW + 8) * 900


async def test_the_status_gives_the_share_that_a_temporary_cap_leaves_it_in_fallback(rig):
    status = await rig.program.describe()
    assert (status.share_kw, status.within_kw) == (SITE.share_kw, None)
    rig.open(2, cap_kw=600)
    status = await rig.program.describe()
    assert "no round has been checked" in status.fallback and status.within_kw == approx(0.6 * SITE.share_kw)
    rig.program.round_client.hear(FallBack(2))
    status = await rig.program.describe()
    assert (status.share_kw, status.within_kw) == (SITE.share_kw, approx(0.6 * SITE.share_kw))
    assert "every farm is held to its share" in status.fallback
