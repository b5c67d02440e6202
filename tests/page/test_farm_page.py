"""The farmer's page in a real browser, over HTTPS. Screenshots are left in the test's folder."""

import csv
from pathlib import Path

import pytest
from playwright.sync_api import expect

from lowmere.core.protocol.messages import FallBack, Rejected
from lowmere.farm.held_back import HeldInterval
from lowmere.farm.keep_full import set_keep_full
from tests.farm.farmer import served_farm
from tests.farm.rig import CHEAP_FIRST, SITE
from tests.page.browser import stop_clock

pytestmark = [pytest.mark.cluster, pytest.mark.tools]


@pytest.mark.parametrize("width", [360, 1280])
def test_a_farmer_logs_in_reads_the_page_keeps_the_battery_full_and_saves_a_statement(page, tmp_path, width):
    page.set_viewport_size({"width": width, "height": 800})
    with served_farm(tmp_path) as farm:
        page.goto(farm.url)
        for password, answer in (
            ("moo", "not the password"),
            (farm.password, "Charging while power is cheap (0.100 EUR"),
        ):
            page.get_by_label("Password").fill(password)
            page.get_by_role("button", name="Log in").click()
            expect(page.locator("body")).to_contain_text(answer)
        expect(page.get_by_role("row", name="Fri 01:00")).to_contain_text("charge")
        expect(page.get_by_role("row", name="Thu 03 Oct")).to_contain_text("9.60 EUR")
        page.get_by_text("What they hold").click()
        expect(page.get_by_text("masked so that only the feeder's sum")).to_be_visible()
        page.screenshot(path=tmp_path / "page.png", full_page=True)
        assert page.evaluate("document.documentElement.scrollWidth") <= width

        with page.expect_download() as saved:
            page.get_by_role("row", name="Sep 2024").get_by_role("link").click()
        assert "dairy,total,live,EUR,288.00" in Path(saved.value.path()).read_text()

        page.get_by_label("Until").fill("2024-10-05T08:30")
        page.get_by_role("button", name="Keep full").click()
        expect(page.get_by_text("On until Sat 05 Oct, 08:30")).to_be_visible()
        expect(page.get_by_text("Starting to fill")).to_be_visible()
        assert farm.do(farm.program.describe()).keep_full_until_s == farm.time_s - 6 + 31.5 * 3600
        farm.do(farm.run(3))
        page.reload()
        expect(page.get_by_text("Charging because keep full is on")).to_be_visible()
        page.get_by_role("button", name="Go back to saving").click()
        expect(page.get_by_label("Until")).to_be_visible()

        page.get_by_role("button", name="Log out").click()
        expect(page.get_by_label("Password")).to_be_visible()


