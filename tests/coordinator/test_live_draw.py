"""What is shown of a feeder's measured draw, through time and changes of owner."""

import time
from types import SimpleNamespace

import numpy as np
import pytest
from msgspec import msgpack
from msgspec.structs import replace
from prometheus_client.parser import text_string_to_metric_families

from lowmere.cli.status import _feeder_lines
from lowmere.core.grid.arrays import pack
from lowmere.core.grid.site import DAY
from lowmere.core.limits.state import CheckState, dump_state
from lowmere.core.live.interface import RoundChecked
from lowmere.core.live.record import DrawRecord
from lowmere.core.protocol.codec import decode, encode
from lowmere.core.secagg.live.values import TICK_S, PlainSum
from lowmere.replica.api.rounds import _round
from lowmere.replica.monitoring.metrics import exposition
from lowmere.replica.owner.status_records.live_draw import DrawRecorder
from lowmere.store import layout
from lowmere.store.client import Delete
from lowmere.store.credentials import MeterEnrolment, Meters
from lowmere.store.feeder_log import read_evidence
from tests.coordinator.test_monitor import QUICK, ROSTER, WORKER_IDS, scene  # noqa: F401
from tests.coordinator.test_worker import OWNER_KEY

CAP_KW = ROSTER.cap_kw


@pytest.fixture
def roster(request):
    return replace(ROSTER, metered=getattr(request, "param", True))


