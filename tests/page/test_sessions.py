"""Logging in and out of the operator's page, and moving to another replica."""

import pytest
from playwright.sync_api import expect

from lowmere.core.protocol.codec import encode
from lowmere.store import layout
from lowmere.store.client import Delete, Put, StoreUnavailable
from lowmere.store.recovery_marker import RecoveryMarker
from tests.deployment.coop import FEEDER, eventually, running_coop
from tests.page.simulated import EPOCH_S, simulated_replica
from tests.page.test_page import log_in

pytestmark = pytest.mark.cluster

NOTE_WAITS = """{
    window.waits = [];
    const note = () => {
        const set = window.setTimeout;
        window.setTimeout = (work, ms) => (waits.push(ms), set(work, ms));
    };
    addEventListener("DOMContentLoaded", note);
}"""


def poll(page) -> None:
    """Moves the page's stopped clock on by one poll, and waits until that has ended and the next is set."""
    polls = "waits.filter(ms => ms === 2000).length"
    before = page.evaluate(polls)
    page.clock.run_for(2000)
    eventually(lambda: page.evaluate(polls) > before)


def test_each_replica_keeps_its_own_cookie_and_logging_out_ends_that_logins_sessions_at_all(page, tmp_path):
    def log_in_everywhere(context, token: str) -> None:
        for url in sessions:
            eventually(
                lambda url=url: context.request.post(url, headers={"Authorization": f"Bearer {token}"}).ok
            )

    def statuses(context) -> list[int]:
        return [answer_of(context, url) for url in sessions]

    with (
        running_coop(tmp_path, replicas=3) as coop,
        page.context.browser.new_context(ignore_https_errors=True) as wall,
    ):
        sessions = [f"{server.api_url}/api/v1/session" for server in coop.servers]
        log_in(page, coop, coop.token)
        expect(page.locator("#replicas")).to_contain_text("3 of 3 voting")
        log_in_everywhere(page.context, coop.token)
        log_in_everywhere(wall, coop.ask("operators", "add", "wall", "--viewer")["token"])
        assert statuses(page.context) == [200, 200, 200]
        copied = page.context.cookies()
        page.on("dialog", lambda dialog: dialog.accept())
        page.get_by_role("button", name="Log out").click()
        expect(page.locator("#login")).to_be_visible()
        page.context.add_cookies(copied)
        eventually(lambda: statuses(page.context) == [401, 401, 401])
        page.goto(coop.servers[1].api_url)
        expect(page.locator("#login")).to_contain_text("lowmere tokens replica-1")
        assert statuses(wall) == [200, 200, 200]

        log_in_everywhere(page.context, coop.token)
        assert statuses(page.context) == [200, 200, 200]


def answer_of(context, url: str) -> int:
    """The status, once the replica has a quorum."""
    return eventually(lambda: (status := context.request.get(url).status) != 503 and status)


@pytest.mark.parametrize("has_quorum", [True, False])
def test_logging_out_ends_the_logins_other_sessions_at_once_or_when_the_quorum_is_back(
    page, tmp_path, has_quorum
):
    async def unavailable(*_, **__):
        raise StoreUnavailable("it is out")

    with (
        simulated_replica(tmp_path, FEEDER) as replica,
        page.context.browser.new_context(ignore_https_errors=True) as other,
    ):
        url, alerts = f"{replica.url}/api/v1/session", []
        assert other.request.post(url, headers={"Authorization": f"Bearer {replica.tokens['operator']}"}).ok
        replica.open(page)
        page.on("dialog", lambda dialog: (alerts.append(dialog.message), dialog.accept()))
        with pytest.MonkeyPatch.context() as patch:
            if not has_quorum:
                patch.setattr(replica.store, "txn", unavailable)
            page.get_by_role("button", name="Log out").click()
            expect(page.locator("#login")).to_be_visible()
        if has_quorum:
            assert not alerts
        else:
            assert "Other replicas follow" in alerts[0]
            eventually(lambda: other.request.get(url).status != 200)
        assert other.request.get(url).status == 401


def test_a_store_that_has_lost_a_logout_brings_no_session_back(page, tmp_path):
    async def lose_it() -> None:
        marker = Put(layout.GAP, encode(RecoveryMarker(no_rises_until_s=EPOCH_S)))
        await replica.store.txn((), [Delete(layout.LOGOUTS + "operator"), marker])

    with (
        simulated_replica(tmp_path, FEEDER) as replica,
        page.context.browser.new_context(ignore_https_errors=True) as other,
    ):
        url = f"{replica.url}/api/v1/session"
        assert other.request.post(url, headers={"Authorization": f"Bearer {replica.tokens['operator']}"}).ok
        replica.open(page)
        page.get_by_role("button", name="Log out").click()
        expect(page.locator("#login")).to_be_visible()
        replica.do(lose_it())
        assert other.request.get(url).status == 401


@pytest.mark.parametrize("recovers", [True, False])
def test_the_page_stays_with_a_replica_that_recovers_just_after_the_others(page, tmp_path, recovers):
    """The other replica is the same one, under another address."""

    def status(route) -> None:
        if is_down:
            return route.abort()
        return route.fulfill(json=route.fetch().json() | {"pages": {"b": f"{replica.url}/b"}})

    with simulated_replica(tmp_path, FEEDER) as replica:
        is_down = False
        page.route("**/api/v1/status*", status)
        page.route("**/b/readyz", lambda route: route.fulfill(body="ok"))
        page.route("**/b/", lambda route: route.fulfill(body="the other replica", content_type="text/html"))
        page.add_init_script(NOTE_WAITS)
        replica.open(page)
        is_down = True
        for _ in range(8):  # 16 s of failures
            poll(page)
        eventually(lambda: page.evaluate("waits.includes(8000)"))
        is_down = not recovers
        poll(page)
        page.clock.run_for(8000)
        if recovers:
            expect(page.locator("#masthead")).to_contain_text("Live")
            assert "/b/" not in page.url
        else:
            expect(page.locator("body")).to_have_text("the other replica")
        page.unroute_all(behavior="ignoreErrors")
