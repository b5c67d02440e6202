"""The exit code that tells an operator whether a feeder's farms have all been upgraded."""

from types import SimpleNamespace

import pytest
import typer

from lowmere.alarms import Alarm, AlarmKind
from lowmere.cli import status as command
from lowmere.replica.monitoring.health import FeederDetail, Health


def client(answers):
    return SimpleNamespace(status=lambda: answers[Health], feeder_status=lambda _: answers[FeederDetail])


@pytest.mark.parametrize(("left", "code"), [({"farm-1": "0.1.0"}, 1), ({}, 0)])
def test_a_feeders_status_exits_with_1_until_no_farm_is_left_to_upgrade(monkeypatch, left, code):
    answers = {
        Health: Health(running=True, quorum=True, answered_by="a", now_s=0.0, replicas=()),
        FeederDetail: SimpleNamespace(other_software=left),
    }
    api = SimpleNamespace(client=client(answers), show=lambda *_: None)
    monkeypatch.setattr(command, "_detail_lines", lambda *_: [])
    with pytest.raises(typer.Exit) as ended:
        command.status(api, feeder="north")
    assert ended.value.exit_code == code


def test_a_feeders_status_names_the_alarm_that_sets_its_exit_code(monkeypatch):
    alarms = (Alarm(AlarmKind.CAP_BREACHED, "south: the cap was breached"),)
    answers = {
        Health: SimpleNamespace(running=True, alarms=alarms, feeders=(), is_charging_held=False),
        FeederDetail: SimpleNamespace(other_software={}),
    }
    shown = []
    api = SimpleNamespace(client=client(answers), show=lambda _, text: shown.append(text))
    monkeypatch.setattr(command, "_detail_lines", lambda *_: [])
    with pytest.raises(typer.Exit) as ended:
        command.status(api, feeder="north")
    assert ended.value.exit_code == 1 and shown == ["  ! south: the cap was breached [cap_breached]"]
