"""`lowmere farm check`, on installations with every wrong sign, wrong units and no timeout."""

import itertools
import math
import os
import random
import shutil
import time
from collections import deque
from contextlib import nullcontext
from unittest.mock import AsyncMock, Mock

import pytest
from msgspec.structs import replace
from typer.testing import CliRunner

from lowmere.cli.farm import farm
from lowmere.core.grid.site import Battery, Site
from lowmere.devices.batteries import DeviceSample
from lowmere.errors import UserError
from lowmere.farm.commissioning import check_installation
from lowmere.farm.commissioning_readings import Failed, Undecided
from lowmere.farm.config import read_farm_config
from lowmere.farm.going_live import edit_config, read_pass
from lowmere.farm.state_file import StateFile
from lowmere.farm.status import claim
from lowmere.runtime.config import BadConfig
from tests.farm.rig import farm_toml

SITE = Site("dairy", 50.0, Battery(200.0, 50.0, 0.95, 0.03), import_kw=69.0, backup_kwh=40.0)


class Installation:
    """A driver and a clock. `grid`, `battery` and `setpoint` multiply the true figures."""

    def __init__(self, **changes):
        self.grid = self.battery = self.setpoint = 1.0
        self.load_kw, self.solar_kw, self.stored_kwh = lambda _: 20.0, 0.0, 100.0
        self.delay_s = self.meter_lag_s = self.own_kw = 0.0
        self.timeout_s, self.reading_restarts_timer, self.is_behind_meter = None, False, True
        self.shows = float  # what the meter makes of its figure
        self.reserve_kwh, self.holds_reserve = 0.0, True
        vars(self).update(changes)
        self.time_s, self.commands, self.is_closed = 0.0, deque(), False

    def now_s(self):
        return self.time_s

    uptime_s = now_s

    async def sleep_until(self, unix_s):
        self.time_s = unix_s

    def true_kw(self, ago_s=0.0):
        now_s = self.time_s - ago_s - self.delay_s
        since_s, kw, hold_s = next((each for each in self.commands if each[0] <= now_s), (0, 0, 0))
        return min(max(kw, -50), 50) if now_s < since_s + (self.timeout_s or hold_s) else self.own_kw

    async def read(self):
        if self.reading_restarts_timer and self.commands and self.true_kw():
            self.commands.appendleft((self.time_s, *self.commands[0][1:]))
        grid_kw = (
            self.load_kw(self.time_s) - self.solar_kw + self.true_kw(self.meter_lag_s) * self.is_behind_meter
        )
        return DeviceSample(
            self.shows(self.grid * grid_kw), self.solar_kw, self.battery * self.true_kw(), self.stored_kwh
        )

    async def command(self, battery_kw, hold_s):
        least_kw = 0.0 if self.holds_reserve and self.stored_kwh <= self.reserve_kwh else -math.inf
        self.commands.appendleft((self.time_s, max(self.setpoint * battery_kw, least_kw), hold_s))

    async def set_reserve(self, backup_kwh):
        self.reserve_kwh = backup_kwh
        return backup_kwh

    async def close(self):
        self.is_closed = True


async def checked(installation, site=SITE, **options):
    said = []
    try:
        await check_installation(installation, site, installation, said.append, **options)
    finally:
        assert installation.is_closed
    return "\n".join(said)


@pytest.mark.parametrize(
    ("changes", "text"),
    [
        ({}, "discharge  told -12.5 kW: the battery reads -12.5 kW, and the meter moved by -12.5 kW"),
        ({"delay_s": 35}, "it answers a command within 35 s"),
        ({"meter_lag_s": 10}, "charge     told 12.5 kW"),
        ({"reading_restarts_timer": True}, "it had stopped by itself\n"),
        ({"timeout_s": 5}, "it had stopped by itself\n"),
        ({"timeout_s": 5, "has_outside_watchdog": True}, "it had stopped by itself\n"),
        ({"own_kw": -20}, "it had stopped by itself\n"),
        ({"own_kw": 25, "solar_kw": 45}, "discharge  told -2.5 kW"),
        ({"stored_kwh": 45, "load_kw": lambda _: 19.0}, "discharge  told -12.5 kW"),
        ({"load_kw": lambda _: 3.0}, "discharge  told -3.0 kW"),
        ({"load_kw": lambda _: 45.0}, "charge     told 5.0 kW"),
        ({"load_kw": lambda t: 20 + 15 * (t > 8)}, "charge     told 12.5 kW"),
    ],
)
async def test_a_sound_installation_passes(changes, text):
    assert text in await checked(Installation(**changes))