def test_a_farmer_sees_what_the_battery_asked_for_what_it_got_and_which_limit_held_it(page, tmp_path):
    page.set_viewport_size({"width": 360, "height": 800})
    with served_farm(tmp_path) as farm:
        name, now = "the cap of branch <img src=x>" + 35 * "W", int(farm.time_s // 900)
        farm.logbook.write([], [], held=[HeldInterval(now - 2 * n, 0, 10, 2.5, name) for n in range(1, 9)])
        enter(page, farm)
        expect(page.get_by_text("It asks for 50.0 kW, and gets 40.0 kW")).to_contain_text(
            "with no live signal"
        )
        expect(page.get_by_role("row", name="Thu 23:30\u201323:45")).to_contain_text(f"{name}40 kW10 kW")
        page.get_by_text("Earlier this week").click()
        expect(page.get_by_role("row", name=name)).to_have_count(8)
        page.screenshot(path=tmp_path / "page.png", full_page=True)
        assert page.evaluate("document.documentElement.scrollWidth") <= 360


def enter(page, farm):
    page.goto(farm.url)
    page.get_by_label("Password").fill(farm.password)
    page.get_by_role("button", name="Log in").click()
    expect(page.get_by_role("heading", name="dairy")).to_be_visible()
    page.wait_for_load_state()


def refresh(page) -> None:
    """Moves the page's stopped clock on to its next refresh."""
    page.clock.run_for(15_000)


def test_keep_full_names_its_zone_and_a_refresh_leaves_a_chosen_time_alone(page, tmp_path):
    page.context.new_cdp_session(page).send(
        "Emulation.setTimezoneOverride", {"timezoneId": "America/Los_Angeles"}
    )
    stop_clock(page)
    with served_farm(tmp_path) as farm:
        enter(page, farm)
        page.get_by_label("Until (Europe/Dublin time, now 01:00)").fill("2024-10-04T18:30")
        page.get_by_text("What they hold").click()
        farm.do(farm.run(120, load_kw=27.0))
        refresh(page)
        expect(page.locator("dl").first).to_contain_text("27.0 kW")
        expect(page.get_by_label("Until (Europe/Dublin time, now 01:02)")).to_have_value("2024-10-04T18:30")
        expect(page.get_by_text("Hourly figures")).to_be_visible()
        assert "MaskedShare" not in page.content()
        page.get_by_role("button", name="Keep full").click()
        expect(page.get_by_text("On until Fri 04 Oct, 18:30 (Europe/Dublin time)")).to_be_visible()


def test_a_time_that_was_chosen_before_the_zone_was_known_is_the_time_that_the_form_showed(page, tmp_path):
    stop_clock(page)
    with served_farm(tmp_path, has_heard=False) as farm:
        enter(page, farm)
        page.get_by_label("Until (UTC time").fill("2024-10-04T20:00")
        farm.publish()
        refresh(page)
        expect(page.locator("header")).to_contain_text("IST")
        expect(page.get_by_label("Until (UTC time")).to_have_value("2024-10-04T20:00")
        page.get_by_role("button", name="Keep full").click()
        expect(page.get_by_text("On until Fri 04 Oct, 21:00 (Europe/Dublin time)")).to_be_visible()


def test_the_earliest_time_that_the_form_offers_is_taken(page, tmp_path):
    stop_clock(page)
    with served_farm(tmp_path) as farm:
        enter(page, farm)
        page.get_by_label("Until").fill(page.get_by_label("Until").get_attribute("min"))
        farm.do(farm.run(60))
        page.get_by_role("button", name="Keep full").click()
        expect(page.get_by_text("On until Fri 04 Oct")).to_be_visible()


@pytest.mark.parametrize("failure", ["refuses", "hangs"])
def test_an_open_page_says_since_when_the_controller_has_not_answered(page, tmp_path, failure):
    stop_clock(page)
    with served_farm(tmp_path) as farm:
        enter(page, farm)
        page.get_by_label("Until").fill("2024-10-04T18:30")
        notice = page.get_by_text("The controller has not answered since")
        expect(notice).to_be_hidden()
        page.route(f"{farm.url}/", lambda route: route.abort() if failure == "refuses" else None)
        with page.expect_request(f"{farm.url}/"):
            refresh(page)
        page.clock.run_for(10_000)
        expect(notice).to_be_in_viewport()
        expect(notice).to_contain_text("since Fri 01:00 IST, so the figures below are old")
        expect(page.locator("main")).to_have_css("filter", "grayscale(1)")

        page.unroute_all(behavior="ignoreErrors")
        farm.do(farm.run(60))
        page.clock.run_for(5000)
        expect(notice).to_be_hidden()
        expect(page.locator("header")).to_contain_text("Fri 01:01")


def test_a_farm_under_its_share_says_that_it_gives_back_its_charge_and_that_charging_has_stopped(
    page, tmp_path
):
    with served_farm(tmp_path) as farm:
        farm.do(farm.run(300))
        farm.program.round_client.hear(FallBack(1))
        farm.do(farm.run(9))
        assert farm.battery_kw < -1 and farm.load_kw < SITE.share_kw
        enter(page, farm)
        expect(page.locator(".reason").first).to_contain_text("Discharging to give back this quarter-hour's")
        problem = page.locator("main .problem", has_text="The co-op can't be reached")
        expect(problem).to_contain_text("Check the farm's internet connection")
        assert "lowmere farm status" not in page.content()

        farm.do(farm.boot())
        farm.do(farm.run(9))
        assert "Charging has stopped" in farm.do(farm.program.view()).problems[0]


def test_only_a_revoked_farm_is_told_that_it_has_been_revoked(page, tmp_path):
    with served_farm(tmp_path) as farm:
        link = farm.program.round_client.link
        link.owner = "replica"
        farm.program.round_client.hear(FallBack(1))
        enter(page, farm)
        expect(page.locator("main")).to_contain_text("every farm is held to its share")
        assert "revoked" not in page.content()

        link.owner = None
        link._take_refusal("replica", Rejected(0, "unknown", "this farm has been revoked", is_shut_out=True))
        link._note_trouble("another replica", ConnectionRefusedError())
        page.reload()
        expect(page.locator("main .problem").first).to_contain_text("this farm has been revoked")
        assert "can't be reached" not in page.inner_text("main")
        assert farm.do(farm.program.describe()).fallback == "this farm has been revoked"


def test_a_statement_and_the_table_of_days_list_only_days_on_which_the_farm_ran(page, tmp_path):
    with served_farm(tmp_path, days=1) as farm:
        enter(page, farm)
        expect(page.locator("table", has_text="Battery gave").locator("tr td:first-child")).to_have_text(
            ["Fri 04 Oct", "Thu 03 Oct"]
        )
        with page.expect_download() as saved:
            page.get_by_role("row", name="Oct 2024").get_by_role("link").click()
        rows = csv.DictReader(Path(saved.value.path()).read_text().splitlines())
        assert [row["day"] for row in rows] == ["2024-10-03", "2024-10-04", "total"]


def test_back_in_shadow_mode_the_live_statements_stay_and_keep_full_can_be_ended(page, tmp_path):
    with served_farm(tmp_path, is_back_in_shadow=True) as farm:
        set_keep_full(Path(farm.config.data_dir), farm.time_s, farm.time_s + 3600)
        farm.do(farm.program.follow_switch())
        enter(page, farm)
        with page.expect_download() as saved:
            page.get_by_role("row", name="Sep 2024, while live").get_by_role("link").click()
        assert "dairy,total,live,EUR,288.00" in Path(saved.value.path()).read_text()
        page.get_by_role("button", name="Go back to saving").click()
        expect(page.get_by_text("Keep the battery full")).to_have_count(0)


def test_keep_full_in_a_discharge_says_that_it_fills_and_holds_through_a_restart(page, tmp_path):
    with served_farm(tmp_path) as farm:
        farm.publish(2, prices=0.4 - CHEAP_FIRST)
        farm.do(farm.run(30))
        enter(page, farm)
        expect(page.get_by_text("Discharging to run the farm")).to_be_visible()
        page.get_by_role("button", name="Keep full").click()
        expect(page.get_by_text("Starting to fill")).to_be_visible()
        farm.commands.clear()
        farm.do(farm.boot())
        farm.do(farm.program.follow_switch())
        farm.publish(3, prices=0.4 - CHEAP_FIRST)
        farm.do(farm.run(60))
        assert min(kw for kw, _ in farm.commands) >= 0


def test_a_farm_that_has_lost_the_coop_says_so_and_why_it_does_not_charge(page, tmp_path):
    with served_farm(tmp_path) as farm:
        farm.time_s += 4 * 3600
        farm.load_kw = SITE.share_kw
        set_keep_full(Path(farm.config.data_dir), farm.time_s, farm.time_s + 3600)
        farm.do(farm.program.follow_switch())
        farm.do(farm.run(60))
        enter(page, farm)
        expect(page.get_by_text("because keep full is on, but it can't reach the co-op")).to_be_visible()


def test_a_cookie_that_is_put_back_after_logging_out_shows_only_the_login_form(page, tmp_path):
    with served_farm(tmp_path) as farm:
        enter(page, farm)
        cookies = page.context.cookies()
        page.get_by_role("button", name="Log out").click()
        expect(page.get_by_label("Password")).to_be_visible()
        page.context.add_cookies(cookies)
        page.goto(farm.url)
        expect(page.get_by_label("Password")).to_be_visible()
