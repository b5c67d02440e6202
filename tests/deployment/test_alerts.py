import re
import shutil
import subprocess
from pathlib import Path

import pytest

from lowmere.provision.folders import Server

FOLDER = Path(__file__).parents[2] / "deploy/prometheus"


@pytest.mark.tools
@pytest.mark.parametrize(
    "command", ["check rules alerts.yml", "test rules alerts_test.yml", "check config prometheus.yml"]
)
def test_promtool_passes(tmp_path, command):
    shutil.copytree(FOLDER, tmp_path, dirs_exist_ok=True)
    for supplied in "lowmere-a.token", "lowmere-b.token", "lowmere-c.token", "replicas.crt":
        (tmp_path / supplied).touch()
    done = subprocess.run(["promtool", *command.split()], cwd=tmp_path, capture_output=True, text=True)
    assert done.returncode == 0, done.stdout + done.stderr


@pytest.mark.tools
@pytest.mark.parametrize(
    ("severity", "receiver"), [("page", "on-call"), ("ticket", "office"), ("new", "on-call")]
)
def test_alertmanager_wakes_someone_for_all_but_tickets(severity, receiver):
    command = ["amtool", "config", "routes", "test", "--config.file=alertmanager.yml", f"severity={severity}"]
    assert subprocess.run(command, cwd=FOLDER, capture_output=True, text=True).stdout.split() == [receiver]


def test_every_alert_is_seen_to_fire_and_is_documented():
    alerts = set(re.findall(r"alert: (\w+)", (FOLDER / "alerts.yml").read_text()))
    assert alerts == set(re.findall(r'alertname="(\w+)"', (FOLDER / "alerts_test.yml").read_text()))
    assert alerts == set(
        re.findall(r"`(Lowmere\w+)`", (FOLDER.parents[1] / "docs/how-to/monitoring.md").read_text())
    )


def test_prometheus_scrapes_the_port_that_init_gives_the_api():
    targets = re.findall(
        r"targets: \[(.*?)\]", (FOLDER / "prometheus.yml").read_text().split("scrape_configs")[1]
    )
    assert len(targets) == 3
    for target in targets:
        assert f"https://{target}" == Server.parse(f"a={target.partition(':')[0]}", workers=1).api_url
