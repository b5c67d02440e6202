"""The page of a running `lowmere simulate`, from the address that it prints."""

import json
import re
import subprocess
from collections.abc import Iterator
from datetime import datetime

import pytest
from playwright.sync_api import expect

from lowmere.core.grid.time import time_at
from lowmere.lab.cluster.processes import LOWMERE
from lowmere.lab.fleet.folder import read_fleet

pytestmark = pytest.mark.cluster

DAYS = 60  # far more than the test lets it run


def lowmere(*arguments: object) -> str:
    return subprocess.run([LOWMERE, *map(str, arguments)], capture_output=True, text=True, check=True).stdout


@pytest.fixture
def address(tmp_path):
    # The first day's saving is known after midnight.
    lowmere("fleet", tmp_path / "fleet", "--sites", 12, "--days", DAYS, "--start-hour", 22)
    (tmp_path / "faults.json").write_text(
        json.dumps({"seed": 1, "events": [{"round": 3, "do": "cut_off", "sites": 0.1, "rounds": 1000}]})
    )
    options = ["--out", tmp_path / "run", "--faults", tmp_path / "faults.json", "--replicas", "1"]
    with subprocess.Popen(
        [LOWMERE, "simulate", tmp_path / "fleet", *options], stdout=subprocess.PIPE, text=True
    ) as simulation:
        try:
            yield next(line.split()[1] for line in simulation.stdout if line.startswith("Page"))
        finally:
            simulation.terminate()


def places_of_farms(value: object, path: str = "") -> Iterator[str]:
    """Where in an answer a farm is named."""
    if isinstance(value, dict):
        for key, inner in value.items():
            yield from places_of_farms(key, f"{path}.<key>")
            yield from places_of_farms(inner, f"{path}.{key}")
    elif isinstance(value, list):
        for inner in value:
            yield from places_of_farms(inner, path)
    elif isinstance(value, str) and "farm-" in value:
        yield path


def test_the_page_follows_a_simulation_and_explains_a_refusal(address, page, tmp_path):
    answers, config = [], ("--config", tmp_path / "run" / "operator.toml")
    page.on("requestfinished", lambda request: answers.append(request))
    page.goto(address)
    safety = page.locator("#safety")
    expect(safety).to_contain_text("was published")
    assert "token" not in page.url
    expect(page.locator("#day rect.draw")).to_have_count(96)
    expect(page.locator("#signals .parameter")).to_have_count(6)
    expect(page.locator("#farms li", has_text="by what they last acknowledged")).to_contain_text("farm-")
    expect(page.locator("#progress .verdict")).not_to_have_text(page.inner_text("#progress .verdict"))

    expect(page.locator("#money")).to_contain_text(re.compile(r"± €[\d,]+, on [\d-]+, by \d+ of 12 farms"))

    shown = datetime.fromisoformat(re.search(r"[\d-]+ [\d:]+", page.inner_text("#masthead"))[0] + "Z")
    assert 7 <= (shown - time_at(read_fleet(tmp_path / "fleet").first_interval)).days < DAYS

    lowmere("caps", "add", "feeder-000", 50, *config)
    expect(page.locator("#heading")).to_contain_text("Cap of 50 kW")
    expect(page.locator("#changes")).to_contain_text("Capped feeder-000 at 50 kW")
    expect(safety).to_contain_text(re.compile(r"was refused\. Forecast over the cap: \d+ of 50 kW"))
    expect(page.locator("#rounds tbody tr").first).to_contain_text(
        re.compile("refused.*Forecast over the cap")
    )
    expect(page.locator("#day rect.over").first).to_be_visible()
    expect(page.locator("#terms td.bad").first).to_be_visible()
    expect(page.locator("#learning")).to_contain_text("Nothing is published")

    # P5: farms are only ever named in plain lists, so no figure can be tied to one.
    read = [each.response().json() for each in list(answers) if "/api/" in each.url and each.method == "GET"]
    places = {place for answer in read for place in places_of_farms(answer)}
    assert {".silent"} <= places <= {".late", ".silent", ".in_fallback"}
