"""What the page makes of real live loops' measurements, on a simulated clock, for a co-op in Auckland."""

import re

import pytest
from msgspec.structs import replace
from playwright.sync_api import expect

from lowmere.core.grid.arrays import pack
from lowmere.core.grid.site import Branch, Feeder
from lowmere.core.limits.scales import DAY_PARTS
from lowmere.core.limits.state import CheckState
from tests.deployment.coop import ROOMY
from tests.page.simulated import as_if_farms_answered, simulated_replica

pytestmark = pytest.mark.cluster

METERED = replace(ROOMY, cap_kw=900, metered=True)


def branched(feeder_id: str, farms: int = 20) -> Feeder:
    """Ten of its farms are on a branch of 400 kW."""
    farm = replace(ROOMY.sites[0], share_kw=5.0, import_kw=100.0, export_kw=100.0)
    sites = (replace(farm, site_id=f"{feeder_id}-{n:02}", branch_id="hill" * (n < 10)) for n in range(farms))
    return Feeder(feeder_id, 20_000.0, tuple(sites), branches=(Branch("hill", 400.0),))


def expect_verdict(page, level: str, words: str | re.Pattern) -> None:
    page.reload()
    expect(page.locator("#safety .verdict")).to_have_text(words)
    expect(page.locator("#safety .verdict")).to_have_class(f"verdict state {level}")


def test_a_low_draw_is_not_green_while_the_quarter_hours_mean_is_heading_over_the_cap(page, tmp_path):
    with simulated_replica(tmp_path, METERED) as replica:
        replica.edit = as_if_farms_answered
        replica.do(replica.draw(960, feeder=800))
        replica.open(page)
        expect_verdict(page, "good", "At 89% of the cap")

        replica.do(replica.draw(60, feeder=5000))
        replica.do(replica.draw(60, feeder=800))
        expect_verdict(page, "bad", "This quarter-hour may end over the cap")
        figures = (
            r"The mean so far is 2,\d+ kW. At the present flow it ends at 1,\d+ kW, against a cap of 900"
        )
        expect(page.locator("#safety")).to_contain_text(re.compile(figures))
        expect(page.locator("#safety")).to_contain_text("At 89% of the cap now")

        replica.do(replica.draw(60, feeder=100))
        expect_verdict(page, "warn", "This quarter-hour may end over the cap")
        replica.do(replica.draw(600, feeder=100))
        expect_verdict(page, "good", "At 11% of the cap")


def test_a_viewer_is_told_that_the_view_is_delayed_and_is_never_shown_green(page, tmp_path):
    with simulated_replica(tmp_path, METERED) as replica:
        replica.edit = as_if_farms_answered
        replica.do(replica.draw(1200, feeder=819))
        replica.do(replica.draw(10, feeder=1100))
        replica.open(page, "viewer")
        expect_verdict(page, "unknown", "At 91% of the cap in the last quarter-hour")
        expect(page.locator("#safety")).to_contain_text("This view is delayed")
        expect(page.locator("#masthead")).to_contain_text("Delayed view")
        assert "1,100" not in page.inner_text("main")

        replica.do(replica.draw(40, feeder=1100))
        expect_verdict(page, "bad", "Over the cap now")


def test_a_breach_names_its_branch_and_how_sure_it_is_and_no_other_feeder_hides_a_certain_one(page, tmp_path):
    doubtful = [f"alder-{number}" for number in range(3)]
    with simulated_replica(tmp_path, *map(branched, [*doubtful, "sound", "yew"])) as replica:
        replica.edit = as_if_farms_answered
        replica.do(replica.draw(1810, **dict.fromkeys(doubtful, 50.0), sound=10.0, yew=70.0))
        replica.open(page, feeder_id="alder-0")
        expect_verdict(page, "bad", "Cap of branch hill may have been breached")
        safety = page.locator("#safety")
        figures = r"Possible breach of the cap of branch hill: the mean from 21:15 was 5\d\d kW"
        expect(safety).to_contain_text(re.compile(figures))
        expect(safety).to_contain_text("The whole feeder: At 5% of the cap now")

        hill = page.locator("#limits li", has_text="hill")
        expect(hill).to_contain_text("May be over its cap")

        entries = page.locator("#feeders a")
        expect(entries.first).to_contain_text(re.compile("yew.*Cap of branch hill breached"))
        expect(entries.last).to_contain_text(re.compile("sound.*At 1% of the cap"))
        expect(page.locator("#problems li").first).to_contain_text(re.compile("^yew: on branch hill"))
        page.get_by_role("button", name=re.compile(r"Show all \d+ alarms")).click()
        expect(page.locator("#problems")).to_contain_text("was breached: from 21:00 the measured mean")
        assert "UTC" not in page.inner_text("main")
        for feeder_id, words in (
            ("yew", r"\d+ of 400 kWOver its cap"),
            ("sound", r"\d+ of 400 kW(Under its cap|Binds)"),
        ):
            entries.filter(has_text=feeder_id).click()
            expect(page.locator("#heading h2")).to_have_text(feeder_id)
            expect(hill).to_contain_text(re.compile(f"^hill{words}"))


def test_a_sum_that_is_below_zero_only_by_its_noise_is_not_called_export(page, tmp_path):
    with simulated_replica(tmp_path, branched("feeder")) as replica:
        replica.edit = as_if_farms_answered
        replica.do(replica.draw(960, feeder=0.0))
        while replica.owners["feeder"].live_loop.status(replica.clock.now_s()).draw_kw >= 0:
            replica.do(replica.draw(10, feeder=0.0))
        replica.open(page)
        expect_verdict(page, "good", "At about 0% of the cap")
        replica.do(replica.draw(10, feeder=-50.0))
        expect_verdict(page, "good", "Exporting 5% of the cap")


