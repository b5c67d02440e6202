"""The dialog for emergency caps, on real replicas."""

import re
import time

import pytest
from playwright.sync_api import expect

from tests.deployment.coop import running_coop
from tests.page.test_page import log_in

pytestmark = pytest.mark.cluster


def open_dialog(page) -> None:
    page.get_by_role("button", name="Emergency cap").click()


def set_cap(page, kw: int) -> None:
    page.get_by_label("Cap, in kW").fill(str(kw))
    page.get_by_role("button", name="Set the cap").click()


def caps_kw(coop) -> list[float]:
    return [cap["cap_kw"] for cap in coop.ask("caps", "list", "feeder")]


def test_the_second_click_of_a_double_click_cancels_no_other_cap(page, tmp_path):
    click_again_once_the_rows_move = """list => new Promise((resolve) => {
        const clickAgain = () => resolve(list.querySelector("button")?.click());
        new MutationObserver(clickAgain).observe(list, {childList: true});
        list.querySelector("button").click();
    })"""
    with running_coop(tmp_path) as coop:
        for kw in 500, 400:
            coop.ask("caps", "add", "feeder", kw)
        log_in(page, coop, coop.token)
        open_dialog(page)
        expect(page.locator("#cap-list button:enabled")).to_have_count(2)
        page.locator("#cap-list").evaluate(click_again_once_the_rows_move)
        expect(page.locator("#caps :disabled")).to_have_count(0)
        assert caps_kw(coop) == [400]


def test_the_dialogs_button_stays_in_place_when_the_list_grows(page, tmp_path):
    with running_coop(tmp_path) as coop:
        log_in(page, coop, coop.token)
        open_dialog(page)
        button = page.get_by_role("button", name="Set the cap")
        before = button.bounding_box()
        coop.ask("caps", "add", "feeder", 500)
        expect(page.locator("#cap-list li")).to_have_count(1)
        assert button.bounding_box() == before


def test_the_page_keeps_still_under_a_click_but_not_under_a_press_that_lasts(page, tmp_path):
    with running_coop(tmp_path) as coop:
        coop.owner_of("feeder")  # With its clock stopped, the page asks only once.
        page.clock.install(time=0)
        page.clock.pause_at(now_s := time.time())
        log_in(page, coop, coop.token)
        expect(page.locator("#masthead")).to_contain_text("Live")
        page.get_by_role("button", name="Emergency cap").hover()
        page.mouse.down()
        page.clock.set_system_time(now_s + 60)  # The banner for stale figures would push the button down.
        page.evaluate("dispatchEvent(new Event('resize'))")
        page.mouse.up()
        assert page.locator("#caps").is_visible()

        page.keyboard.press("Escape")
        page.route("**/api/v1/status*", lambda route: route.abort())
        page.mouse.down()
        page.clock.run_for(3000)
        expect(page.locator("#banner")).to_contain_text("does not answer")


def test_a_token_that_is_typed_into_the_dialog_makes_one_change_only(page, tmp_path):
    with running_coop(tmp_path) as coop:
        log_in(page, coop, coop.ask("operators", "add", "wall", "--viewer")["token"])
        expect(page.locator("#masthead")).to_contain_text("wall")
        page.reload()
        open_dialog(page)
        page.get_by_label("Your token, again").fill(coop.token)
        set_cap(page, 500)
        expect(page.locator("#cap-answer")).to_contain_text("is capped at 500 kW")
        set_cap(page, 400)
        expect(page.locator("#cap-answer")).not_to_contain_text("is capped at 500 kW")
        assert caps_kw(coop) == [500]
        page.get_by_label("Your token, again").fill(coop.token)
        page.keyboard.press("Escape")
        expect(page.locator("#cap-token")).to_have_value("")


def test_the_answer_is_in_the_coops_zone_and_names_a_lower_cap_that_still_holds(page, tmp_path):
    with running_coop(tmp_path) as coop:
        coop.ask("tariff", "locale", "--timezone", "Pacific/Auckland")
        coop.ask("caps", "add", "feeder", 300)
        log_in(page, coop, coop.token)
        expect(page.locator("#masthead")).to_contain_text("Pacific/Auckland")
        open_dialog(page)
        page.get_by_label("From now").select_option("for 1 hour")
        set_cap(page, 500)
        expect(page.locator("#cap-answer")).to_contain_text("is capped at 500 kW")
        (end,) = re.findall(
            "until .* Pacific/Auckland", page.locator("#cap-list li", has_text="500 kW").inner_text()
        )
        answer = page.inner_text("#cap-answer")
        assert end in answer and "UTC" not in answer and "A lower cap still holds: 300 kW" in answer
