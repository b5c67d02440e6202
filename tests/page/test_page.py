"""The page of real replicas on the wall clock, over TLS."""

import contextlib
import json
import re
import time
from datetime import datetime
from urllib.parse import quote
from zoneinfo import ZoneInfo

import pytest
from msgspec.structs import replace
from playwright.sync_api import Error, expect

from lowmere.core.grid.site import Feeder
from lowmere.core.protocol.messages import HealthReport
from tests.deployment.control_system import posting_readings
from tests.deployment.coop import FEEDER, QUICK, ROOMY, SITES, Coop, eventually, running_coop
from tests.deployment.farms import running_farms, spoiling
from tests.deployment.test_monitoring import get
from tests.deployment.test_signatures import make_unwritable
from tests.page.browser import never_give_up

pytestmark = pytest.mark.cluster

FAULTY = HealthReport("0.0.1", ("meter", "battery"))
MARKUP = "<img src=x onerror=alert(1)> & #?%"


def log_in(page, coop: Coop, token: str, gives_up: bool = False) -> None:
    """Unless it `gives_up`, the page waits for a slow replica as long as the test does."""
    url = coop.servers[0].api_url
    if not gives_up:
        never_give_up(page)

    def is_ready() -> bool:
        with contextlib.suppress(Error):
            return page.request.get(f"{url}/readyz").ok
        return False

    eventually(is_ready)
    page.goto(url)
    page.get_by_label("Operator's token").fill(token)
    page.get_by_role("button", name="Log in").click()


def test_nothing_is_shown_without_a_login_and_the_cookie_can_only_read(page, tmp_path):
    with running_coop(tmp_path) as coop:
        api = f"{coop.servers[0].api_url}/api/v1"
        log_in(page, coop, "0123abcd")
        expect(page.locator("#login-refusal")).to_contain_text("not known")
        expect(page.locator("#room")).to_be_hidden()
        assert page.request.get(f"{api}/status").status == 401

        log_in(page, coop, coop.token)
        expect(page.locator("#masthead")).to_contain_text("engineer")
        (cookie,) = page.context.cookies()
        assert (cookie["httpOnly"], cookie["sameSite"], cookie["secure"]) == (True, "Strict", True)
        as_token = {"Authorization": f"Bearer {cookie['value']}"}
        assert page.request.get(f"{api}/status").status == 200
        assert page.request.get(f"{api}/status", headers=as_token).status == 401
        assert page.request.get(f"{api}/backup").status == 401
        assert page.request.post(f"{api}/operators", data={"name": "intruder"}).status == 401

        page.get_by_role("button", name="Log out").click()
        expect(page.locator("#login")).to_be_visible()
        assert page.request.get(f"{api}/status").status == 401

        log_in(page, coop, coop.ask("operators", "add", "visitor")["token"])
        expect(page.locator("#masthead")).to_contain_text("visitor")
        coop.ask("operators", "remove", "visitor")
        expect(page.locator("#login")).to_be_visible()


def many_feeders() -> list[Feeder]:
    def feeder(number: int, feeder_id: str) -> Feeder:
        sites = tuple(replace(site, site_id=f"{site.site_id}-{number}") for site in SITES)
        return Feeder(feeder_id, 100_000, sites)

    return [feeder(*each) for each in enumerate([MARKUP, *(f"feeder-{number}" for number in range(1, 110))])]


