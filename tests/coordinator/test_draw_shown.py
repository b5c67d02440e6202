"""What operators, viewers and Prometheus are shown of a feeder's draw, its export and its reserves."""

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from lowmere.cli.status import _draw_lines, _feeder_lines
from lowmere.core.grid.bounded import Bounded, verdict_of
from lowmere.core.grid.site import Battery, Feeder, Site
from lowmere.core.limits.reserve import live_limits, reserve
from lowmere.core.live.constraint_log import ConstraintLog
from lowmere.core.live.means import IntervalMeans, MeasuredInterval
from lowmere.core.live.record import ConstraintState, DrawRecord, Handover, LoopState
from lowmere.core.live.status import IMPORT, ConstraintStatus, LiveStatus
from lowmere.replica.monitoring.diagnosis import find_alarms, for_viewers
from lowmere.replica.monitoring.draw_records import RecordedDraws
from lowmere.replica.monitoring.health import FeederHealth, Health, OrdersInForce
from lowmere.replica.monitoring.metrics import exposition
from lowmere.replica.monitoring.roster_room import unseen_room
from lowmere.replica.owner.status_records.counts import ReportCounts
from lowmere.store.recovery_marker import RecoveryMarker
from tests.limits.coop import Coop
from tests.live_loop.feeder_model import BOTH
from tests.live_loop.test_handover import after_an_outage
from tests.live_loop.test_running_mean import hold
from tests.live_loop.test_what_is_said import Overload

CAP_KW, NOW = 1500.0, 100  # NOW is an interval
STATUS = LiveStatus(
    draw_kw=1234.0,
    measured_s=900 * NOW + 58,
    mean_kw=1111.0,
    cap_kw=CAP_KW,
    why_no_signal="",
    meters={},
    alarms=(),
    is_doubted=False,
    source="farms",
    cut=0.0,
    increment_kw=77.0,
    releases_awards=True,
    sold_kw=300.0,
    allowance_kw=100.0,
    reserves_kw={"guard_kw": 60.0, "absent_kw": 0.0, "meter_excess_kw": 33.0},
)


def feeder(last_mean_kw: float = 1000.0, **changes) -> FeederHealth:
    status = replace(STATUS, **changes)
    verdict = verdict_of(Bounded(status.draw_kw, status.draw_kw), CAP_KW)
    own = ConstraintStatus(IMPORT, "", CAP_KW, status.draw_kw, False, sum(status.reserves_kw.values()))
    own = replace(own, verdict=verdict, over_cap_s=status.over_cap_s, source=status.source)
    means = {
        interval: MeasuredInterval(seconds, kw, CAP_KW, kw, kw, -2 * CAP_KW, 2 * CAP_KW)
        for interval, seconds, kw in [(NOW - 1, 900, last_mean_kw), (NOW, 60, 1111)]
    }
    state = LoopState({IMPORT: ConstraintState(ConstraintLog(IntervalMeans(means)))})
    loop, now_s = Handover(replace(status, constraints=(own,)), state), 900 * NOW + 60
    live = RecordedDraws(DrawRecord(1, 25, 0.0, now_s, loop, ())).live(1, 0.0, now_s, CAP_KW)
    orders = OrdersInForce(False, False, None)
    counts = dict.fromkeys(("refusals", "late", "silent", "in_fallback", "other_software"), 0)
    quiet = {"overdue": False, "last": None, "progress": None, "reports": ReportCounts(), **counts}
    return FeederHealth("north", 9, "a/0", 25, orders=orders, live=live, cap_kw=CAP_KW, **quiet)


def health_of(shown: FeederHealth) -> Health:
    return Health(True, True, "a", 0.0, (), (shown,), tariff_until_s=1.0)


def alarms_of(shown: FeederHealth) -> dict[str, str]:
    return {each.kind: each.text for each in find_alarms(health_of(shown), RecoveryMarker())}


def test_a_draw_with_no_meter_is_marked_as_the_farms_sum_and_each_reserve_is_named():
    lines = list(_draw_lines(feeder().live, False))
    assert lines[0].startswith("draw: 1234 of 1500 kW, 173 kW unused, measured 2 s ago as the farms' sum")
    assert "signal: cut 0%, increment 77 kW" in lines
    assert "guard against one false draw 60 kW" in lines[2] and "absent" not in lines[2]
    metrics = exposition(health_of(feeder())).decode()
    assert 'lowmere_feeder_reserve_watts{feeder="north",reserve="guard_kw"} 60000.0' in metrics
    assert 'lowmere_feeder_draw_is_summed{feeder="north"} 1.0' in metrics
    assert "farms' sum" not in next(_draw_lines(feeder(source="meters").live, False))