@pytest.mark.parametrize(
    ("changes", "advice"),
    [
        ({"grid": -1}, "reverse the grid's sign"),
        ({"battery": -1}, "reverse the battery's sign"),
        ({"setpoint": -1}, "reverse the setpoint's sign"),
        ({"battery": -1, "setpoint": -1}, "both the battery and the setpoint"),
        ({"grid": -1, "solar_kw": 30}, "the grid's"),
        ({"grid": 1000}, "grid reads 20,000 kW"),
        ({"grid": 0.001}, "Check their units"),
        ({"battery": 1000}, "check the units"),
        ({"battery": 0.001}, "the units of the setpoint and of the battery's figure"),
        ({"setpoint": 1000}, "check the units"),
        ({"setpoint": 0}, "remote control"),
        ({"setpoint": 1.5}, "check the setpoint's unit"),
        ({"is_behind_meter": False}, "behind this meter"),
        ({"delay_s": 90}, "after 60 s"),
        ({"timeout_s": -1, "own_kw": 10}, "told to be idle"),
        ({"timeout_s": math.inf}, "would go on if the controller died"),
        ({"timeout_s": math.inf, "solar_kw": 45}, "would go on if the controller died"),
        ({"shows": abs}, "show export as negative"),
        ({"shows": lambda kw: max(kw, 0.0)}, "show export as negative"),
        ({"solar_kw": -10}, "reverse the solar's sign"),
        ({"solar_kw": 10_000, "load_kw": lambda _: 10_010}, "solar reads 10,000 kW"),
        ({"has_outside_watchdog": True}, "would go on if Home Assistant died"),
        ({"timeout_s": 7}, "a watchdog of 5 s or less"),
        ({"timeout_s": 10}, "a watchdog of 5 s or less"),
        ({"timeout_s": 60}, "a watchdog of 5 s or less"),
        ({"timeout_s": 75}, "would go on if the controller died"),
        ({"own_kw": 30}, "would go on if the controller died"),
    ],
)
async def test_a_fault_is_found_and_named(changes, advice):
    with pytest.raises(Failed, match=advice):
        await checked(Installation(**changes))


@pytest.mark.parametrize("stored_kwh", [0.1, 1.0, 10.0, 50.0, 180.0])
async def test_a_charge_in_the_wrong_unit_fails_against_the_display(stored_kwh):
    with pytest.raises(Failed, match="check the charge's unit"):
        await checked(Installation(stored_kwh=stored_kwh), display_percent=50)


@pytest.mark.parametrize(
    ("changes", "percent", "why"),
    [
        ({"stored_kwh": 10}, 5, "alike in any unit"),
        ({"stored_kwh": 2}, 2, "too little above its backup"),
        ({"solar_kw": 0.01}, 50, "--solar-kw"),
        ({"grid": -1, "battery": -1, "setpoint": -1, "solar_kw": 30}, 50, "every sign reversed"),
    ],
)
async def test_readings_that_could_hide_a_fault_do_not_pass_unwatched(changes, percent, why):
    with pytest.raises(Undecided, match=why):
        await checked(Installation(**changes), replace(SITE, backup_kwh=0.0), display_percent=percent)


