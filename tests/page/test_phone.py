"""The first screen of the operator's page, on a phone."""

import pytest
from msgspec.structs import replace
from playwright.sync_api import expect

from tests.deployment.coop import FEEDER, running_coop
from tests.page.test_page import log_in

pytestmark = pytest.mark.cluster


def test_trouble_on_another_feeder_shows_on_the_first_screen(page, tmp_path):
    sites = tuple(replace(site, site_id=f"south-{site.site_id}") for site in FEEDER.sites)
    with running_coop(tmp_path, feeders=[FEEDER, replace(FEEDER, feeder_id="south", sites=sites)]) as coop:
        page.set_viewport_size({"width": 360, "height": 640})
        log_in(page, coop, coop.token)
        expect(page.locator("#heading")).to_be_visible()
        page.evaluate("location.hash = 'feeder=feeder'")
        coop.ask("to-share", "south")
        expect(page.get_by_role("link", name="south: Held to shares")).to_be_in_viewport()
