"""The page's verdict on a feeder is green only with a fresh measurement under every cap."""

import re

import pytest
from playwright.sync_api import expect

from tests.deployment.coop import eventually, running_coop
from tests.page.test_page import log_in, posting_readings, running_farms

pytestmark = pytest.mark.cluster


def cap(kind, kw, cap_kw, verdict):
    figures = {"kw": kw, "cap_kw": cap_kw, "least_kw": kw, "most_kw": kw, "verdict": verdict}
    return figures | {"kind": kind, "branch_id": "mill" * (kind == "branch"), "binds": False}


HALF = cap("import", 300, 600, "under")
CASES = [
    ([HALF, cap("branch", 200, 700, "under")], "good", "At 50% of the cap"),
    ([cap("import", 702, 600, "may_be_over")], "warn", "May be over the cap"),
    ([cap("import", 570, 600, "may_be_over")], "unknown", "At 95% of the cap; may be over the cap"),
    ([HALF, cap("branch", 878, 700, "over")], "bad", "Over the cap of branch mill now"),
    ([HALF, cap("branch", None, 700, "not_measured")], "warn", "No live reading for the cap of branch mill"),
    (
        [cap("import", -87, 600, "under"), cap("export", 87, 150, "under")],
        "good",
        "Exporting 58% of the export cap",
    ),
    ([cap("import", -187, 600, "under"), cap("export", 187, 150, "over")], "bad", "Over the export cap now"),
]


def test_the_verdict_follows_the_servers_on_every_cap(page, tmp_path):
    shown = [HALF]

    def with_those_caps(value):
        if isinstance(value, list):
            return [*map(with_those_caps, value)]
        if isinstance(value, dict) and "why_no_signal" in value:
            caps = [value["caps"][0] | each for each in shown]
            return value | {"draw_kw": caps[0]["kw"], "caps": caps, "constraints": caps[1:]}
        return (
            {key: with_those_caps(each) for key, each in value.items()} if isinstance(value, dict) else value
        )

    with running_coop(tmp_path) as coop, running_farms(coop), posting_readings(coop, 300):
        log_in(page, coop, coop.token)
        verdict = page.locator("#safety .verdict")
        expect(verdict).to_have_text("At 50% of the cap")
        answers = re.compile(r"/api/v1/(status|feeders/feeder)(\?|$)")
        page.route(answers, lambda route: route.fulfill(json=with_those_caps(route.fetch().json())))
        for caps, level, words in CASES:
            shown[:] = caps
            expect(verdict).to_have_text(words)
            expect(verdict).to_have_class(re.compile(level))
        page.unroute_all(behavior="ignoreErrors")

        script = page.locator("script[src]").first.get_attribute("src").replace("main", "standing")
        words = "async ([url, kind]) => (await import(new URL(url, location)))"
        words += ".standing({last: {alarms: [{kind}]}})"
        for kind, expected in ("meter_fault", "Meter fault"), ("export_cap_unheld", "Export cap at risk"):
            assert page.evaluate(words, [script, kind]) == {"level": "bad", "words": expected}


def test_a_refusal_under_a_new_cap_keeps_its_reason_and_is_not_put_down_to_an_earlier_cap(page, tmp_path):
    with running_coop(tmp_path) as coop:
        coop.ask("caps", "add", "feeder", 300)
        eventually(lambda: (coop.status()[1]["feeders"][0]["last"] or {}).get("cap_kw") == 300)
        assert "refused, leaving the cap in force UNCHECKED" in coop.run("status").stdout
        log_in(page, coop, coop.token)
        expect(page.locator("#safety")).to_contain_text(
            re.compile("was refused. No secure sum.* until a round can check the cap in force")
        )


def test_an_order_to_hold_to_shares_still_shows_after_three_refused_rounds(page, tmp_path):
    with running_coop(tmp_path) as coop:
        coop.ask("to-share", "feeder")
        eventually(lambda: coop.status()[1]["feeders"][0]["refusals"] >= 3)
        log_in(page, coop, coop.token)
        expect(page.locator("#feeders a")).to_contain_text(
            re.compile(r"Held to shares, and \d+ rounds refused")
        )
