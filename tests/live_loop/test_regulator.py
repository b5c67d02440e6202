"""How far the regulator lets the draw rise, and how deeply it cuts."""

import pytest

from lowmere.core.grid.site import Battery, Feeder, Site
from lowmere.core.live.feeder_loop import FeederLoop
from lowmere.core.live.interface import CapsInForce
from lowmere.core.live.regulator import Measurement, Regulator
from lowmere.core.protocol.settings import outlook_at
from tests.live_loop.feeder_model import BOTH, FIRST, FeederModel, decided
from tests.open_bugs import still_open


def test_catching_up_on_a_quiet_start_leaves_the_margin_for_the_meters_error():
    feeder = FeederModel(noise=1e-4)
    feeder.want[:], feeder.meter_gain = 0, 0.995
    feeder.run(300)
    feeder.want[:] = 1
    assert 0.99 < feeder.run(500)[100:].mean() < 1


def test_a_cut_for_a_small_lasting_excess_is_not_multiplied_into_a_dip_by_new_load():
    feeder = FeederModel(delay_s=30, response_s=35, noise=1e-4)
    feeder.run(1000)
    for added_kw, seconds in (20, 30), (30, 20), (50, 0):
        feeder.other_kw += added_kw
        feeder.run(seconds)
    assert feeder.run(200).min() > 0.8


@pytest.mark.parametrize("want", [0.0, 1.0], ids=["idle", "charging"])
@pytest.mark.parametrize("into_s", range(60, 960, 83))
def test_after_a_sudden_load_the_draw_settles_clear_of_the_cap_at_any_minute_of_a_quarter_hour(into_s, want):
    feeder = FeederModel(load_kw=500.0, award_kw=700.0, farms=9, noise=5e-4)
    feeder.meter_period_s, feeder.want[:] = 1, 0
    feeder.run(into_s)
    feeder.want[:] = want
    feeder.run(40)
    feeder.other_kw = 333.0 if want else 667.0
    assert feeder.run(90)[30:].max() < 0.997


@pytest.mark.parametrize("draw_kw", [0.0, 300.0, 610.0, 720.0])
def test_far_under_the_cap_the_increment_does_not_follow_the_draw(draw_kw):
    def increment_kw(kw):
        return (
            2000 * Regulator().decide(0.0, Measurement(0.0, kw, 0.0, 0.0, 0.0, 0.0, 2000.0), 1000.0, 0, 5)[1]
        )

    assert increment_kw(draw_kw) == increment_kw(draw_kw + 60)
    assert (990 - draw_kw) / 2 < increment_kw(draw_kw) < 990 - draw_kw


@pytest.mark.parametrize("export_cap_kw", [None, 0.0, 30.0, 1000.0])
def test_far_under_the_cap_no_figure_of_the_signal_shows_that_a_machine_starts(export_cap_kw):
    sites = tuple(Site(f"{n:02}", 80.0, Battery(400, 200, 0.95, 0), 300.0, 300.0) for n in range(12))
    feeder = Feeder("f", 1000.0, sites, metered=True, export_cap_kw=export_cap_kw)

    def signals(machine_kw):
        loop, start_s = FeederLoop(), FIRST * 900.0
        loop.enrol(BOTH)
        loop.follow(CapsInForce(feeder, outlook_at(FIRST, 1000.0, (), ())))
        for second in range(0, 300, 10):
            for name in BOTH:
                kw = 340 + machine_kw * (second // 50 % 2) + second % 30 / 100
                loop.read(start_s + second, name, start_s + second, kw)
            yield decided(loop, start_s + second)

    assert list(signals(60.0)) == list(signals(0.0))
    assert any(each.increment for each in signals(0.0))


@pytest.mark.parametrize(
    "response_s",
    [
        5.0,
        pytest.param(34.0, marks=still_open("rounding would cost slow batteries too much of their charging")),
    ],
)
def test_with_no_meters_the_increments_far_under_the_cap_do_not_follow_the_draw(response_s):
    def increments(load_kw):
        feeder = FeederModel(load_kw, 0.0, meters=(), response_s=response_s)
        feeder.want[:], feeder.sum_noise = 0, 0.001
        return [feeder.decision.increment for _ in map(feeder.run, [300] + [10] * 12)]

    assert increments(200.0) == increments(260.0) and any(increments(200.0))
