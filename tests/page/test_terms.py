"""The terms that `lowmere why` and the page show for real rounds, added up as an engineer would."""

import json
import re

import pytest
from playwright.sync_api import expect

from lowmere.core.limits.inequality import TERM_WORDS
from tests.deployment.control_system import posting_readings
from tests.deployment.coop import ROOMY, eventually, running_coop
from tests.deployment.farms import running_farms
from tests.page.test_page import log_in

pytestmark = pytest.mark.cluster


def audited(coop, round: int, *options: str) -> list[dict[str, float]]:
    """Each column of `lowmere why` by its labels, once its lines have been found to add up."""
    text = coop.run("why", "feeder", round, *options).stdout
    rows = re.findall(r"^[ +=] +([A-Z].*?)((?: +-?\d+\.\d\b)+)", text, re.MULTILINE)
    labels, figures = [label for label, _ in rows], [map(float, cells.split()) for _, cells in rows]
    columns = [dict(zip(labels, column, strict=True)) for column in zip(*figures, strict=True)]
    for kw in columns:
        added_kw = [kw[each.label] for each in TERM_WORDS.values() if each.part != "margin"]
        margin_kw = sum(kw[each.label] for each in TERM_WORDS.values() if each.part == "margin")
        assert kw["Margin"] == pytest.approx(margin_kw, abs=0.3)
        assert kw["Total"] == pytest.approx(sum(added_kw) + kw["Margin"], abs=0.4)
        assert kw["Spare"] == pytest.approx(kw["Cap"] - kw["Total"], abs=0.2)
    return columns


def first_round(coop, is_wanted) -> dict:
    def latest() -> dict | None:
        found = coop.run("why", "feeder", "--json")
        return json.loads(found.stdout) if found.returncode in (0, 1) else None

    return eventually(lambda: (found := latest()) and is_wanted(found) and found)


def has_a_sale_and_is_open(found: dict) -> bool:
    """At 17:40. A closed slot has no margin."""
    return found["outcome"] == "published" and found["firm"]["allowance"][70] is not None


def hold_rounds(page, round: int) -> None:
    """The page's table lists only this round, which new ones would otherwise move, and then push out."""

    def only_that(route) -> None:
        listed = route.fetch(url=route.request.url.partition("?")[0] + "?limit=500").json()
        route.fulfill(json=[each for each in listed if each["round"] == round])

    page.route("**/rounds?*", only_that)


def test_the_terms_add_up_with_no_sum_for_both_allowances_and_in_a_refusal(page, tmp_path):
    with running_coop(tmp_path, feeders=[ROOMY]) as coop:
        coop.ask("feeders", "set-check", "feeder", "--safety", 1.5)
        no_sum = first_round(coop, lambda found: found["safety"] == 1.5)
        firm, _ = audited(coop, no_sum["round"])
        assert firm["Checked farms' draw"] == 0 and no_sum["summed_kw"] == []
        assert firm["Total"] == pytest.approx(no_sum["checked_peak_kw"], abs=0.1)
        assert coop.run("why", "feeder", "--at", "25:00").returncode == 2
        log_in(page, coop, coop.token)
        expect(page.locator("#terms")).to_contain_text("With no sum")

        with running_farms(coop, ROOMY.sites), posting_readings(coop, 180):
            both = first_round(coop, has_a_sale_and_is_open)
            hold_rounds(page, both["round"])
            tightest_kw = max(each["Total"] for each in audited(coop, both["round"]))
            assert tightest_kw == pytest.approx(both["checked_peak_kw"], abs=0.1)
            firm, bold = audited(coop, both["round"], "--at", "17:40")
            assert firm["Margin"] > 0
            assert firm["Total"] == pytest.approx(both["summed_kw"][70] + both["reserve_kw"][70], abs=0.2)

            # The page follows the latest round, and stays only on an earlier one.
            first_round(coop, lambda found: found["round"] > both["round"])
            expect(page.locator("#rounds tbody tr td:first-child")).to_have_text([str(both["round"])])
            page.locator("#rounds tbody").get_by_role("link", name=str(both["round"]), exact=True).click()
            expect(page.get_by_role("link", name="Back to the latest")).to_be_visible()
            expect(page.locator("#terms h2")).to_contain_text(f"round {both['round']},")
            page.locator('#day a[href$="at=03%3A15"] rect').click()
            expect(page.locator("#slot")).to_have_value("03:15")
            page.select_option("#slot", "17:30")
            expect(page.locator("#terms h2")).to_contain_text(f"round {both['round']}, at 17:30")
            for label in [*(each.label for each in TERM_WORDS.values()), "Total"]:
                cells = page.locator("#terms tr", has_text=re.compile(f"^([+=] )?{label} ")).locator("td")
                after_worst_day = cells.all_inner_texts()[bool(both["firm"]["why"][70]) :]
                assert [float(each) for each in after_worst_day] == [firm[label], bold[label]]
            page.set_viewport_size({"width": 360, "height": 740})
            eventually(lambda: page.evaluate("document.documentElement.scrollWidth") <= 360)

            coop.ask("caps", "add", "feeder", 100)
            refused = first_round(coop, lambda found: found["summed_kw"] and found["outcome"] == "refused")
            assert min(each["Spare"] for each in audited(coop, refused["round"])) < 0
            why = refused["firm"]["why"][70]
            total_kw, over_kw, *parts_kw = (
                float(each.replace(",", "")) for each in re.findall(r"\d[\d,]*", why)
            )
            assert (
                "may not charge" in why and "guard" in why and total_kw - over_kw == pytest.approx(100, abs=1)
            )
            assert sum(parts_kw) == pytest.approx(total_kw, abs=5)
            assert why in " ".join(
                coop.run("why", "feeder", refused["round"], "--at", "17:40").stdout.split()
            )
            page.unroute_all(behavior="ignoreErrors")
            page.evaluate("location.hash = ''")
            expect(page.locator("#terms .why")).to_contain_text("over the cap: ")
            shown = page.inner_text("#terms").replace(",", "")
            said_kw, tabled_kw = (
                re.search(rf"{words}\s+([\d.]+)", shown)[1] for words in ("comes to", "Total")
            )
            assert float(tabled_kw) == pytest.approx(float(said_kw), abs=1)
            assert page.evaluate("document.documentElement.scrollWidth") <= 360
            expect(page.locator("#day rect.closed")).to_have_count(96)
