"""What an operator and Prometheus are told by real replicas, while farms and replicas fail."""

import contextlib
import re
import subprocess
import time
from datetime import UTC, datetime
from pathlib import Path

import pytest
from msgspec.structs import replace
from prometheus_client.parser import text_string_to_metric_families

from lowmere.core.protocol.messages import Update
from lowmere.core.secagg.masked_sum import OUT_OF_RANGE
from tests.deployment.coop import FEEDER, SITES, eventually, running_coop
from tests.deployment.farms import in_fallback, running_farms, spoiling

pytestmark = pytest.mark.cluster

ALERTS = Path(__file__).parents[2] / "deploy/prometheus/alerts.yml"
LEAVER, STRANGER = replace(SITES[0], site_id="leaver"), replace(SITES[0], site_id="stranger")


def get(coop, path, replica=0, token="") -> tuple[int, str]:
    status, body = coop.request("GET", path, token, replica=replica)
    return status, body.decode()


def amiss(coop) -> list:
    detail = coop.status("--feeder", "feeder")[1]
    return [detail.get(each) for each in ("late", "silent", "in_fallback")]


def never_update(farm) -> None:
    hear = farm.hear
    farm.hear = lambda message: None if isinstance(reply := hear(message), Update) else reply


def test_missing_farms_are_named_through_a_failover_and_a_lost_quorum(tmp_path):
    feeder = replace(FEEDER, cap_kw=900, sites=(*SITES, LEAVER, STRANGER))
    with contextlib.ExitStack() as stack:
        coop = stack.enter_context(running_coop(tmp_path, replicas=3, feeders=[feeder]))
        farms = stack.enter_context(running_farms(coop))
        never_update(farms[0])
        with running_farms(coop, [LEAVER]):
            eventually(lambda: amiss(coop) == [["farm-0"], ["stranger"], ["stranger"]])
        missing = [["farm-0"], ["leaver", "stranger"], ["leaver", "stranger"]]
        eventually(lambda: amiss(coop) == missing)
        eventually(lambda: in_fallback(farms) == {False})
        eventually(lambda: all(get(coop, "/readyz", number)[0] == 200 for number in range(3)))

        owner = eventually(lambda: coop.status()[1]["feeders"][0]["owner"])
        first = int(owner.removeprefix("replica-")[0])
        coop.replicas[first].process.kill()
        eventually(lambda: coop.status()[1]["replicas"][first]["workers"] == 0)
        code, health = eventually(lambda: (found := coop.status())[1]["running"] and found)
        assert code == 1 and health["feeders"][0]["owner"] != owner
        assert health["replicas"][first]["state"] == "silent"
        assert any(problem.startswith(f"replica-{first}: No answer") for problem in health["problems"])
        eventually(lambda: coop.status()[1]["feeders"][0]["last"]["round"] > health["round"])
        eventually(lambda: amiss(coop) == missing)

        second, last = (first + 1) % 3, (first + 2) % 3
        coop.replicas[second].process.kill()
        eventually(lambda: not coop.status()[1]["quorum"])
        for code, health in coop.status(), coop.status(coop.configs[last]):
            assert (code, health["running"], health["answered_by"]) == (3, False, f"replica-{last}")
            assert [each["state"] for each in health["replicas"]].count("silent") == 2
        assert (get(coop, "/healthz", last)[0], get(coop, "/readyz", last)[0]) == (200, 503)
        assert get(coop, "/metrics", last, coop.token)[0] == 503  # No token can be checked.


def test_a_named_farm_is_in_status_why_and_the_metrics_until_it_is_mended(coop):
    def troubles() -> list[str]:
        return [each for each in coop.status()[1]["problems"] if "as at fault" in each]

    with running_farms(coop) as farms:
        spoiler = spoiling(farms[3], "garbage")
        assert "named 1 of 9 farms" in eventually(troubles)[0]
        told, why = coop.run("status"), coop.run("why", "feeder")
        assert (told.returncode, why.returncode) == (1, 0)
        assert all(f"named farm-3: {OUT_OF_RANGE}" in each.stdout for each in (told, why))
        assert coop.ask("rounds", "feeder")[0]["named_farms"] == 1
        assert 'named_farms{feeder="feeder"} 1.0' in get(coop, "/metrics", token=coop.token)[1]
        assert 'lowmere_alarms{feeder="feeder",kind="farm_named"}' in get(coop, "/metrics", 0, coop.token)[1]
        spoiler.how = None
        eventually(lambda: not troubles())


@pytest.mark.tools
def test_a_viewer_scrapes_every_metric_that_an_alert_names(coop):
    now = int(time.time() // 3600)
    rows = [
        f"{datetime.fromtimestamp(hour * 3600, UTC).isoformat()},0.2,0.1" for hour in range(now, now + 30)
    ]
    (coop.folder / "tariff.csv").write_text("\n".join(["time,import_price,export_price", *rows]))
    token = coop.ask("operators", "add", "prometheus", "--viewer")["token"]
    with running_farms(coop):
        assert "has no prices for now" in coop.run("status").stdout
        coop.ask("tariff", "load", "tariff.csv")
        _, health = eventually(lambda: (found := coop.status())[1]["tariff_until_s"] and found)
        assert health["tariff_until_s"] == (now + 30) * 3600
        eventually(lambda: coop.status()[1]["feeders"][0]["last"])
        assert get(coop, "/metrics")[0] == 401
        code, text = get(coop, "/metrics", token=token)
        assert get(coop, "/api/v1/feeders/other", token=token)[0] == 404
        coop.ask("pause")
        eventually(lambda: coop.status()[1]["feeders"][0]["refusals"] >= 2)
        assert coop.status()[0] == 0
        assert 'lowmere_notices{feeder="feeder",kind="paused"} 1.0' in get(coop, "/metrics", token=token)[1]
        assert "feeder: publishing is paused" in coop.run("status").stdout
    lint = subprocess.run(["promtool", "check", "metrics"], input=text, capture_output=True, text=True)
    assert (code, lint.returncode) == (200, 0), lint.stderr
    values = {each.name: each.value for kind in text_string_to_metric_families(text) for each in kind.samples}
    by_kind = {"lowmere_alarms", "lowmere_notices"}  # which have a series only while there is one
    assert set(re.findall(r"lowmere_\w+", ALERTS.read_text())) <= values.keys() | by_kind
    assert (values["lowmere_feeder_farms"], values["lowmere_last_round_cap_watts"]) == (9, 600_000)
    assert 28 * 3600 < values["lowmere_tariff_left_seconds"] <= 30 * 3600
    assert not any(site.site_id in text for site in SITES)
