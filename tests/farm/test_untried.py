"""A figure whose scale `lowmere farm check` could not try, from the command to the live farm."""

import asyncio
import math

import pytest
from msgspec.structs import replace
from typer.testing import CliRunner

from lowmere.cli.farm import farm
from lowmere.core.control.tracking import Flows, IntervalMean
from lowmere.core.grid.site import DAY, Battery
from lowmere.core.limits.gaps import unmeasured_kw
from lowmere.core.protocol.farm.local import check_vector, declared_peaks, gaps
from lowmere.core.protocol.messages import SiteConfig
from lowmere.farm.database import SentMessage
from lowmere.farm.going_live import DAWN, Pass, is_room_kept, read_pass
from lowmere.farm.measured import IntervalRecord
from tests.farm.rig import NOW, SITE, Rig
from tests.farm.test_check import Installation
from tests.one_farm import read_sum


def row(interval, solar_kw=0.0, shadow=False):
    flows = Flows(20 + math.sin(interval), solar_kw, 0.0)
    return IntervalRecord(IntervalMean(interval, 900.0 * interval, 900.0, flows), 20.0, shadow)


@pytest.mark.parametrize(
    ("kind", "checked_kw", "words", "live_kw", "is_trusted"),
    [
        ("sunspec", 0, [], 0.01, False),
        ("sunspec", 0, ["--solar-kw", "0"], 0.01, False),
        ("sunspec", 0, [], 10, True),
        ("sunspec", 0, [], 0, True),
        ("sunspec", 1, [], 0.01, True),
        ("sunspec", 0.1, ["--solar-kw", "0.1"], 0.1, True),
        ("own", 1, [], 1, False),
        ("own", 1, ["--solar-kw", "1"], 1, True),
    ],
)
async def test_a_solar_figure_counts_only_once_its_scale_has_been_shown(
    tmp_path, monkeypatch, kind, checked_kw, words, live_kw, is_trusted
):
    rig, installation = Rig(tmp_path), Installation(solar_kw=checked_kw)
    installation.time_s = (NOW - 20) * 900.0
    rig.path.write_text(f'{rig.path.read_text()}[driver]\nkind = "{kind}"')
    with monkeypatch.context() as patch:
        patch.setattr("lowmere.runtime.clock.WallClock", lambda: installation)
        patch.setattr("lowmere.devices.batteries.open_driver", lambda *_: installation)
        said = (
            await asyncio.to_thread(
                CliRunner().invoke, farm, ["check", str(rig.path), "--percent", "50", *words]
            )
        ).stdout
    assert "Passed" in said and (is_trusted or "NOT TRIED: the solar" in said)
    rig.passed = read_pass(rig.path)
    rig.logbook.write([row(each, live_kw) for each in range(NOW - DAWN - 1, NOW)], [])
    await rig.boot()
    await rig.program.judge_scales()
    rig.publish()
    await rig.run(9)
    troubles = (await rig.program.describe()).troubles
    assert (rig.battery_kw > 0) == ("--solar-kw" not in troubles.get("config", "")) == is_trusted


@pytest.mark.parametrize("words", [[], ["--grid-kw", "20"]])
def test_with_no_battery_a_grid_figure_of_any_scale_needs_its_display(tmp_path, monkeypatch, words):
    rig, installation = Rig(tmp_path), Installation()
    (config := tmp_path / "bench.toml").write_text(
        'driver = { kind = "own", solar = "none" }\n[site]\nsite_id = "a"\nshare_kw = 50\n'
        "battery = { kwh = 0, kw = 0, efficiency = 1, wear_per_kwh = 0 }"
    )
    monkeypatch.setattr("lowmere.runtime.clock.WallClock", lambda: installation)
    monkeypatch.setattr("lowmere.devices.batteries.open_driver", lambda *_: installation)
    assert CliRunner().invoke(farm, ["check", str(config), *words]).exit_code == 0
    rig.logbook.write([row(each) for each in range(NOW - DAWN - 1, NOW)], [])
    assert read_pass(config).in_doubt(rig.logbook) == ([] if words else ["grid"])


def test_room_is_kept_for_a_battery_only_once_it_has_given_a_draw_in_shadow_mode(tmp_path):
    logbook = Rig(tmp_path).logbook

    def is_kept_after_a_draw(interval):
        logbook.write([], [SentMessage(900.0 * interval, "host:1", "MaskedShare", 1, {})])
        return is_room_kept(logbook.path.parent, 900.0 * NOW)

    assert is_room_kept(logbook.path.parent, 900.0 * NOW), "a farm that never ran counts at its connection"
    logbook.write([row(each, shadow=each > NOW - 20) for each in range(NOW - 40, NOW)], [])
    assert not is_kept_after_a_draw(NOW - 22) and is_kept_after_a_draw(NOW - 2)