@pytest.mark.parametrize("signs", list(itertools.product((1, -1), repeat=3))[1:])
async def test_no_wrong_signs_pass_while_the_load_switches(signs):
    for seed in range(20):
        steps = [random.Random(f"{seed} {step}").choice((10, 14, 22)) for step in range(100)]
        changes = dict(zip(("grid", "battery", "setpoint"), signs, strict=True))
        with pytest.raises(Failed):
            await checked(Installation(load_kw=lambda t, steps=steps: steps[int(t // 15)], **changes))


@pytest.mark.parametrize(
    ("changes", "options", "why"),
    [
        ({"stored_kwh": 195}, {}, "too full"),
        ({"stored_kwh": math.nan}, {}, "missing"),
        ({"load_kw": lambda _: 49.0}, {}, "too little of its share"),
        ({"load_kw": lambda _: 60.0}, {"power_kw": 10}, "too little of its connection"),
    ],
)
async def test_it_never_charges_a_full_battery_or_beyond_the_share_or_connection(changes, options, why):
    with pytest.raises(Undecided, match=why):
        await checked(installation := Installation(**changes), **options)
    assert not any(kw for _, kw, _ in installation.commands)


@pytest.mark.parametrize(("after_s", "charging"), [(-2, 0), (2, 2)])
async def test_it_backs_off_when_the_load_takes_the_farm_over_its_connection(after_s, charging):
    await checked(steady := Installation())
    jump_s = min(time_s for time_s, kw, _ in steady.commands if kw > 0) + after_s
    with pytest.raises(Undecided, match="over its connection"):
        await checked(installation := Installation(load_kw=lambda t: 20 if t < jump_s else 65))
    assert sum(kw > 0 for _, kw, _ in installation.commands) == charging


@pytest.mark.parametrize(("delay_s", "lag_s"), [(30, 0), (16, 0), (9, 9)])
async def test_a_step_that_shows_late_fails_unless_the_meters_readings_have_times(delay_s, lag_s):
    """A gateway that delays all its readings looks just like a battery that obeys late."""
    with pytest.raises(Failed, match="time_path"):
        await checked(late := Installation(delay_s=delay_s, meter_lag_s=lag_s, has_undated_meter=True))
    assert not any(kw > 0 for _, kw, _ in late.commands)
    await checked(Installation(delay_s=delay_s, meter_lag_s=lag_s))


@pytest.mark.parametrize(("delay_s", "lag_s"), [(0, 0), (2, 10), (14, 0)])
async def test_a_meter_with_no_times_passes_if_it_shows_a_step_in_time(delay_s, lag_s):
    said = await checked(Installation(delay_s=delay_s, meter_lag_s=lag_s, has_undated_meter=True))
    assert "the meter showed that within" in said


async def test_nothing_is_commanded_when_only_reading_or_with_no_battery():
    await checked(reading := Installation(), read_only=True)
    await checked(bare := Installation(stored_kwh=math.nan), replace(SITE, battery=Battery(0, 0, 1, 0)))
    assert not reading.commands and not bare.commands


async def test_a_faint_meter_with_no_battery_to_test_it_passes_only_against_its_display():
    bare = replace(SITE, battery=Battery(0, 0, 1, 0))
    with pytest.raises(Undecided, match="--grid-kw"):
        await checked(Installation(grid=0.001), bare)
    with pytest.raises(Failed, match="its display 20"):
        await checked(Installation(grid=0.001), bare, display_grid_kw=20)
    await checked(Installation(load_kw=lambda _: 0.2), bare, display_grid_kw=0.2)


async def test_a_meter_that_was_not_seen_to_export_passes_only_if_the_load_never_falls_so_low():
    with pytest.raises(Undecided, match="with a load under"):
        await checked(Installation(load_kw=lambda _: 55.0), power_kw=10)
    assert "impossible" in await checked(Installation(load_kw=lambda _: 55.0), power_kw=10, least_load_kw=52)


@pytest.mark.parametrize("delay_s", [0, 2, 9, 30])
async def test_a_sound_installation_passes_with_any_lag_of_its_meter_and_any_load(delay_s):
    for lag_s, load_kw in itertools.product(range(11), (1, 8, 20, 40)):
        await checked(Installation(delay_s=delay_s, meter_lag_s=lag_s, load_kw=lambda _, kw=load_kw: kw))


@pytest.mark.parametrize("seed", range(40))
async def test_at_no_moment_has_it_added_to_a_quarter_hours_draw(seed):
    draw = random.Random(seed)
    load_kw, power_kw = draw.choice([1, 8, 20, 40]), draw.choice([None, None, 20])
    installation = Installation(
        delay_s=draw.choice([0, 2, 9, 30]), meter_lag_s=draw.randrange(11), load_kw=lambda _: load_kw
    )
    installation.time_s = began_s = draw.randrange(500, 900)
    await checked(installation, power_kw=power_kw)
    added_kws = 0.0
    for second in range(began_s, int(installation.time_s) + 60):
        added_kws = added_kws * bool(second % 900) + installation.true_kw(installation.time_s - second - 0.5)
        assert added_kws <= 0
    assert max(kw for _, kw, _ in installation.commands) > 0


async def test_a_battery_that_is_all_backup_is_charged_only_if_rounds_keep_room_for_it():
    with pytest.raises(Undecided, match="shadow = true"):
        await checked(installation := Installation(), site := replace(SITE, backup_kwh=200.0), has_room=False)
    assert not any(kw for _, kw, _ in installation.commands)
    await checked(installation := Installation(), site)
    assert min(kw for _, kw, _ in installation.commands) == 0


@pytest.mark.parametrize(
    "set_reserve", [None, AsyncMock(return_value=0.0), AsyncMock(side_effect=OSError("not reported"))]
)
async def test_a_backup_is_refused_before_any_discharge_if_the_driver_cannot_read_the_reserve(set_reserve):
    with pytest.raises(Undecided, match="give the driver a `reserve`, or list no backup"):
        await checked(installation := Installation(set_reserve=set_reserve), ask=lambda question: True)
    assert not any(kw for _, kw, _ in installation.commands)
    await checked(Installation(set_reserve=set_reserve), replace(SITE, backup_kwh=0.0))


async def test_a_reserve_that_acts_late_or_is_refilled_at_once_passes():
    class Late(Installation):
        async def set_reserve(self, backup_kwh):
            self.due = self.time_s + 5, backup_kwh
            return backup_kwh

        async def sleep_until(self, unix_s):
            self.time_s = unix_s
            self.reserve_kwh = self.due[1] if unix_s >= self.due[0] else self.reserve_kwh

    class Refilling(Installation):
        def true_kw(self, ago_s=0.0):
            return 30.0 if self.reserve_kwh > self.stored_kwh else super().true_kw(ago_s)

    for installation in Late(due=(0, 0), load_kw=lambda _: 15.0), Refilling(load_kw=lambda _: 15.0):
        assert "reserve    it" in await checked(installation)


async def test_a_reserve_that_is_refilled_when_idle_must_still_refuse_a_discharge():
    class ToppingUp(Installation):
        def true_kw(self, ago_s=0.0):
            return super().true_kw(ago_s) or 30.0 * (self.reserve_kwh > self.stored_kwh)

    with pytest.raises(Failed, match="keeps no reserve"):
        await checked(ToppingUp(holds_reserve=False, load_kw=lambda _: 15.0))


def test_it_keeps_a_backup_that_the_co_op_has_listed_above_the_configs(tmp_path, monkeypatch):
    installation, config = Installation(), farm_toml(tmp_path)
    monkeypatch.setattr("lowmere.runtime.clock.WallClock", lambda: installation)
    monkeypatch.setattr("lowmere.devices.batteries.open_driver", lambda *_: installation)
    config.write_text(config.read_text() + '[driver]\nkind = "sunspec"')
    StateFile(config.parent / "data").save_first_listing(replace(SITE, backup_kwh=80.0))
    assert CliRunner().invoke(farm, ["check", str(config), "--percent", "50"]).exit_code == 0
    assert installation.reserve_kwh == 80 == 200 * read_pass(config).reserve
    assert read_pass(config).is_reserve_read and not read_pass(config).is_for_stand_ins


async def test_a_battery_that_is_nearly_all_backup_can_pass():
    await checked(Installation(stored_kwh=194), replace(SITE, backup_kwh=190.0))


async def test_with_no_battery_a_grid_that_may_be_reversed_in_the_sun_needs_its_display():
    with pytest.raises(Undecided, match="--grid-kw"):
        await checked(Installation(grid=-1, solar_kw=50), replace(SITE, battery=Battery(0, 0, 1, 0)))


async def test_it_charges_no_more_than_it_discharges():
    await checked(installation := Installation())
    assert sum(installation.true_kw(ago_s + 0.5) for ago_s in range(int(installation.time_s))) <= 0


@pytest.mark.parametrize("echo_s", [0, 4])
@pytest.mark.parametrize("holds", [True, False])
async def test_a_reserve_that_the_inverter_confirms_must_hold_under_remote_control(holds, echo_s):
    class Reserving(Installation):
        reserve_kwh = shown_kwh = SITE.backup_kwh
        shown_from_s = 0.0

        async def set_reserve(self, backup_kwh):
            if backup_kwh != self.reserve_kwh:
                self.reserve_kwh, self.shown_from_s = backup_kwh, self.time_s + echo_s
            self.shown_kwh = backup_kwh if self.time_s >= self.shown_from_s else self.shown_kwh
            return self.shown_kwh

        async def command(self, battery_kw, hold_s):
            is_held = holds and self.stored_kwh <= self.reserve_kwh
            await super().command(max(battery_kw, 0.0) if is_held else battery_kw, hold_s)

    with nullcontext() if holds else pytest.raises(Failed, match="check the reserve's unit"):
        await checked(installation := Reserving(holds_reserve=holds))
    assert installation.reserve_kwh == SITE.backup_kwh


def test_the_driver_is_checked_with_a_clock_as_fast_as_a_live_farms_may_be(tmp_path, monkeypatch):
    monkeypatch.setattr("lowmere.devices.batteries.open_driver", opening := Mock(side_effect=BadConfig("")))
    (config := farm_toml(tmp_path)).write_text(config.read_text() + '[driver]\nkind = "mqtt"')
    began_s = time.time()
    CliRunner().invoke(farm, ["check", str(config)])
    assert opening.call_args.args[1].clock.now_s() >= began_s + 120


def test_only_a_pass_goes_live_and_a_failure_keeps_a_farm_from_running_live(tmp_path, monkeypatch):
    def run(*words, answer="", **changes):
        installation = Installation(**changes)
        monkeypatch.setattr("lowmere.runtime.clock.WallClock", lambda: installation)
        monkeypatch.setattr("lowmere.devices.batteries.open_driver", lambda *_: installation)
        return CliRunner().invoke(farm, [words[0], str(config), *words[1:]], answer, catch_exceptions=False)

    def refuses(why):
        with pytest.raises(BadConfig, match=rf"farm\.toml: `shadow` is false, but the .*{why}"):
            run("run")

    monkeypatch.setattr("os.execv", lambda *_: None)
    monkeypatch.setattr("lowmere.farm.status.claim", lambda folder: folder.mkdir(exist_ok=True) or 0)
    config = farm_toml(tmp_path)
    live = config.read_text() + '[driver]\nkind = "sunspec"\nhost = "127.0.0.1"  # a comment\n'
    config.write_text(live)
    refuses("has not passed")

    for words in (), ("--go-live",):
        scripted = run("check", *words, answer="y\n", stored_kwh=50)
        assert scripted.exit_code == 1 and "NOT CHECKED: with no terminal, give --percent" in scripted.stdout
    assert "FAILED: the charge reads 25.0%" in run("check", "--percent", "50", stored_kwh=50).stdout
    assert run("check", "--percent", "50").exit_code == 0
    shutil.rmtree(config.parent / "data")
    assert run("check", "--read-only").exit_code == 0 and run("run").exit_code == 0
    config.write_text(live + "unit = 2")
    refuses("has changed")
    config.write_text(live)
    assert not run(
        "check", "--percent", "50", load_kw=lambda _: config.write_text(live + "unit = 2") and 20
    ).exit_code
    refuses("has changed")
    config.write_text(live)
    with monkeypatch.context() as full_disk:
        full_disk.setattr("lowmere.farm.going_live.write_atomically", Mock(side_effect=OSError(28, "full")))
        assert "FAILED" in run("check", "--percent", "50", grid=-1).stdout
    refuses("has not passed")
    monkeypatch.setattr("lowmere.cli.farm.sys", Mock(**{"stdin.isatty.return_value": True}))
    assert "FAILED: the battery's display disagreed" in run("check", answer="n\n").stdout
    failed = run("check", timeout_s=math.inf)
    assert failed.exit_code == 1 and "FAILED: the battery still charged" in failed.stdout
    assert "NOT CHECKED" in run("check", stored_kwh=200).stdout and run("check", "--read-only").exit_code == 0
    refuses("has not passed")

    config.write_text(live.replace("shadow = false", "shadow = true"))
    assert run("run").exit_code == 0
    assert run("check", "--go-live", "--percent", "50", timeout_s=math.inf).exit_code == 1
    assert run("check", "--go-live", answer="n\n").exit_code == 1
    assert run("check", answer="y\n").exit_code == 0 and read_farm_config(config).shadow
    assert run("check", "--go-live", answer="y\n").exit_code == 0
    assert config.read_text() == live and run("run").exit_code == 0

    claim(config.parent / "data")
    with pytest.raises(UserError, match="stop it first"):
        run("check")


def test_an_edit_of_the_config_that_does_not_reach_the_disk_leaves_it_whole(tmp_path, monkeypatch):
    whole = (config := farm_toml(tmp_path)).read_text()
    monkeypatch.setattr("os.fsync", Mock(side_effect=OSError(5, "Input/output error")))
    assert CliRunner().invoke(farm, ["page", str(config)]).exit_code and config.read_text() == whole


@pytest.mark.tools
@pytest.mark.skipif(os.geteuid() != 0, reason="only root can give a file away")
def test_a_config_that_root_edits_keeps_its_owner(tmp_path):
    os.chown(config := farm_toml(tmp_path), 1234, 1234)
    edit_config(config, str.strip)
    assert config.stat().st_uid == 1234


async def test_a_battery_that_ignores_the_stop_which_follows_a_fault_fails():
    with pytest.raises(Failed, match="told to stop, the battery still ran"):
        await checked(Installation(stop_battery=AsyncMock()))


async def test_a_command_that_fails_now_and_then_is_sent_again():
    class Busy(Installation):
        async def command(self, battery_kw, hold_s):
            if not next(count) % 25:
                raise OSError("busy")
            await super().command(battery_kw, hold_s)

    count = itertools.count()
    assert "timeout    it had stopped" in await checked(Busy())


class Curtailing(Installation):
    can_curtail, obeys, fallback_kw = True, True, None

    async def limit_solar(self, limit_kw, fallback_kw, hold_s):
        self.solar_kw, self.fallback_kw = limit_kw if self.obeys else self.solar_kw, fallback_kw


@pytest.mark.parametrize(("has_export_cap", "fallback_kw"), [(False, math.inf), (True, 45)])
async def test_the_limit_on_solar_is_tried_on_exported_sun_and_raises_no_limit_under_a_cap(
    has_export_cap, fallback_kw
):
    said = await checked(site := Curtailing(solar_kw=45.0), has_export_cap=has_export_cap)
    assert "limited to 22.5 kW, the panels gave 22.5 kW" in said and site.fallback_kw == fallback_kw


async def test_a_solar_inverter_that_ignores_or_refuses_its_limit_does_not_pass():
    with pytest.raises(Failed, match="the panels still gave 45"):
        await checked(Curtailing(solar_kw=45.0, obeys=False))
    with pytest.raises(Undecided, match="took no limit: refused"):
        await checked(Curtailing(limit_solar=AsyncMock(side_effect=OSError("refused"))))


@pytest.mark.parametrize("needs_switch", [False, True])
async def test_the_check_finds_whether_a_charge_needs_the_switch_for_charging_from_the_grid(needs_switch):
    class Switched(Installation):
        overrides_grid_switch = is_on = True

        def allow_grid_charging(self, is_allowed):
            self.is_on = is_allowed

        async def command(self, battery_kw, hold_s):
            is_refused = needs_switch and not self.is_on
            await super().command(min(battery_kw, 0.0) if is_refused else battery_kw, hold_s)

    found = await check_installation(installation := Switched(), SITE, installation, print)
    assert found.needs_grid_switch == needs_switch