def test_110_feeders_with_short_rounds_all_get_signed_outcomes_and_are_listed_worst_first(page, tmp_path):
    """A busy machine may leave any overdue, so the order is held against the states that are shown."""
    feeders = many_feeders()

    def signed_rounds(feeder: Feeder) -> list[dict]:
        path = f"/api/v1/feeders/{quote(feeder.feeder_id, safe='')}/rounds"
        status, body = coop.request("GET", path, coop.token)
        rounds = json.loads(body) if status == 200 else []
        assert all(each["outcome"] != "published" and not each["sites_checked"] for each in rounds)
        return [each for each in rounds if each["outcome"] == "refused"]

    with running_coop(tmp_path, feeders=feeders, round_s=10) as coop:
        coop.ask("to-share", "feeder-77")
        for feeder in feeders:
            eventually(lambda feeder=feeder: len(signed_rounds(feeder)) >= 3, 480)
        log_in(page, coop, coop.token)
        entries = page.locator("#feeders a")
        expect(entries).to_have_count(110)

        read = "all => all.map(a => [a.querySelector('b').innerText, a.querySelector('.state').classList[1]])"
        shown = dict(entries.evaluate_all(read))
        assert shown.keys() == {feeder.feeder_id for feeder in feeders}
        assert [*shown.values()] == sorted(shown.values(), key=["bad", "warn", "unknown"].index)
        assert shown["feeder-77"] != "unknown"
        assert {name for name, level in shown.items() if level == "warn"} <= {"feeder-77"}
        page.evaluate("location.hash = 'feeder=feeder-77'")
        expect(page.locator("#heading")).to_contain_text("Farms sent to their shares")


def test_the_worst_of_110_feeders_comes_first_and_any_can_be_found_on_a_phone(page, tmp_path):
    with running_coop(tmp_path, feeders=many_feeders(), round_s=3600) as coop:
        # The others are only waiting for their farms, which is less grave.
        coop.ask("to-share", "feeder-77")
        page.set_viewport_size({"width": 360, "height": 740})
        log_in(page, coop, coop.token)
        entries = page.locator("#feeders a")
        expect(entries).to_have_count(110)
        expect(entries.first).to_contain_text("feeder-77")
        expect(entries.first).to_contain_text("Held to shares")

        coop.ask("pause")
        page.get_by_label("Filter the feeders").fill("ONERROR")
        expect(entries).to_have_count(1)
        entries.click()
        expect(page.locator("#heading h2")).to_have_text(MARKUP)
        expect(page.locator("#heading")).to_contain_text("Publishing paused")
        expect(page.locator("#farms")).to_contain_text("farm-8-0")
        assert page.locator("main img").count() == 0
        assert page.evaluate("document.documentElement.scrollWidth") <= 360

        page.get_by_label("Filter the feeders").fill("farm-8-42")
        page.keyboard.press("Enter")
        expect(page.locator("#heading h2")).to_have_text("feeder-42")


def test_the_page_says_when_its_replica_is_silent_or_has_no_quorum(page, tmp_path):
    with running_coop(tmp_path, replicas=3) as coop:
        log_in(page, coop, coop.token, gives_up=True)
        page.route("**/readyz", lambda route: route.abort())  # It stays, however slowly its replica recovers.
        banner, replicas = page.locator("#banner"), page.locator("#replicas")
        expect(replicas).to_contain_text("3 of 3 voting")
        expect(page.locator("#heading")).to_contain_text("feeder")

        with paused(coop.replicas):
            expect(banner).to_contain_text("does not answer")
            expect(page.locator("#masthead")).to_contain_text("Stale")
        expect(banner).to_be_hidden()

        with paused(coop.replicas[1:]):
            expect(page.locator("#masthead")).to_contain_text("No quorum")
            expect(page.locator("#feeder")).to_have_css("filter", "grayscale(1)")
            page.reload()
            expect(banner).to_contain_text("The store has no quorum")
            expect(replicas.get_by_text("silent")).to_have_count(2)
        expect(banner).to_be_hidden()
        expect(page.locator("#safety")).to_be_visible()


def test_the_page_moves_to_a_ready_replica_when_its_own_hangs(page, tmp_path):
    with running_coop(tmp_path, replicas=3) as coop:
        eventually(lambda: len(coop.status()[1].get("pages", ())) == 3)
        log_in(page, coop, coop.token, gives_up=True)
        page.route("**/readyz", lambda route: route.abort())  # until the banner has been read
        page.locator("#feeders a").click()
        with paused(coop.replicas[:1]):
            expect(page.locator("#banner")).to_contain_text(re.compile("does not answer.*Open replica-1"))
            page.unroute_all(behavior="ignoreErrors")
            expect(page.locator("#login-moved")).to_be_visible()
            expect(page.locator("#login")).to_contain_text(re.compile("Replica replica-[12]"))
            assert "feeder=feeder" in page.url and coop.token not in page.url
            page.get_by_label("Operator's token").fill(coop.token)
            page.get_by_role("button", name="Log in").click()
            expect(page.locator("#masthead")).to_contain_text(re.compile("Live · replica-[12]"))


