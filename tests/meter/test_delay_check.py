"""A source's word that it is prompt counts only once a step has shown it."""

import json

import pytest
from typer.testing import CliRunner

from lowmere.cli.meter import meter
from lowmere.core.grid.samples import FeederSample
from lowmere.meter import app, config, delay_check
from lowmere.meter.commissioning import Observed
from lowmere.meter.config import MeterConfig
from lowmere.meter.delay_check import hidden_delay_s, step_findings
from lowmere.runtime.clock import WallClock
from lowmere.runtime.config import BadConfig

CAP_KW = 1000.0
UNTIMED = {"kind": "mqtt", "host": "127.0.0.1", "topic": "head", "unit": "kW", "is_prompt": True}


def readings_of(kw_at, period_s=1):
    return [FeederSample(second, kw_at(second) + second % 3) for second in range(0, 200, period_s)]


@pytest.mark.parametrize("step_kw", [-200, 80])
@pytest.mark.parametrize("period_s", [1, 5])
@pytest.mark.parametrize("late_s", [0, 2, 10, 60, 120])
def test_a_step_shows_by_how_much_readings_are_older_than_they_seem(late_s, period_s, step_kw):
    readings = readings_of(lambda second: 600 + step_kw * (second >= 30.5 + late_s), period_s)
    delay_s = hidden_delay_s(readings, 30.5, CAP_KW)
    assert late_s - period_s <= delay_s <= late_s and bool(step_findings(delay_s)) == (late_s > 2)


@pytest.mark.parametrize(
    "kw_at",
    [
        lambda second: 600 + 30 * (second > 30),
        lambda second: 600 + 200 * (second == 31),
        lambda second: 600 + 200 * (second > 27),
        lambda second: 600 + 200 * (second // 4 % 2),
    ],
    ids=["too small", "a spike", "before the key", "load that cycles"],
)
def test_nothing_but_a_clear_step_after_the_key_passes(kw_at):
    assert "No step showed" in step_findings(hidden_delay_s(readings_of(kw_at), 30.5, CAP_KW))[0]


class Gateway:
    """A source and its clock, which moves a second with each reading. It dates each one by its arrival."""

    def __init__(self, late_s):
        self.late_s, self.now_s, self.switched_s = late_s, 0.0, float("inf")

    def uptime_s(self):
        return self.now_s

    async def read(self):
        self.now_s += 1
        has_step = self.now_s >= self.switched_s + self.late_s
        return FeederSample(self.now_s, 600 - 200 * has_step + self.now_s % 3)

    async def close(self):
        pass

    async def switch(self):
        self.switched_s = self.now_s


@pytest.fixture
def substation(tmp_path, monkeypatch):
    """Checks a meter whose gateway is so late. Returns the exit code, and the problems."""

    def check(table, late_s, *options):
        settings = MeterConfig("north", "main", CAP_KW, ("127.0.0.1:1",), "00" * 32, period_s=0, source=table)
        gateway = Gateway(late_s)
        for module in config, app:
            monkeypatch.setattr(module, "read_meter_config", lambda _: settings)
            monkeypatch.setattr(module, "open_source", lambda *_: gateway)
        monkeypatch.setattr("lowmere.runtime.clock.WallClock", lambda: gateway)
        monkeypatch.setattr("lowmere.meter.commissioning.observe", observe)
        monkeypatch.setattr("lowmere.cli.meter._ask_for_a_step", gateway.switch)
        result = CliRunner().invoke(meter, ["check", str(tmp_path / "meter.toml"), "--json", *options])
        return result.exit_code, " ".join(json.loads(result.stdout)["problems"])

    async def observe(*_):
        return [Observed(600.0 + second % 3, 0.0, second) for second in range(15)], ""

    return check


def refuses_to_run(folder):
    with pytest.raises(BadConfig, match=r"meter\.toml.*`source\.is_prompt`.*meter check --step"):
        app.MeterApp(folder / "meter.toml", WallClock())
    return True


def test_readings_with_no_time_are_not_sent_until_a_step_has_shown_promptly(substation, tmp_path):
    assert substation(UNTIMED, 0) == (1, delay_check.UNTIMED) and refuses_to_run(tmp_path)
    assert substation(UNTIMED, 0, "--step") == substation(UNTIMED, 0) == (0, "")
    assert not delay_check.lacks_pass(tmp_path / "meter.toml", config.read_meter_config(tmp_path))


def test_a_late_step_or_another_source_ends_the_pass(substation, tmp_path):
    substation(UNTIMED, 0, "--step")
    assert substation(UNTIMED | {"topic": "other"}, 0)[0] == 1 and refuses_to_run(tmp_path)
    code, problems = substation(UNTIMED, 60, "--step")
    assert code == 1 and "old draw for 59 s" in problems and refuses_to_run(tmp_path)


def test_readings_with_a_time_need_no_step_but_fail_a_late_one(substation):
    stamped = UNTIMED | {"is_prompt": False, "time_path": "time"}
    assert substation(stamped, 60) == (0, "") and substation(stamped, 60, "--step")[0] == 1