def test_no_room_is_shown_while_charging_is_held():
    assert "room to charge: at most 100 kW with no grant, 300 kW awarded" in _draw_lines(feeder().live, False)
    (room,) = (line for line in _draw_lines(feeder().live, True) if line.startswith("room to charge"))
    assert "charging is held" in room and "kW" not in room


@pytest.mark.parametrize(("mean_kw", "is_alarm"), [(-1754.0, True), (-1499.0, False)])
def test_export_is_shown_as_export_and_is_an_alarm_above_the_cap(mean_kw, is_alarm):
    shown = feeder(mean_kw, draw_kw=mean_kw)
    assert f"EXPORTING {-mean_kw:.0f} kW" in next(_draw_lines(shown.live, False))
    text = "north: from 00:45 UTC it exported a mean of 1754 kW, more than its cap of 1500 kW."
    assert (
        alarms_of(shown) == alarms_of(for_viewers(shown)) == ({"export_over_cap": text} if is_alarm else {})
    )


@pytest.mark.parametrize("source", ["farms", "meters"])
def test_nothing_that_a_viewer_is_shown_follows_the_draw_within_a_quarter_hour(source):
    step = {"draw_kw": 1520.0, "mean_kw": 1130.0, "cut": 0.2, "increment_kw": 0.0, "over_cap_s": 4.0}
    step |= {
        "discharge_kw": 9.0,
        "discharge": 0.1,
        "reserves_kw": STATUS.reserves_kw | {"meter_excess_kw": 1.0},
    }
    before, after = feeder(source=source), feeder(source=source, **step)
    assert before != after and for_viewers(before) == for_viewers(after)
    assert for_viewers(after).live.now.draw_kw == 1000 and b"1520" not in msgspec.json.encode(
        for_viewers(after)
    )
    assert "as the last quarter-hour's mean" in next(_draw_lines(for_viewers(after).live, False))


def test_a_viewer_gets_the_alarms_about_the_cap():
    shown = for_viewers(feeder(1600.0, draw_kw=1700.0, over_cap_s=90.0))
    assert alarms_of(shown).keys() == {"over_cap", "cap_breached"}
    assert 'lowmere_feeder_draw_is_live{feeder="north"} 1.0' in exposition(health_of(shown)).decode()


@pytest.mark.parametrize(("import_kw", "pays"), [(40, False), (400, True)])
def test_status_says_what_the_reserves_take_and_when_meters_would_pay(import_kw, pays):
    sites = tuple(Site(f"farm-{n}", 50, Battery(100, 50, 0.95, 0), import_kw, import_kw) for n in range(20))
    roster = Feeder("north", CAP_KW, sites)
    room = unseen_room(roster)
    assert room.total_kw == pytest.approx(sum(room.parts_kw.values()), abs=0.3)
    (line,) = (
        each for each in _feeder_lines(replace(feeder(), unseen=room), False) if "reserves take" in each
    )
    assert "guard" in line and "losses 44 kW" in line and ("would pay" in line) == pays
    assert (0.8 * room.parts_kw["guard"] < room.one_meter_frees_kw < room.parts_kw["guard"]) == pays
    assert f"One feeder meter frees {room.one_meter_frees_kw:.0f} kW" in line
    assert "at most" not in line and "more while any farm is absent" in line
    assert unseen_room(replace(roster, metered=True)) is None
    assert unseen_room(replace(roster, metered=True, meters=1)) == room


def test_the_room_that_is_stated_is_the_room_that_the_live_loop_takes_from_farms_with_no_solar():
    coop = Coop().run()
    bounds = live_limits(coop.feeder, coop.state).bounds
    guard_kw = reserve(bounds, np.zeros(len(bounds.site_ids), bool), 0).total_kw
    farms_kw = coop.feeder.cap_kw / (1 + coop.feeder.losses) - guard_kw  # the most that they may draw
    declared, listed = unseen_room(coop.feeder, coop.state), unseen_room(coop.feeder)
    assert declared.total_kw == pytest.approx(coop.feeder.cap_kw - farms_kw, abs=0.1)
    assert listed.total_kw > listed.without_solar_kw == declared.total_kw
    assert "no solar" in listed.in_words() and "no solar" not in declared.in_words()