@pytest.mark.parametrize("width", [1280, 360])
def test_an_operator_sets_and_cancels_a_cap_and_a_viewer_cannot(page, tmp_path, width):
    def set_cap(kw: int) -> None:
        page.get_by_label("Cap, in kW").fill(str(kw))
        page.get_by_role("button", name="Set the cap").click()

    with running_coop(tmp_path) as coop:
        page.set_viewport_size({"width": width, "height": 740})
        log_in(page, coop, coop.token)
        answer = page.locator("#cap-answer")
        page.get_by_role("button", name="Emergency cap").click()
        page.get_by_label("From now").select_option("for 4 hours")
        set_cap(300)
        expect(answer).to_contain_text("is capped at 300 kW")
        (cap,) = coop.ask("caps", "list", "feeder")
        assert cap["end"]
        set_cap(3)
        expect(answer).to_contain_text("Nothing was changed")
        page.get_by_role("button", name="It is meant").click()
        expect(page.locator("#cap-list li")).to_have_count(2)

        page.reload()
        page.get_by_role("button", name="Emergency cap").click()
        viewer = coop.ask("operators", "add", "onlooker", "--viewer")["token"]
        for token, words in (viewer, "may only look"), (coop.token, "is cancelled"):
            page.get_by_label("Your token, again").fill(token)
            page.locator("#cap-list li", has_text="300 kW").get_by_role("button").click()
            expect(answer).to_contain_text(words)
        assert [cap["cap_kw"] for cap in coop.ask("caps", "list", "feeder")] == [3]
        assert page.evaluate("document.documentElement.scrollWidth") <= width


def test_a_notice_says_since_when_in_local_time_and_what_to_do(page, tmp_path):
    with running_coop(tmp_path) as coop:
        coop.ask("tariff", "locale", "--timezone", "Asia/Kathmandu")
        log_in(page, coop, coop.token)
        since_s = eventually(lambda: coop.status()[1]["since_s"].get("no_prices "))
        since = datetime.fromtimestamp(since_s, ZoneInfo("Asia/Kathmandu"))
        notice = page.locator("#notices li", has_text="no_prices").locator("p")
        expect(notice).to_contain_text(re.compile(f"Since {since:%H:%M}, .* ago. .*lowmere tariff"))
        expect(page.locator("#masthead")).to_contain_text("Asia/Kathmandu")
        expect(page.locator("#farms")).to_contain_text("farm-0 (never heard)")


@contextlib.contextmanager
def paused(replicas):
    with contextlib.ExitStack() as stack:
        for replica in replicas:
            replica.pause()
            stack.callback(replica.pause, False)
        yield


def test_the_page_names_a_faulty_farm_and_counts_versions(page, tmp_path):
    with running_coop(tmp_path) as coop, running_farms(coop, reports={"farm-3": FAULTY}):
        log_in(page, coop, coop.token)
        expect(page.locator("#farms")).to_contain_text("farm-3 (battery, meter)")
        expect(page.locator("#farms")).to_contain_text("1 on 0.0.1 · 8 not reported")
        expect(page.locator("#feeders")).to_contain_text("1 faulty")
        expect(page.locator("#problems")).to_contain_text("a fault is reported by 1 of 9 farms")


def test_the_page_says_who_was_named_and_why(page, tmp_path):
    with running_coop(tmp_path) as coop, running_farms(coop) as farms:
        spoiling(farms[3], "garbage")
        log_in(page, coop, coop.token)
        named = page.locator("#farms li", has_text="Named in round")
        expect(named).to_contain_text("fits its connection")
        expect(named.locator(".names")).to_have_text("farm-3")
        expect(page.locator("#safety .verdict")).to_have_text("1 farm named")
        expect(page.locator("#rounds tbody tr").first).to_contain_text("named 1 of 9 farms")
        expect(page.locator("#problems")).to_contain_text("named 1 of 9 farms as at fault")


