"""What real replicas show of a feeder's real draw, while its meter and its owner fail."""

import re
import subprocess

import pytest
from prometheus_client.parser import text_string_to_metric_families

from tests.deployment.control_system import posting_readings
from tests.deployment.coop import eventually, running_coop
from tests.deployment.farms import running_farms
from tests.deployment.test_monitoring import get

pytestmark = [pytest.mark.cluster, pytest.mark.tools]
READING = r"(?:[:\[]400\.\d|\} 400\d{3}\.)"  # in JSON, or in watts


def gauges(coop, replica) -> dict[str, float]:
    families = text_string_to_metric_families(get(coop, "/metrics", replica, coop.token)[1])
    return {
        each.name.removeprefix("lowmere_feeder_"): each.value for kind in families for each in kind.samples
    }


def drawn_kw(coop, replicas) -> set[float | None]:
    watts = (gauges(coop, each).get("draw_watts") for each in replicas)
    return {None if each is None else each // 1000 for each in watts}


def test_every_replica_shows_the_draw_and_a_meters_fault_outlives_the_owner(tmp_path):
    with running_coop(tmp_path, replicas=3) as coop, running_farms(coop):
        eventually(
            lambda: "draw: NOT KNOWN, since the farms have given no fresh sum" in coop.run("status").stdout
        )
        with posting_readings(coop, 400) as posting:
            eventually(lambda: drawn_kw(coop, range(3)) == {400})
            assert "draw: 400 of 600 kW, 200 kW unused" in coop.run("status").stdout
            text = get(coop, "/metrics", token=coop.token)[1]
            assert not subprocess.run(["promtool", "check", "metrics"], input=text, text=True).returncode
            viewer = coop.ask("operators", "add", "onlooker", "--viewer")["token"]
            for path in "/metrics", "/api/v1/status", "/api/v1/feeders/feeder":
                assert re.search(READING, get(coop, path, token=coop.token)[1])
                assert not re.search(READING, get(coop, path, token=viewer)[1])
            posting.kw = 700
            eventually(lambda: all(gauges(coop, each).get("signal_level", 1) < 0 for each in range(3)))

            posting.kw = None
            eventually(lambda: drawn_kw(coop, range(3)) == {None})
            eventually(lambda: gauges(coop, 0).get("meter_alarms"))
            code, health = eventually(lambda: (found := coop.status())[1]["running"] and found)
            assert code == 1 and any("meter scada has sent no reading" in each for each in health["problems"])

            owner = int(health["feeders"][0]["owner"].removeprefix("replica-")[0])
            others = [each for each in range(3) if each != owner]
            coop.replicas[owner].process.kill()

            def has_new_owner() -> bool:
                feeders = coop.status()[1].get("feeders")
                assert not feeders or feeders[0]["live"]["alarms"]
                return feeders and feeders[0]["live"]["now"] and feeders[0]["owner"] != f"replica-{owner}/0"

            eventually(has_new_owner)
            posting.kw = 450
            eventually(lambda: drawn_kw(coop, others) == {450})
