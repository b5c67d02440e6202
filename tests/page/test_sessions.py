"""Logging in and out of the operator's page, on real replicas that share a host."""

import pytest
from playwright.sync_api import expect

from tests.deployment.coop import eventually, running_coop
from tests.page.test_page import log_in

pytestmark = pytest.mark.cluster


def test_each_replica_keeps_its_own_login_and_logging_out_ends_every_copy_of_it(page, tmp_path):
    with running_coop(tmp_path, replicas=3) as coop:
        log_in(page, coop, coop.token)
        expect(page.locator("#replicas")).to_contain_text("3 of 3 voting")
        sessions = [f"{server.api_url}/api/v1/session" for server in coop.servers]
        for url in sessions[1:]:
            assert page.request.post(url, headers={"Authorization": f"Bearer {coop.token}"}).ok
        assert [page.request.get(url).status for url in sessions] == [200, 200, 200]
        copied = page.context.cookies()
        page.get_by_role("button", name="Log out").click()
        expect(page.locator("#login")).to_be_visible()
        page.context.add_cookies(copied)
        assert [page.request.get(url).status for url in sessions] == [401, 200, 200]


def test_the_page_stays_with_a_replica_that_recovers_just_after_the_others(page, tmp_path):
    with running_coop(tmp_path, replicas=3) as coop:
        eventually(lambda: len(coop.status()[1].get("pages", ())) == 3)
        page.clock.install()
        log_in(page, coop, coop.token)
        expect(page.locator("#heading")).to_contain_text("feeder")
        with page.expect_response(lambda response: response.url.endswith("/readyz") and response.ok):
            page.route("**/api/v1/status", lambda route: route.abort())
        page.unroute_all()
        expect(page.locator("#masthead")).to_contain_text("Live", timeout=30_000)
        page.clock.run_for(9000)
        assert page.url.startswith(coop.servers[0].api_url)
