"""The farmer's page in a real browser, over HTTPS. Screenshots are left in the test's folder."""

from pathlib import Path

import pytest
from playwright.sync_api import expect

from lowmere.farm.keep_full import set_keep_full
from tests.farm.farmer import served_farm
from tests.farm.rig import CHEAP_FIRST, SITE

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


def enter(page, farm):
    page.goto(farm.url)
    page.get_by_label("Password").fill(farm.password)
    page.get_by_role("button", name="Log in").click()
    expect(page.get_by_role("heading", name="dairy")).to_be_visible()
    page.wait_for_load_state()


def test_keep_full_names_its_zone_and_a_refresh_leaves_a_chosen_time_alone(page, tmp_path):
    page.context.new_cdp_session(page).send(
        "Emulation.setTimezoneOverride", {"timezoneId": "America/Los_Angeles"}
    )
    page.clock.install()
    with served_farm(tmp_path) as farm:
        enter(page, farm)
        with page.expect_navigation():
            page.clock.fast_forward("02:01")
        page.get_by_label("Until (Europe/Dublin time, now 01:00)").fill("2024-10-04T18:30")
        page.clock.fast_forward("02:01")
        page.get_by_role("button", name="Keep full").click()
        expect(page.get_by_text("On until Fri 04 Oct, 18:30 (Europe/Dublin time)")).to_be_visible()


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
