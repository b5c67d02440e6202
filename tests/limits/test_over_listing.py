"""All that a round allows leaves room for the load that a farm declares beyond its listed connection."""

import numpy as np
import pytest
from msgspec.structs import replace

from lowmere.alarms import AlarmKind
from lowmere.core.grid.arrays import pack, unpack
from lowmere.core.limits.reserve import live_limits
from lowmere.core.limits.scales import CLOSED
from lowmere.core.protocol.farm.local import check_vector
from tests.limits.coop import CAP_KW, FEEDER, Coop, changed

RUNS = pytest.mark.parametrize(
    "run", [{}, {"left_out": [0]}, {"has_sum": False}], ids=["in the sum", "absent", "no sum"]
)


def declaring(peak_kw, feeder=FEEDER, **run):
    """Farm 00 declares this peak. The sum holds no more of it than its connection."""
    coop = Coop(feeder)
    coop.demand_kw[0] *= 400 / coop.demand_kw[0].max()
    honest = coop.update
    lie = {"peaks": pack(np.full(6, peak_kw)), "highest_kw": peak_kw}
    coop.update = lambda farm: replace(honest(farm), **lie if farm is coop.farms[0] else {})
    return coop.run(hours=2, **run)


@RUNS
def test_the_allowance_and_the_awards_fit_beside_the_excess(run):
    coop = declaring(700.0, replace(FEEDER, metered=True), **run)
    assert coop.charging_kw(1)[0] > 0 and coop.cut_off_draw_kw() + 300 <= CAP_KW - 800
    assert 0.9 * CAP_KW < coop.awarded_draw_kw() + 300 <= 1.005 * CAP_KW  # Today is not quite the mean.
    assert coop.result.over_listing == ("00",) and AlarmKind.BEYOND_CONNECTION in coop.kinds
    assert live_limits(coop.feeder, coop.state).bounds.beyond_kw[0] == 300


@RUNS
def test_an_excess_over_the_cap_that_was_declared_in_a_sum_refuses_rounds_and_asks_for_no_discharge(run):
    coop = declaring(10 * CAP_KW).run(hours=2, **run)
    assert not coop.published and (coop.allowance == CLOSED).all() and coop.charging_kw(1) == (0, 0)
    assert not unpack(coop.limit.required_discharge).any()


@RUNS
def test_a_new_excess_over_the_cap_refuses_the_round_and_closes_every_slot(run):
    coop = declaring(10 * CAP_KW, **run)
    assert not coop.published
    assert (coop.allowance == CLOSED).all() and coop.charging_kw(1) == (0, 0)
    assert not unpack(coop.limit.required_discharge).any()


def absent_with_peaks(peak_kw, rows, is_summed_with_them=False, metered=False):
    """These farms, whose connections could fill the feeder, declare this peak and then miss the sums."""
    coop = Coop(changed(rows, replace(FEEDER, metered=metered), import_kw=CAP_KW)).run()
    honest, lie = coop.update, {"peaks": pack(np.full(6, peak_kw)), "highest_kw": peak_kw}
    coop.update = lambda farm: replace(honest(farm), **lie if int(farm.site.site_id) in rows else {})
    return coop.run(hours=is_summed_with_them).run(hours=2, left_out=rows)


@pytest.mark.parametrize("metered", [False, True])
@pytest.mark.parametrize("peak_kw", [0.8 * CAP_KW, CAP_KW, 10 * CAP_KW])
def test_one_absent_farms_new_peaks_stop_charging_and_refuse_the_round(peak_kw, metered):
    coop = absent_with_peaks(peak_kw, [0], metered=metered)
    assert not coop.published and coop.charging_kw(1) == (0, 0)
    assert coop.terms.absent_load_kw.min() >= min(peak_kw, CAP_KW)
    assert not unpack(coop.limit.required_discharge).any()


def test_a_meter_that_gives_watts_for_kilowatts_is_named_and_stops_rounds_until_it_is_overruled():
    """A stated limit: a farm that truly drew so much would send the same bytes, and P3 wins over P7."""
    coop = Coop()
    coop.demand_kw[0] *= 1000

    def clipped(summed_kw):  # as in a real sum
        return summed_kw - (check_vector(coop.farms[0], coop.now, coop.bids[0]) - 400).clip(0)

    assert not coop.run(hours=2, spoil=clipped).published and coop.charging_kw(1) == (0, 0)
    assert coop.result.over_listing == ("00",) and AlarmKind.BEYOND_CONNECTION in coop.kinds
    assert (
        coop.run(replace(FEEDER, overruled=("00",)), spoil=clipped).published and coop.charging_kw(1)[1] > 0
    )


def test_peaks_that_were_declared_in_a_sum_or_by_two_farms_still_refuse_the_round():
    assert not absent_with_peaks(CAP_KW, [0], is_summed_with_them=True).published
    assert not absent_with_peaks(CAP_KW, [0, 1]).published


def test_an_overruled_farm_counts_as_its_connection():
    overruled, listed = declaring(10 * CAP_KW, replace(FEEDER, overruled=("00",))), declaring(400.0)
    assert (overruled.limit, overruled.result) == (listed.limit, listed.result)