def with_a_pole(monkeypatch, usual_kw: float, highest_kw: float) -> Feeder:
    """Three of its farms are on a branch of 270 kW, and all have declared these peaks."""
    feeder = branched("feeder")
    sites = [replace(site, branch_id="pole" * (n < 3)) for n, site in enumerate(feeder.sites)]
    ids = [site.site_id for site in sites]
    peaks = dict.fromkeys(ids, pack([usual_kw] * DAY_PARTS))
    state = CheckState(peaks=peaks, highest_kw=dict.fromkeys(ids, highest_kw))
    monkeypatch.setattr("lowmere.replica.monitoring.unmeasured.load_state", lambda _: state)
    return replace(feeder, sites=tuple(sites), branches=(Branch("pole", 270.0),))


def test_a_branch_that_nothing_measures_is_green_only_while_its_farms_peaks_fit(page, tmp_path, monkeypatch):
    with simulated_replica(tmp_path, with_a_pole(monkeypatch, 20.0, 40.0)) as replica:
        replica.edit = as_if_farms_answered
        replica.do(replica.draw(960, feeder=20.0))
        replica.open(page)
        expect_verdict(page, "good", "At 2% of the cap")
        pole = page.locator("#limits li", has_text="pole")

        def cap_at(kw: float) -> list[str]:
            replica.change(page, "feeders/feeder/caps?insist=true", {"cap_kw": kw, "branch_id": "pole"})
            health = replica.change(page, "status", method="GET")
            return [each["kind"] for each in health["alarms"] + health["notices"] if "pole" in each["text"]]

        assert cap_at(100) == ["peaks_over_cap"]
        expect_verdict(page, "unknown", "At 2% of the cap; peaks may not fit the cap of branch pole")
        expect(pole).to_contain_text("declared peaks don't fit")
        assert cap_at(30) == ["over_cap"]
        expect_verdict(page, "bad", "Usual load is over the cap of branch pole")
        expect(page.locator("#troubles p")).to_have_text("1 of 2 limits is in trouble.")
        expect(page.locator("#safety")).to_contain_text("That does not cover branch pole")


def test_only_a_flow_that_reads_near_its_cap_is_said_to_be_maybe_over_it(page, tmp_path):
    feeder = replace(branched("feeder"), export_cap_kw=60.0, branches=(Branch("hill", 250.0),))
    with simulated_replica(tmp_path, feeder) as replica:
        replica.edit = as_if_farms_answered
        replica.do(replica.draw(960, feeder=0.5))
        replica.open(page)
        expect_verdict(page, "unknown", "At 0% of the cap; not proved to be under the export cap")
        assert "may be over" not in page.inner_text("main").lower()
        hill = page.locator("#limits li", has_text="hill")
        for kw, words in (20.0, "Reads under its cap, but may be over"), (30.0, "May be over its cap"):
            replica.do(replica.draw(20, feeder=kw))
            page.reload()
            expect(hill).to_contain_text(words)


@pytest.mark.parametrize("minor", [{"is_cap_unchecked": True}, {"refusals": 3}, {"silent": 9}], ids=str)
def test_a_flow_that_reads_over_its_cap_takes_the_headline_from_a_minor_state(page, tmp_path, minor):
    with simulated_replica(tmp_path, branched("feeder")) as replica:
        replica.edit = lambda feeder: replace(as_if_farms_answered(feeder), **minor)
        replica.do(replica.draw(960, feeder=10.0))
        replica.do(replica.draw(20, feeder=45.0))
        replica.open(page)
        expect_verdict(page, "warn", "May be over the cap of branch hill")


TIMES = [
    ("612 kW at 05:30 UTC", "overload_forecast", "2024-10-04T08:00Z", "612 kW at 18:30"),
    # Auckland's clocks go forward at 14:00 UTC on 28 September 2024.
    ("612 kW at 13:30 UTC", "overload_forecast", "2024-09-28T13:10Z", "612 kW at 01:30"),
    ("612 kW at 12:30 UTC", "overload_forecast", "2024-09-28T13:10Z", "612 kW at 01:30"),
    ("from 13:45 UTC the mean", "cap_breached", "2024-09-28T14:10Z", "from 01:45 the mean"),
    ("until 2024-10-04 12:00 UTC", "", "2024-10-04T08:00Z", "until 2024-10-05 01:00 Pacific/Auckland"),
    (
        "2024-10-04 08:00:00 to 2024-10-04 09:00:00 UTC",
        "",
        "2024-10-04T08:00Z",
        "2024-10-04 21:00 to 2024-10-04 22:00 Pacific/Auckland",
    ),
    ("cheap from 23:00 to 07:00", "", "2024-10-04T08:00Z", "cheap from 23:00 to 07:00"),
]


def test_the_servers_times_in_utc_are_shown_in_the_coops_zone(page, tmp_path):
    convert = """async ([text, kind, at]) => {
        const { alarmText, unixOf, useZone } = await import("/page/format.js");
        useZone("Pacific/Auckland", unixOf(at));
        return alarmText({ kind, text });
    }"""
    with simulated_replica(tmp_path, ROOMY) as replica:
        page.goto(f"{replica.url}/page/alarms.html")
        assert [page.evaluate(convert, each[:3]) for each in map(list, TIMES)] == [each[3] for each in TIMES]
