"""Which troubles become flags, and what a health report may hold."""

import asyncio

import pytest

from lowmere.core.control.meter_validator import LAG_S
from lowmere.core.protocol.codec import Malformed, encode
from lowmere.core.protocol.messages import FAULTS, HealthReport, from_farm
from lowmere.farm.app import FarmApp
from lowmere.farm.config import read_farm_config
from lowmere.farm.health import FaultFilter
from lowmere.runtime.clock import WallClock
from tests.farm.rig import farm_toml


def flagged(seconds: str) -> list[bool]:
    """For a meter that is in trouble in each second marked x."""
    faults = FaultFilter()
    return [faults.update({"meter"} if each == "x" else set(), 1) == ("meter",) for each in seconds]


def test_the_doubt_about_a_sudden_large_load_raises_no_flag():
    assert not any(flagged(("." * 60 + "x" * int(LAG_S + 3)) * 5))


def test_a_lasting_trouble_is_flagged_and_then_cleared():
    flags = flagged("." + "x" * 100 + "." * 42)
    assert all(flags[21:135]) and not flags[-1]


def test_a_meter_that_comes_and_goes_is_flagged_without_a_break():
    assert all(flagged("...xxx" * 100)[100:])


def test_a_restart_hides_no_fault_and_a_slow_start_leaves_none():
    assert flagged("xxx.") == [True, True, True, False]


def test_only_known_parts_are_flagged():
    assert FaultFilter().update({"battery", "prices", "12.5 kW"}, 1) == ("battery",)


@pytest.mark.parametrize(
    ("software", "faults"),
    [
        ("1" * 41, ()),
        ("", ()),
        ("1.0\n", ()),
        ("\x1b[2J", ()),
        ("(other)", ()),
        ("1.0", ("the load is 12 kW",)),
        ("1.0", ("meter",) * (len(FAULTS) + 1)),
    ],
)
def test_a_report_holds_only_a_version_and_known_flags(software, faults):
    with pytest.raises(Malformed):
        from_farm(encode(HealthReport(software, faults)))


@pytest.mark.parametrize("response_s", [-5, 7, 65, 12.5, float("nan"), "5"])
def test_a_response_time_is_coarse_and_bounded(response_s):
    with pytest.raises(Malformed):
        from_farm(encode(HealthReport("1.0", (), response_s)))


async def test_a_driver_that_never_answers_is_reported_and_never_as_healthy(tmp_path, monkeypatch):
    class Hung:
        async def read(self):
            await asyncio.Future()

        async def close(self):
            pass

    monkeypatch.setattr("lowmere.farm.app.COMMAND_TIMEOUT_S", 0.5)
    monkeypatch.setattr("lowmere.farm.app.HEALTH_EVERY_S", 0.01)
    program = FarmApp(read_farm_config(farm_toml(tmp_path)), lambda site: Hung(), WallClock())
    reports = asyncio.Queue()
    program.round_client.link.report = reports.put_nowait
    running = asyncio.create_task(program.run())
    try:
        assert (await asyncio.wait_for(reports.get(), 120)).faults == ("control",)
    finally:
        running.cancel()
        await asyncio.wait([running])
