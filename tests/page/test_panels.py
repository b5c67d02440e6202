"""The page's other panels, its dialog and its layout, on a simulated clock, for a co-op in Auckland."""

import re
import zlib
from datetime import date

import pytest
from msgspec.structs import replace
from playwright.sync_api import expect

from lowmere.core.protocol.codec import encode
from lowmere.core.protocol.messages import HealthReport
from lowmere.core.protocol.savings import DaysSaving
from lowmere.store import layout
from lowmere.store.feeder_log import read_evidence
from tests.deployment.coop import FEEDER
from tests.page.simulated import as_if_farms_answered, simulated_replica
from tests.page.test_verdicts import METERED, branched, expect_verdict

pytestmark = pytest.mark.cluster


async def sum_saving(replica, round: int, day: date, money: float) -> None:
    """As if this round's secure sum had held that day's saving."""
    await replica.decide(round)
    (evidence,) = await read_evidence(replica.store, "feeder", round, 1)
    summed = replace(evidence, saving=DaysSaving(day, money, 20.0, "NZD", 9))
    replica.store.put(layout.FeederKeys("feeder").evidence(round), zlib.compress(encode(summed)))


def test_no_saving_is_given_for_a_day_before_the_coop_or_within_its_noise(page, tmp_path):
    with simulated_replica(tmp_path, FEEDER) as replica:
        replica.do(sum_saving(replica, 1, date(2024, 10, 3), -55.0))
        replica.open(page)
        money = page.locator("#money")
        expect(money).to_contain_text("No figure yet")

        replica.do(sum_saving(replica, 4, date(2024, 10, 4), -12.0))
        page.reload()
        expect(money.locator("b")).to_have_text("Too small to tell")
        expect(money).to_contain_text("± NZ$40, on 2024-10-04, by 9 of 9 farms")

        replica.do(sum_saving(replica, 4, date(2024, 10, 4), 120.0))
        replica.change(page, "farms/farm-8", method="DELETE")
        replica.edit = lambda feeder: replace(feeder, last=replace(feeder.last, checked=9))
        page.reload()
        expect(money.locator("b")).to_have_text("NZ$120")
        expect(money).to_contain_text("by 9 farms (8 listed now)")
        assert "9 of 8" not in page.inner_text("main")


def test_a_farm_that_was_added_and_never_invited_has_never_been_heard(page, tmp_path):
    async def acknowledge() -> None:
        owner = replica.owners["feeder"]
        owner.acknowledged |= {site.site_id: 1 for site in FEEDER.sites}
        await replica.record_progress()

    with simulated_replica(tmp_path, FEEDER) as replica:
        replica.do(acknowledge())
        figures = {"battery_kwh": 100, "battery_kw": 50, "efficiency": 0.95, "wear_per_kwh": 0.03}
        farm = {"site_id": "new", "feeder_id": "feeder", "share_kw": 50, "import_kw": 70, **figures}
        replica.change(page, "farms", farm)
        replica.do(replica.take_over("feeder"))
        replica.do(replica.decide(2))
        replica.open(page)
        expect(page.locator("#farms")).to_contain_text("farm-0 (last in the round of 21:00")
        expect(page.locator("#farms")).to_contain_text("new (never heard)")


def test_a_fault_alarm_names_the_farm_that_is_at_fault_now_with_its_own_time_and_a_next_step(page, tmp_path):
    async def report(site_id: str, *faults: str) -> None:
        replica.owners["feeder"].new_reports[site_id] = HealthReport("1.0", faults)
        await replica.record_progress()
        await replica.date_alarms()
        await replica.draw(120)

    with simulated_replica(tmp_path, FEEDER) as replica:
        replica.do(report("farm-1", "meter"))
        replica.do(report("farm-2", "meter"))
        replica.do(report("farm-1"))
        replica.open(page)
        alarm = page.locator("#problems li", has_text="a fault is reported")
        expect(alarm).to_contain_text("farm-2 (meter;")
        expect(alarm).to_contain_text("Since 21:02, 4 min ago")
        expect(alarm).to_contain_text("lowmere farm status")
        assert "farm-1" not in alarm.inner_text()
        expect(page.locator("#farms")).to_contain_text("farm-2 (meter) since 21:02")


def test_a_revoked_farm_leaves_the_verdict_green_and_a_silent_one_does_not(page, tmp_path):
    with simulated_replica(tmp_path, METERED) as replica:
        replica.edit = lambda feeder: replace(as_if_farms_answered(feeder), silent=1, in_fallback=1)
        replica.do(replica.draw(960, feeder=450))
        replica.open(page)
        expect_verdict(page, "warn", "1 farm in fallback")
        replica.change(page, "farms/farm-3/revoke")
        expect_verdict(page, "good", "At 50% of the cap")
        expect(page.locator("#feeders a")).to_contain_text("9 farms · 1 revoked")


