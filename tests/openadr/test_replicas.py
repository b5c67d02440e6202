"""Caps from OpenLEADR's server, on real replicas, with the next round most of an hour away."""

import contextlib
from datetime import UTC, datetime, timedelta

import pytest
from msgspec.structs import replace

from tests.deployment.control_system import posting_readings
from tests.deployment.coop import FEEDER, Coop, eventually
from tests.deployment.farms import in_fallback, running_farms
from tests.deployment.test_emergency_cap import PATIENT, is_asked_to_discharge, live, shares_kw
from tests.openadr.vtn import event, running_vtn

pytestmark = pytest.mark.cluster


def caps(coop) -> dict[str, float]:
    found = coop.ask("caps", "list", "feeder")
    assert len({cap["event_id"] for cap in found}) == len(found), "an event was applied twice"
    return {cap["event_id"]: cap["cap_kw"] for cap in found}


def alarms(coop) -> dict[str, str]:
    return {each["kind"]: each["text"] for each in coop.status()[1]["alarms"]}


def poller(coop) -> int:
    return int(eventually(lambda: coop.status()[1].get("openadr"))["replica"].removeprefix("replica-"))


@pytest.mark.deadline
def test_events_become_caps_once_through_a_death_a_pause_and_an_outage(tmp_path):
    with contextlib.ExitStack() as stack:
        vtn = stack.enter_context(running_vtn(tmp_path))
        coop = Coop(tmp_path, stack, 3, (replace(FEEDER, metered=True),), 3600, PATIENT)
        for config in coop.configs:
            config.write_text(config.read_text() + vtn.table('alarm_after_s = 10\nresources.F7 = "feeder"'))
        coop.start_all()
        coop.await_quorum()
        farms = stack.enter_context(running_farms(coop, has_ticks=True))
        stack.enter_context(posting_readings(coop, 400))
        eventually(lambda: in_fallback(farms) == {False} and live(coop).get("draw_kw"))
        coop.ask("caps", "add", "feeder", 550)

        vtn.send(event("storm", [300], resources=["F7"]))
        eventually(lambda: ("storm", 0, "optIn") in vtn.answers, 30)
        assert caps(coop) == {"": 550, "storm": 300}  # It was stored before it was answered.
        eventually(lambda: live(coop).get("cap_kw") == 300 and shares_kw(farms) == {25}, 30)
        eventually(lambda: all(map(is_asked_to_discharge, farms)), 30)

        dead = coop.replicas[poller(coop)]
        dead.kill()
        vtn.send(event("storm", [0.24], scale="M"))
        eventually(lambda: ("storm", 1, "optIn") in vtn.answers, 60)
        vtn.send(event("works", [450], start=datetime.now(UTC) + timedelta(days=1)))
        eventually(lambda: ("works", 0, "optIn") in vtn.answers, 30)
        assert caps(coop) == {"": 550, "storm": 240, "works": 450}
        eventually(lambda: shares_kw(farms) == {20}, 30)
        dead.start()
        assert coop.run("replicas", "list", "--wait", 90).returncode == 0

        paused = coop.replicas[poller(coop)]
        paused.pause()
        vtn.drop("works")
        eventually(lambda: coop.run("changes").stdout.count("(event works)") == 2, 60)
        paused.pause(False)

        vtn.send(event("storm", [7], signal=("ELECTRICITY_PRICE", "price"), scale=None))
        eventually(lambda: ("storm", 2, "optOut") in vtn.answers, 30)
        assert "ELECTRICITY_PRICE" in eventually(lambda: alarms(coop).get("openadr_event_refused"), 30)

        vtn.stop()
        assert vtn.url in eventually(lambda: alarms(coop).get("openadr_unreachable"), 60)
        assert caps(coop) == {"": 550, "storm": 240}
        vtn.cancel("storm")
        vtn.start()
        eventually(lambda: live(coop).get("cap_kw") == 550, 60)
        eventually(lambda: not any(kind.startswith("openadr") for kind in alarms(coop)), 30)
        changes = [each for each in coop.ask("changes") if each["who"] == "OpenADR"]
        assert [each["value"] for each in reversed(changes)] == [300, 240, 450, 450, 240]
