"""What the farmer is told of why the battery does what it does."""

import math

import pytest
from msgspec.structs import replace

from lowmere.cli.farm_text import _now as status_lines
from lowmere.core.control.decide import Limit
from lowmere.core.control.health import Condition
from lowmere.core.control.planner import Targets
from lowmere.core.control.step import Bounds
from lowmere.core.grid.tariff import SiteLimit
from lowmere.core.protocol.joining import Application
from lowmere.farm.page.render import _now as page_section
from lowmere.farm.page.sent import SENT_GROUPS
from lowmere.farm.reason import Situation, reason
from lowmere.farm.summary import MESSAGE_MEANINGS
from lowmere.farm.weather import WeatherRequest
from tests.farm.rig import NOW, SITE, Rig


@pytest.mark.parametrize(("load_kw", "setpoint_kw"), [(-60.0, 20.0), (10.0, 20.0), (10.0, 0.0)])
def test_a_battery_that_leaves_its_plan_for_the_export_cap_says_so(load_kw, setpoint_kw):
    limits = (
        Targets(keep_kwh=0.0),
        Bounds(90.0, 90.0, export_share_kw=5.0, export_kw=SITE.connection_kw[1]),
        None,
        math.inf,
    )
    now = Situation(SITE, *limits, load_kw, 100.0, setpoint_kw, False, "0.3 per kWh", False, False, True)
    assert reason(now).endswith("to keep the feeder's export under its cap.")


def in_fallback(**changes) -> Situation:
    """It has a share of 55 kW, and would rather keep its charge."""
    limits = Targets(keep_kwh=math.inf), Bounds(55.0, 55.0, share_kw=55.0), None, 0.0
    now = Situation(SITE, *limits, 3.0, 100.0, -3.0, False, "0.3 per kWh", False, False, False, 3.0, -3.0)
    return now._replace(**changes)


@pytest.mark.parametrize(
    ("changes", "cause"),
    [
        ({}, "to give back this quarter-hour's charge, since the farm's mean draw is over"),
        ({"is_cut_off": True}, "to give back this quarter-hour's charge, since it can't reach the co-op"),
        ({"is_cut_off": True, "is_refused": True}, "since it has been turned away by the co-op"),
        ({"load_kw": 58.0}, "to keep the farm within its fixed share"),
        ({"load_kw": 58.0, "bounds": Bounds(55.0, 55.0, 55.0, site_limit_kw=55.0)}, "limit for this farm"),
        ({"mean_load_kw": 58.0}, "to make up for load above the farm's fixed share earlier"),
        ({"grant_kw": -3.0}, "to relieve the feeder"),
        ({"grant_kw": -3.0, "site": replace(SITE, branch_id="mill")}, "its branch (mill) or the feeder"),
    ],
)
def test_a_discharge_is_put_down_to_the_share_only_if_the_load_is_over_it(changes, cause):
    assert cause in reason(in_fallback(**changes))


def test_a_farm_on_a_branch_does_not_blame_the_feeder_alone_for_a_small_grant():
    wish = {"targets": Targets(from_grid_kwh=200.0), "setpoint_kw": 9.0, "measured_kw": 9.0, "grant_kw": 9.0}
    now = in_fallback(site=replace(SITE, branch_id="mill"), bound=Limit.GRANT, **wish)
    assert "held back, as its branch (mill) or the feeder has no more room" in reason(now)


@pytest.mark.parametrize(
    ("setpoint_kw", "measured_kw", "start"),
    [
        (9.0, 0.0, "Starting to charge"),
        (9.0, 4.0, "Charging"),
        (-3.0, 9.0, "Starting to discharge"),
        (0.0, 9.0, "Stopping"),
        (0.0, 0.0, "Idle"),
    ],
)
def test_the_sentence_never_disagrees_with_the_measured_power(setpoint_kw, measured_kw, start):
    assert reason(in_fallback(setpoint_kw=setpoint_kw, measured_kw=measured_kw)).startswith(start)


def test_the_page_has_plain_words_for_every_kind_of_message():
    assert {Application.__name__, WeatherRequest.__name__} <= MESSAGE_MEANINGS.keys()
    assert sorted(kind for group in SENT_GROUPS for kind in group.kinds) == sorted(MESSAGE_MEANINGS)


@pytest.mark.parametrize(("setpoint_kw", "start"), [(-5.0, "Discharging to"), (0.0, "Idle: it is testing")])
def test_a_battery_that_a_check_holds_back_names_that_check(setpoint_kw, start):
    said = reason(in_fallback(bound=Condition.ON_TRIAL, setpoint_kw=setpoint_kw, measured_kw=setpoint_kw))
    assert said.startswith(start) and said.endswith("it is testing whether its figures agree.")


def test_a_battery_that_stores_what_its_farm_may_not_export_names_that_limit():
    bounds = Bounds(90.0, 90.0, export_share_kw=5.0, export_kw=5.0)
    now = in_fallback(bounds=bounds, load_kw=-25.0, setpoint_kw=20.0, measured_kw=20.0)
    assert reason(now).endswith("its export within the network operator's limit for this farm.")


async def test_a_farms_own_limit_is_named_as_the_reason_and_shown_with_its_end(tmp_path):
    await (rig := Rig(tmp_path)).boot()
    client, whole = rig.program.round_client, ((SITE.site_id, 1.0),)
    own = SiteLimit(whole, "import", ((NOW, NOW + 2, 35.0),))
    hear, client.hear = (
        client.hear,
        lambda sent: hear(replace(sent, outlook=replace(sent.outlook, site_limits=(own,)))),
    )
    rig.open(1)
    client.hear = hear
    rig.hear_outcome(1)
    await rig.run(30)
    view, words = await rig.program.view(), "network operator limits this farm's import to 35 kW until"
    assert rig.battery_kw == pytest.approx(15, abs=0.5) and "network operator's limit" in view.live.reason
    assert words in "".join(status_lines(view.live)) and f"{words} Fri 00:30." in page_section(view)