class Substation:
    """Moves the feeder's clock without waking the owner, and ticks its live loop as the owner would."""

    def __init__(self, scene):  # noqa: F811
        self.scene, self.recorder = scene, DrawRecorder(scene.store, scene.clock)
        self.enrol({"one": MeterEnrolment(), "other": MeterEnrolment()})

    def enrol(self, meters):
        revision = self.scene.store.put(layout.FeederKeys(ROSTER.feeder_id).meters, encode(meters))
        self.scene.owner.follow_meters(Meters(ROSTER.feeder_id, meters, revision=revision))

    async def run(self, seconds, **parts_of_cap):
        for _ in range(seconds // 5):
            live, now_s = self.scene.owner.live_loop, self.scene.clock.now_s()
            for meter_id, part in parts_of_cap.items():
                live.read(now_s, meter_id, now_s, part * CAP_KW + 1e-6 * (now_s % 10))
            live.decisions(now_s)
            self.scene.clock._now_s += 5
        await self.record()

    async def record(self):
        await self.recorder.record([self.scene.owner])

    async def change_owner(self):
        self.scene.tasks[-1].cancel()
        await self.scene.take_over()

    async def live(self):
        return (await self.scene.feeder()).live

    async def problems(self, word):
        return [each for each in (await self.scene.monitor.health()).problems if word in each]

    async def gauges(self):
        families = text_string_to_metric_families(exposition(await self.scene.monitor.health()).decode())
        return {s.name.removeprefix("lowmere_feeder_"): s.value for each in families for s in each.samples}

    async def status(self):
        return "\n".join(_feeder_lines(await self.scene.feeder(), is_charging_held=False))


@pytest.fixture
def station(scene):  # noqa: F811
    return Substation(scene)


@pytest.mark.parametrize("roster", [False], indirect=True)
async def test_with_no_meter_the_draw_is_the_farms_sum_with_its_reserves_and_its_breaches(station):
    live, clock = station.scene.owner.live_loop, station.scene.clock
    live_sum, kw = PlainSum(live.ranges, 1.0, np.random.default_rng(0)), np.zeros(len(live.site_ids))
    kw[:], kw[0] = live.ranges.high_kw, np.nan
    for tick in range(92):
        live.read_sum(clock.now_s(), live_sum.tick(tick, clock.now_s(), kw))
        live.decisions(clock.now_s())
        clock._now_s += 10
    await station.record()
    now = (await station.live()).now
    assert (now.source, now.absent_farms, now.cut) == ("farms", 1, 1)
    assert now.draw_kw == pytest.approx(1.03 * np.nansum(kw), rel=0.01)
    assert {each.name for each in now.reserves if each.kw} >= {"guard_kw"}
    assert await station.problems("breached") and await station.problems("by the farms' sum")


def test_a_record_of_the_last_release_opens_with_its_breach():
    status = {"draw_kw": 1200.0, "measured_s": 9.0, "mean_kw": 1100.0, "cap_kw": 1000.0, "level": -0.5}
    status |= {"why_no_signal": "", "meters": {"one": None}, "alarms": [], "is_doubted": False}
    status |= {
        "firm_room_kw": 1.0,
        "bold_room_kw": 2.0,
        "firm_only": True,
        "on_fallback": False,
        "away_kw": 0,
    }
    old = {"fence": 1, "round": 2, "wall_s": 3.0, "now_s": 10.0, "status": status, "inherited_alarms": []}
    record = decode(
        b"\x01" + msgpack.encode(old | {"intervals": {7: [900.0, 1100.0, 1000.0, 0.0]}}), DrawRecord
    )
    assert record.loop.status.draw_kw == 1200 and record.loop.status.source == "meters"
    assert record.loop.state.intervals["import"][7].is_breach


async def test_the_higher_reading_is_shown_with_its_age_until_it_is_old(station):
    await station.run(30, one=0.7, other=0.9)
    gauges = await station.gauges()
    assert gauges["draw_watts"] == pytest.approx(900 * CAP_KW, abs=1)
    assert gauges["unused_headroom_watts"] == pytest.approx(100 * CAP_KW, abs=1)
    assert 5 <= gauges["draw_age_seconds"] < 10 and gauges["draw_is_live"] == 1
    assert f"draw: {0.9 * CAP_KW:.0f} of {CAP_KW:.0f} kW" in await station.status()
    await station.run(10)
    gauges = await station.gauges()
    assert not {"draw_watts", "interval_mean_watts", "unused_headroom_watts"} & gauges.keys()
    assert "draw: NOT KNOWN" in await station.status()


@pytest.mark.parametrize("owners_error_s", [0, 100, -100])
async def test_a_record_grows_old_by_its_owners_clock_whatever_ours_says(
    station, monkeypatch, owners_error_s
):
    async def now_after(written_s):
        owners = SimpleNamespace(time=lambda: time.time() + owners_error_s - written_s)
        monkeypatch.setattr("lowmere.replica.owner.status_records.live_draw.time", owners)
        await station.run(5, one=0.9)
        station.scene.store.beat(WORKER_IDS[0], owners_error_s)
        return (await station.live()).now

    assert await now_after(0)
    assert not await now_after(TICK_S + 6)
    assert not await now_after(70) and await station.problems("has stored nothing")


async def test_meters_that_stop_between_ticks_are_stored_at_the_next_look_and_the_draw_is_dropped(station):
    clock = station.scene.clock
    await station.run(30, one=0.9, other=0.9)
    clock._now_s += 6
    await station.recorder.record([station.scene.owner], only_news=True)
    assert (await station.live()).now.draw_kw
    clock._now_s += 2  # The readings are 13 s old, and the record is not yet due.
    await station.recorder.record([station.scene.owner], only_news=True)
    assert (await station.live()).now.draw_kw is None


async def test_a_finding_about_the_meters_between_ticks_reaches_the_next_owner(station):
    await station.run(30, one=0.9, other=0.9)
    meters = station.scene.owner.live_loop.state.meters
    meters.suspects, meters.lag.ticks = frozenset(meters.monitors), 1
    await station.record()
    meters.lag.ticks = 3  # It is worse, but the alarm is of the same kind.
    await station.recorder.record([station.scene.owner], only_news=True)
    await station.change_owner()
    inherited = station.scene.owner.live_loop.state.meters
    assert inherited is not meters and inherited.lag.ticks == 3


async def test_a_deposed_owner_is_not_believed_and_can_write_no_more(station):
    await station.run(10, one=0.9)
    assert (await station.live()).now
    station.scene.store.put(OWNER_KEY, encode(WORKER_IDS[0]))
    assert not (await station.live()).now
    await station.run(900, one=1.2)
    assert not (await station.live()).breaches


@pytest.mark.parametrize("end", [{"one": 0.9}, {}], ids=["within the cap", "no reading for long"])
async def test_a_long_overload_stays_an_alarm_through_a_change_of_owner(station, end):
    async def is_alarm():
        return "over_cap" in [each.kind for each in (await station.scene.monitor.health()).alarms]

    await station.run(40, one=1.2)
    assert await is_alarm()
    await station.change_owner()
    assert not (await station.live()).now and await is_alarm()
    await station.record()
    assert await is_alarm()
    for _ in range(8):
        await station.run(5, one=1.2)
        assert await is_alarm()

    await station.change_owner()
    await station.record()
    await station.run(5 if end else 90, **end)
    assert not await is_alarm()
    await station.run(10, one=1.2)
    assert not await is_alarm()


async def test_a_moment_over_the_cap_is_no_breach(station):
    await station.run(850, one=0.95)
    await station.run(55, one=1.3)
    assert "OVER the cap" in await station.status()
    assert not await station.problems("breached")


async def test_a_breach_across_two_owners_is_raised_outlives_both_and_is_in_the_evidence(station):
    await station.run(450, one=1.2)
    await station.change_owner()
    await station.run(455, one=0.9)
    (breach,) = (await station.live()).breaches
    assert breach.mean_kw == pytest.approx(1.05 * CAP_KW, rel=0.005)
    (problem,) = await station.problems("breached")

    station.scene.store.put(OWNER_KEY, encode(WORKER_IDS[1]))  # who is not alive
    assert (await station.gauges())["measured_breaches"] == 1
    await station.change_owner()
    await station.record()
    await station.scene.decide(2)
    assert await station.problems("breached") == [problem]
    station.scene.store.apply((), [Delete(layout.FeederKeys(ROSTER.feeder_id).live)], ())
    assert not await station.live() and await station.problems("breached") == [problem]
    (evidence,) = await read_evidence(station.scene.store, ROSTER.feeder_id, first_round=2)
    assert _round(evidence, "refused").measured_kw == [
        pytest.approx(breach.mean_kw, abs=0.1),
        None,
        None,
        None,
    ]


async def test_a_breach_is_forgotten_an_hour_after_it_ends(station):
    await station.run(900, one=1.2)
    await station.run(3595, one=0.9)
    assert (await station.live()).breaches
    await station.run(5, one=0.9)
    assert not (await station.live()).breaches


async def test_a_meter_that_was_never_heard_is_a_fault(station):
    await station.run(30)
    assert not await station.problems("meter")
    await station.run(40)
    assert await station.problems("no feeder meter has sent a reading")
    assert (await station.gauges())["meter_alarms"] == 1


async def test_the_alarm_for_one_of_two_meters_never_lapses_at_a_change_of_owner(station):
    await station.run(10, one=0.9, other=0.9)
    await station.run(80, one=0.9)
    (problem,) = await station.problems("meter other has sent no reading")
    await station.change_owner()
    for _ in range(30):
        await station.run(5, one=0.9)
        assert await station.problems("meter") == [problem]
    await station.run(5, one=0.9, other=0.9)
    assert not await station.problems("meter")


async def test_a_meter_that_was_revoked_between_owners_is_not_expected(station):
    await station.run(10, one=0.9, other=0.9)
    meters = {"one": MeterEnrolment(), "other": MeterEnrolment(revoked=True), "new": MeterEnrolment()}
    station.scene.store.put(layout.FeederKeys(ROSTER.feeder_id).meters, encode(meters))
    await station.change_owner()
    await station.run(5, one=0.9)
    assert (await station.live()).now.meters == {"one": None}


async def test_the_signal_and_its_room_are_shown_and_so_is_a_reading_that_is_halved(station):
    state = CheckState(sold_kw=pack(np.full(DAY, 400.0)))
    station.scene.owner.live_loop.follow(RoundChecked(dump_state(state)))
    await station.run(60, one=0.95, other=0.95)
    gauges, now = await station.gauges(), (await station.live()).now
    assert (gauges["firm_room_watts"], gauges["bold_room_watts"]) == (0, 400_000)
    assert gauges["signal_level"] == 1 and not gauges["draw_is_doubted"]
    assert now.cut == 0 and 0 <= now.increment_kw < 0.05 * CAP_KW
    for part in (0.94, 0.95) * 7:
        await station.run(5, one=part / 2, other=part)
    assert "one (lower)" in await station.status() and f"draw: {0.95 * CAP_KW:.0f}" in await station.status()
    assert await station.problems("meter one reads less than another")
    assert not (await station.gauges())["firm_only"]
    await station.run(20, one=0.47)
    assert (await station.gauges())["firm_only"]


async def test_the_meters_reading_goes_when_the_meters_do(station):
    await station.run(10, one=0.9)
    machine = station.scene.owner.machine
    machine.revise(replace(ROSTER, metered=False), machine.outlook)
    station.scene.owner.live_loop.follow(*machine.news())
    station.scene.owner.live_loop.decisions(station.scene.clock.now_s())
    await station.record()
    now = (await station.live()).now
    assert (now.source, now.draw_kw, now.meters) == ("farms", None, {})


async def test_slow_batteries_are_a_notice_and_what_the_signal_allows_for_them_is_shown(station):
    for site in ROSTER.sites:
        station.scene.owner.live_loop.responses.report(site.site_id, 35)
    await station.run(10, one=0.5, other=0.5)
    notices = (await station.scene.monitor.health()).notices
    assert any("batteries take up to 35 s to answer" in each.text for each in notices)
    assert "batteries: allowed 35 s" in await station.status()
    assert (await station.gauges())["response_seconds"] == 35


@pytest.mark.parametrize(("takeover_s", "unmeasured_s"), [(0, 0), (20, 5)])
async def test_a_breach_that_only_the_higher_of_two_meters_shows_is_told_as_doubtful(
    station, takeover_s, unmeasured_s
):
    await station.run(900, one=0.9, other=1.2)
    station.scene.clock._now_s += takeover_s
    await station.change_owner()
    await station.run(100, one=0.9, other=1.2)
    (breach,) = (await station.live()).breaches
    disputed = 0.3 + (0.9 + 2) * unmeasured_s / 900  # Its last 5 s fall between the two owners.
    assert (breach.mean_kw, breach.disputed_kw) == pytest.approx((1.2 * CAP_KW, disputed * CAP_KW), rel=0.01)
    assert await station.problems("may have been breached") and not await station.problems("was breached")
    assert await station.problems("not certain, since the meters differ")