def test_the_draw_is_shown_only_while_it_is_measured(page, tmp_path):
    with running_coop(tmp_path) as coop, running_farms(coop, has_ticks=True):
        log_in(page, coop, coop.token)
        live, verdict = page.locator("#live"), page.locator("#safety .verdict")
        expect(page.locator("#safety")).to_contain_text("was published")
        expect(verdict).to_have_text("No live reading")
        expect(live).to_contain_text("The farms have given no fresh sum")

        with posting_readings(coop, 420) as posting:
            expect(live).to_contain_text("420 kW")
            expect(page.locator("#signal .verdict")).to_contain_text("Increment")
            expect(page.locator("#signal")).to_contain_text("Awarded")
            page.set_viewport_size({"width": 360, "height": 740})
            eventually(lambda: page.evaluate("document.documentElement.scrollWidth") <= 360)
            posting.kw = 700
            expect(verdict).to_have_text("Over the cap now")
            expect(page.locator("#signal")).to_contain_text("Batteries are asked to relieve the feeder")
            coop.ask("caps", "add", "feeder", 300)
            expect(page.locator("#heading")).to_contain_text("cap 300 kW")
            expect(live.locator(".tally")).to_contain_text("300 kW")

            with paused(coop.replicas):
                expect(live).to_contain_text("No live reading")
                expect(page.locator("#signal .verdict")).to_have_text("Not known")
            expect(live.locator(".tally")).to_contain_text("700 kW")
            posting.kw = None
            expect(live).to_contain_text("No meter has a fresh reading")
            expect(live.locator(".tally")).to_have_count(0)


def test_a_feeder_with_no_meter_shows_the_farms_sum_its_reserves_and_its_export(page, tmp_path):
    each_kw = [20.0]
    with (
        running_coop(tmp_path, feeders=[replace(ROOMY, guard="declared")]) as coop,
        running_farms(coop, ROOMY.sites, draw_kw=lambda: each_kw[0]),
    ):
        log_in(page, coop, coop.token)
        live, signal = page.locator("#live"), page.locator("#signal")
        expect(live.locator("h2")).to_contain_text("the farms' sum")
        expect(page.locator("#safety")).to_contain_text(
            re.compile(r"At \d+% of the cap\s*[Nn]ow, by the farms' sum")
        )
        expect(signal).to_contain_text("Guard against one false draw")
        expect(signal).to_contain_text("Two would free reserves of up to")
        assert " of 600 kW" not in page.inner_text("#safety")
        each_kw[0] = -50.0
        expect(page.locator("#safety .verdict")).to_contain_text(re.compile(r"Exporting \d+% of the cap"))
        expect(live.locator(".tally")).to_contain_text("kW out")

        page.get_by_role("button", name="Log out").click()
        expect(page.locator("#login")).to_be_visible()
        log_in(page, coop, coop.ask("operators", "add", "onlooker", "--viewer")["token"])
        expect(signal).to_contain_text("viewers are not shown them")
        expect(live).not_to_contain_text("exported now")


def test_a_cap_that_no_round_has_checked_voids_the_awards_and_the_last_rounds_word(page, tmp_path):
    patient = replace(QUICK, upload_window_s=60, grace_s=60)  # so that the one round waits for the farms
    with (
        running_coop(tmp_path, feeders=[replace(ROOMY, metered=True)], round_s=3600, timings=patient) as coop,
        running_farms(coop, ROOMY.sites),
        posting_readings(coop, 200),
    ):
        log_in(page, coop, coop.token)
        safety, signal = page.locator("#safety"), page.locator("#signal")
        expect(signal).to_contain_text("Awarded")
        expect(safety).to_contain_text("all that it allows fits under the cap")
        site_id = ROOMY.sites[0].site_id
        coop.ask("caps", "add", "feeder", 5, "--export", "--site", site_id, "--insist")
        expect(page.locator("body")).to_contain_text(f"Export cap of 5 kW on site {site_id}")
        assert "not checked" not in safety.inner_text() and not page.locator("#day li.cut").count()
        coop.ask("caps", "add", "feeder", 400)
        expect(safety).to_contain_text("under a higher cap than the one in force")
        expect(safety).to_contain_text("At 50% of the cap now")
        expect(signal).to_contain_text("None is awarded")
        assert "under the EARLIER cap" in coop.run("status").stdout
        (feeder,) = json.loads(coop.run("status", "--json").stdout)["feeders"]
        assert feeder["orders"]["shares_until_round"] == feeder["last"]["round"] + 1