def test_a_new_coop_with_no_farms_raises_nothing_after_many_refused_rounds(page, tmp_path):
    """Shares fill the cap, so what is assumed of farms that have not reported is well over it."""
    with simulated_replica(tmp_path, replace(FEEDER, cap_kw=450)) as replica:
        for round in range(2, 6):
            replica.do(replica.decide(round))
        replica.open(page)
        expect_verdict(page, "unknown", "Waiting for farms")
        expect(page.locator("#rounds h2")).to_contain_text("5 refused")
        expect(page.locator("#room :is(.bad, rect.over)")).to_have_count(0)
        assert [each["kind"] for each in replica.change(page, "status", method="GET")["notices"]] == [
            "no_prices"
        ]


def test_the_dialog_ends_a_cap_when_asked_and_drops_its_last_answer_while_the_replica_hangs(page, tmp_path):
    with simulated_replica(tmp_path, FEEDER) as replica:
        replica.do(replica.draw(600))
        replica.open(page)
        page.get_by_role("button", name="Emergency cap").click()
        page.get_by_label("From now").select_option("for 4 hours")
        page.get_by_label("Cap, in kW").fill("500")
        page.get_by_role("button", name="Set the cap").click()
        answer = page.locator("#cap-answer")
        expect(answer).to_contain_text(re.compile("500 kW.* until 2024-10-05 01:10 Pacific/Auckland"))

        page.route("**/api/v1/revision", lambda route: None)
        page.get_by_label("Cap, in kW").fill("400")
        page.get_by_role("button", name="Set the cap").click()
        expect(answer).to_have_text("Waiting for the replica. This change is not confirmed yet.")
        page.unroute_all(behavior="ignoreErrors")


@pytest.fixture(scope="class")
def replica(tmp_path_factory):
    feeders = [branched("big", 80), *(branched(f"kaikoura-coast-{number}") for number in range(12))]
    with simulated_replica(tmp_path_factory.mktemp("many"), *feeders) as replica:
        replica.do(replica.draw(910, **{feeder.feeder_id: 50.0 for feeder in feeders}))
        yield replica


class TestManyFeeders:
    """Each has a long verdict, and the first has 80 silent farms."""

    def test_a_long_verdict_squeezes_no_name_and_silent_farms_are_folded(self, page, replica):
        page.set_viewport_size({"width": 1366, "height": 800})
        replica.open(page, feeder_id="big")
        expect(page.locator("#feeders a").nth(3)).to_be_in_viewport()
        heights = page.locator("#feeders b").evaluate_all("all => all.map(each => each.offsetHeight)")
        assert max(heights) < 25, "one line each"
        assert page.evaluate("document.documentElement.scrollHeight") < 3200

        silent = page.locator("#farms li", has_text="power and line")
        silent.get_by_text("Show 80 farms").click()
        page.evaluate("dispatchEvent(new Event('resize'))")  # The page is drawn again.
        expect(silent.get_by_text("big-00 (never heard)")).to_be_visible()
        assert silent.bounding_box()["height"] < 350

    def test_on_a_phone_a_tapped_feeders_verdict_comes_into_view(self, page, replica):
        page.set_viewport_size({"width": 360, "height": 640})
        replica.open(page)
        page.locator("#feeders a", has_text="kaikoura-coast-9").click()
        expect(page.locator("#heading h2")).to_have_text("kaikoura-coast-9")
        expect(page.locator("#safety .verdict")).to_be_in_viewport()
        assert page.evaluate("document.documentElement.scrollWidth") <= 360

    def test_a_quarter_hour_that_the_unannounced_cut_closes_names_the_remedy(self, page, replica):
        replica.open(page, feeder_id="big")
        expect(page.locator("#terms")).to_contain_text("lowmere feeders set-check big --firm-cap-kw KW")

    def test_an_alarms_links_open_the_manual_at_that_alarm_and_every_link_in_it_leads_somewhere(
        self, page, replica
    ):
        replica.open(page)
        links = page.locator("#problems li").first.get_by_role("link")
        targets = {link.inner_text(): link.get_attribute("href") for link in links.all()}
        for words, heading in (
            ("More on over_cap", "over_cap"),
            ("an emergency", "An emergency on"),
        ):
            page.goto(replica.url + targets[words])
            expect(page.locator(":target")).to_be_in_viewport()
            expect(page.locator(":target")).to_contain_text(heading)

        anchors, wanted = set(), set()
        for path in "/page/alarms.html", "/page/runbook.html":
            page.goto(replica.url + path)
            anchors |= {path, *(f"{path}#{each.get_attribute('id')}" for each in page.locator("[id]").all())}
            hrefs = page.locator("a").evaluate_all("all => all.map(each => each.pathname + each.hash)")
            wanted |= set(hrefs)
            assert "](" not in page.inner_text("body")
        assert wanted <= anchors
