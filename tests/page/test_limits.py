"""The page and `status` show a feeder's tree of limits, which of them binds, and which is in trouble."""

import re

import msgspec
import pytest
from msgspec.structs import replace
from playwright.sync_api import expect

from lowmere.cli.status import _detail_lines
from lowmere.core.grid.site import Branch, Feeder
from lowmere.replica.monitoring.health import FeederDetail
from tests.deployment.coop import ROOMY
from tests.page.simulated import as_if_farms_answered, simulated_replica

pytestmark = pytest.mark.cluster

HOSTILE = "<img src=x onerror=alert(1)>"


def tree(feeder_id: str) -> Feeder:
    """A spur of 22 farms holds a lane of 10, which holds a transformer of 3. Ten more are on no branch."""
    farm = replace(ROOMY.sites[0], share_kw=5.0, import_kw=100.0, export_kw=100.0)
    places = ["tx"] * 3 + [f"{HOSTILE}{feeder_id}"] * 9 + ["spur"] * 10 + [""] * 10
    sites = (replace(farm, site_id=f"{feeder_id}-{n:02}", branch_id=each) for n, each in enumerate(places))
    branches = (
        Branch(places[3], 700.0, parent_id="spur"),
        Branch("spur", 5000.0),
        Branch("tx", 400.0, parent_id=places[3]),
    )
    return Feeder(feeder_id, 20_000.0, tuple(sites), branches=branches)


def test_the_tree_shows_the_limit_that_binds_and_the_one_in_trouble_is_found(page, tmp_path):
    with simulated_replica(tmp_path, *map(tree, ["alder", "birch", "yew"])) as replica:
        replica.edit = as_if_farms_answered
        replica.do(replica.draw(960, alder=5.0, birch=48.0, yew=5.0))
        replica.open(page, feeder_id="birch")
        rows = page.locator("#limits li")
        expect(rows.locator("b")).to_have_text(["Whole feeder", "spur", f"{HOSTILE}birch", "tx"])
        expect(rows.nth(2)).to_contain_text(re.compile(r"5\d\d of 700 kW.*holding farms back.*12 farms"))
        expect(rows.nth(3)).to_contain_text("Not measured")
        indents = [row.bounding_box()["x"] for row in rows.all()]
        assert indents == sorted(set(indents))
        expect(page.locator("#limits h2")).to_contain_text(f"Binding now: the cap of branch {HOSTILE}birch")
        expect(page.locator("#troubles")).to_have_text("None of 12 limits is known to be in trouble.")

        answer = replica.change(page, "feeders/birch", method="GET")
        lines = list(_detail_lines(msgspec.convert(answer, FeederDetail), False))
        assert f"  binding now: branch {HOSTILE}birch" in lines
        assert re.match(r" {6}branch <img.*, which BINDS", lines[lines.index("limits:") + 3])
        assert lines[lines.index("limits:") + 4].startswith("        branch tx: 400 kW, not measured")

        replica.do(replica.draw(60, alder=5.0, birch=5.0, yew=90.0))
        page.reload()
        expect(page.locator("#troubles p")).to_have_text("1 of 12 limits is in trouble.")
        page.locator("#troubles").get_by_role("link", name=f"yew: cap of branch {HOSTILE}yew").click()
        expect(rows.nth(2)).to_contain_text("Over its cap")
        expect(rows.nth(1)).to_contain_text("Under its cap")

        page.locator("#filter").fill(f"{HOSTILE}alder")
        page.locator("#filter").press("Enter")
        expect(page.locator("#heading h2")).to_have_text("alder")
        assert not page.locator("main img").count()