def test_a_breach_of_a_cap_that_was_set_in_mid_hour_stays_in_the_chart(page, tmp_path):
    """The rounds' answers are those of some hours later, when the owner no longer holds that quarter-hour."""

    def with_an_old_breach(route):
        newest, *others = route.fetch().json()
        breach = {"measured_kw": [100, 100, 167, 100], "measured_caps_kw": [600, 600, 150, 150]}
        route.fulfill(json=[newest | breach | {"start": "2020-01-01T20:00:00Z"}, *others])

    with running_coop(tmp_path) as coop:
        page.route("**/rounds?*", with_an_old_breach)
        log_in(page, coop, coop.token)
        expect(page.locator("#live rect.over title")).to_have_text("19:30: mean 167 kW, cap 150 kW")
        page.unroute_all(behavior="ignoreErrors")


def test_a_new_coop_raises_nothing_before_or_after_its_farms_start(page, tmp_path):
    """Shares fill the cap, so what is assumed of farms that have not reported is well over it."""
    with running_coop(tmp_path, replicas=3, feeders=[replace(FEEDER, cap_kw=450)]) as coop:
        hours = range(int(time.time() // 3600) - 24, int(time.time() // 3600) + 48)
        coop.load_tariff({4 * hour: 0.2 for hour in hours}, 0.1)
        eventually(lambda: [each["workers"] for each in coop.status()[1]["replicas"]] == [1, 1, 1])
        log_in(page, coop, coop.token)

        def feeder() -> dict:
            return coop.status()[1]["feeders"][0]

        def is_quiet() -> bool:
            """On a busy machine a round can be late, which rightly raises something for a moment."""
            health, metrics = coop.status()[1], get(coop, "/metrics", 0, coop.token)[1]
            raised = re.findall(r"\nlowmere_(?:alarms|notices)\{.*", metrics)
            return health["alarms"] == health["notices"] == raised == []

        def expect_green(words: str | re.Pattern) -> None:
            eventually(is_quiet)
            assert not any(each["alarms"] for each in coop.ask("rounds", "feeder"))
            expect(page.locator("#safety .verdict")).to_have_text(words)
            expect(page.locator("#room :is(.bad, rect.over)")).to_have_count(0)

        eventually(lambda: feeder()["refusals"] >= 4)
        expect_green("Waiting for farms")
        with running_farms(coop, draw_kw=lambda: 20.0):
            eventually(lambda: feeder()["version"] and not feeder()["in_fallback"])
            expect_green(re.compile(r"At \d+% of the cap"))
            coop.ask("pause")
            expect(page.locator("#notices")).to_contain_text("publishing is paused")
            expect(page.locator("#problems")).to_be_hidden()


def test_the_page_names_a_replica_that_cant_sign_and_calls_no_unsigned_round_published(page, tmp_path):
    with running_coop(tmp_path) as coop, running_farms(coop):
        log_in(page, coop, coop.token)
        expect(page.locator("#safety")).to_contain_text("was published")
        make_unwritable(coop, 0)
        expect(page.locator("#replicas")).to_contain_text("not signing")
        expect(page.locator("#safety")).to_contain_text("too few replicas sign")
        expect(page.locator("#safety")).to_contain_text("was left unsigned")


def test_nobody_is_sent_to_check_the_line_of_a_revoked_farm(page, tmp_path):
    with running_coop(tmp_path) as coop:
        coop.ask("farms", "revoke", "farm-3")
        log_in(page, coop, coop.token)
        expect(page.locator("#farms li", has_text="until invited again").locator(".names")).to_have_text(
            "farm-3"
        )
        silent = page.locator("#farms li", has_text="power and line").inner_text()
        assert "farm-2" in silent and "farm-3" not in silent
        assert "farm-3 (revoked)" in coop.run("status", "--feeder", "feeder").stdout