@pytest.mark.parametrize(("draw_kw", "is_export"), [(0.0, False), (-300.0, True)])
def test_the_noise_of_a_sum_is_not_called_export(draw_kw, is_export):
    run, lines = Overload("import"), []
    run.sum.noise_kw = 15.0
    for _ in range(40):
        own = run.tick(np.full(12, draw_kw / 12))
        now = replace(feeder().live.now, draw_kw=own.kw, caps=(own,))
        lines.append(next(_draw_lines(replace(feeder().live, now=now), False)))
    assert {"EXPORTING" in line for line in lines} == {is_export}
    assert is_export or any("within its noise" in line for line in lines)


@pytest.mark.parametrize(("mean_kw", "is_export"), [(-2.0, False), (-20.0, True)])
def test_a_viewer_is_shown_export_only_beyond_the_noise_of_a_quarter_hours_mean(mean_kw, is_export):
    shown = feeder(mean_kw)
    now = replace(shown.live.now, caps=(replace(shown.live.now.caps[0], noise_kw=22.0),))
    live = for_viewers(replace(shown, live=replace(shown.live, now=now))).live
    assert ("EXPORTING" in next(_draw_lines(live, False))) == is_export


@pytest.mark.parametrize(("draw_kw", "verdict"), [(100.0, "may_be_over"), (600.0, "under")])
def test_with_no_meters_export_is_in_doubt_only_while_one_farm_could_hide_that_much(draw_kw, verdict):
    """A farm can report an import of 150 kW while it exports 150 kW."""
    run = Overload("export")
    run.feeder = replace(run.feeder, export_cap_kw=100.0)
    run.change_owner()
    status = run.tick(np.full(12, -draw_kw / 12))
    assert status.verdict == verdict and "hide 300 kW of export, which two feeder meters" in status.doubt


def test_status_shows_the_draw_from_a_replica_that_gives_no_verdicts():
    live = feeder().live
    line = next(_draw_lines(replace(live, now=replace(live.now, caps=())), False))
    assert line.startswith("draw: 1234 of 1500 kW, may be over the cap")


def test_a_reading_under_the_cap_after_a_surge_is_not_shown_as_good_news():
    case = Overload("import", BOTH)
    hold(case, 5000, 60)
    hold(case, 890, 120)
    record = DrawRecord(1, 25, 0.0, case.now_s, case.loop.handover(case.now_s), ())
    shown = replace(feeder(), live=RecordedDraws(record).live(1, 0.0, case.now_s, 1000.0))
    words = "MAY BE OVER the cap in this quarter-hour's mean (2341 kW so far, heading for 1167 kW)"
    assert words in next(_draw_lines(shown.live, False))
    assert alarms_of(shown).keys() == {"over_cap"} and alarms_of(shown) == alarms_of(for_viewers(shown))
    for each in shown, for_viewers(shown):
        metrics = exposition(health_of(each)).decode()
        assert 'lowmere_cap_is_under{cap="import",feeder="north"} 0.0' in metrics
        assert ("lowmere_cap_projected_mean_watts{" in metrics) == (each is shown)


def test_status_says_why_charging_waits_after_an_outage():
    model = after_an_outage((), 700.0, 400.0, 420)
    for seconds, is_waiting in (60, True), (440, False):
        model.run(seconds)
        record = DrawRecord(1, 25, 0.0, model.now_s, model.live.handover(model.now_s), ())
        shown = replace(feeder(), live=RecordedDraws(record).live(1, 0.0, model.now_s, 1000.0))
        for each in shown, for_viewers(shown):
            said = " ".join(_draw_lines(each.live, False))
            assert ("charging waits: 420 s of this quarter-hour were not measured" in said) == is_waiting


@pytest.mark.parametrize(("covered_s", "is_breach"), [(900, True), (600, True), (300, False)])
def test_export_with_no_cap_of_its_own_is_a_breach_by_the_same_rule_as_import(covered_s, is_breach):
    for kw in 1754.0, -1754.0:
        means = {NOW - 1: MeasuredInterval(covered_s, kw, CAP_KW, kw, kw, -2 * CAP_KW, 2 * CAP_KW)}
        state = LoopState({IMPORT: ConstraintState(ConstraintLog(IntervalMeans(means)))})
        record = DrawRecord(1, 25, 0.0, now_s := 900 * NOW + 60, Handover(STATUS, state), ())
        live = RecordedDraws(record).live(1, 0.0, now_s, CAP_KW)
        assert (len(live.breaches), len(live.export_breaches)) == (is_breach * (kw > 0), is_breach * (kw < 0))