@pytest.mark.parametrize("is_silent", [True, False])
@pytest.mark.parametrize("later_kw", [0, 10])
def test_solar_that_never_answered_is_in_doubt_until_it_shows_sun(tmp_path, monkeypatch, is_silent, later_kw):
    class Silent(Installation):
        async def read(self):
            return (await super().read())._replace(solar_kw=math.nan)

    rig, installation = Rig(tmp_path), Silent() if is_silent else Installation()
    rig.path.write_text(f'{rig.path.read_text()}[driver]\nkind = "sunspec"')
    monkeypatch.setattr("lowmere.runtime.clock.WallClock", lambda: installation)
    monkeypatch.setattr("lowmere.devices.batteries.open_driver", lambda *_: installation)
    said = CliRunner().invoke(farm, ["check", str(rig.path), "--percent", "50"]).stdout
    assert ("never answered" in said) == is_silent
    rig.logbook.write([row(NOW - 1, later_kw)], [])
    assert read_pass(rig.path).in_doubt(rig.logbook) == ["solar"] * (is_silent and not later_kw)


@pytest.mark.parametrize("checked", [SITE.battery, Battery(0, 0, 1, 0), Battery(200, 0, 1, 0)])
async def test_a_battery_that_only_the_listing_has_is_not_commanded(tmp_path, checked):
    rig = Rig(tmp_path)
    rig.config = replace(rig.config, site=replace(SITE, battery=checked))
    rig.passed, rig.stored_kwh = Pass(""), 150.0
    await rig.boot()
    rig.program.round_client.hear(SiteConfig(SITE, 0, 1))
    await rig.run(30, load_kw=120)
    is_tried, trouble = checked == SITE.battery, rig.program.loop.troubles.get("battery", "")
    assert bool(rig.commands) == (rig.battery_kw < 0) == ("farm check" not in trouble) == is_tried


def test_panels_whose_figure_is_0_for_a_day_are_doubted(tmp_path):
    logbook, passed = Rig(tmp_path).logbook, Pass("", untried_kw={"solar": 0.5})
    logbook.write([row(each) for each in range(NOW - DAY, NOW)], [])
    assert not passed.in_doubt(logbook)
    assert replace(passed, has_panels=True).in_doubt(logbook) == ["solar"]


@pytest.mark.parametrize(
    ("hours", "solar_kw", "has_panels", "is_at_worst"),
    [
        (0, 0, True, True),
        (12, 0, True, True),
        (1, 0.01, False, True),
        (12, 0, False, False),
        (1, 10, True, False),
    ],
)
async def test_until_its_solar_is_proved_a_farm_counts_at_its_connection_and_still_charges(
    tmp_path, hours, solar_kw, has_panels, is_at_worst
):
    rig = Rig(tmp_path)
    rig.passed = Pass("", untried_kw={"solar": 0.5}, interval=NOW - 4 * hours - 1, has_panels=has_panels)
    rig.logbook.write([row(each, solar_kw) for each in range(NOW - 4 * hours, NOW)], [])
    await rig.boot()
    await rig.program.judge_scales()
    rig.publish()
    await rig.run(9)
    summed = read_sum(check_vector(rig.program.loop.battery, NOW))
    assert counts_at_its_connection(rig) == is_at_worst
    assert rig.battery_kw > 0 and summed.load_kw.max() < SITE.connection_kw[0] / 2


def counts_at_its_connection(rig):
    """Both while it is in the sum, and while it is absent."""
    battery, import_kw = rig.program.loop.battery, SITE.connection_kw[0]
    is_stated = (unmeasured_kw([gaps(battery, NOW)]) == import_kw).all()
    assert is_stated == (declared_peaks(battery, NOW).highest_kw == import_kw)
    return is_stated


async def unproved_under_an_export_cap(folder, is_silent):
    """A farm that has panels, and whose solar figure has read 0 since its check."""
    rig = Rig(folder)
    rig.passed = Pass(
        "", untried_kw={"solar": 0.5}, interval=NOW - 1, has_panels=True, is_solar_silent=is_silent
    )
    await rig.boot()
    await rig.program.judge_scales()
    client, hear = rig.program.round_client, rig.program.round_client.hear
    client.hear = lambda opened: hear(replace(opened, outlook=replace(opened.outlook, export_cap_kw=100.0)))
    rig.open(1)
    return rig


@pytest.mark.parametrize("is_silent", [False, True])
async def test_an_unproved_farm_shows_no_sun_for_which_an_export_cap_would_yield(tmp_path, is_silent):
    rig = await unproved_under_an_export_cap(tmp_path, is_silent)
    assert read_sum(check_vector(rig.program.loop.battery, NOW)).solar_kw().max() < 1


@pytest.mark.parametrize("is_silent", [False, True])
async def test_under_an_export_cap_an_unproved_farm_counts_at_its_connection(tmp_path, is_silent):
    assert counts_at_its_connection(await unproved_under_an_export_cap(tmp_path, is_silent))
