"""A farm's draw under an award is evaluated on its own trace of signals, as well as of load."""

import numpy as np
import pytest

from lowmere.core.control.reception import MOST_UNHEARD, PRIOR_S, Reception
from lowmere.core.grid.arrays import pack
from lowmere.core.grid.site import DAY
from lowmere.core.limits.bids import STEPS, Bids
from lowmere.core.limits.scales import BID_SPAN
from lowmere.lab.fleet.faults import Faults, MeterErrors
from lowmere.lab.fleet.synthetic import generate
from lowmere.lab.study.study import Study, StudyOptions
from tests.farm.rig import Rig
from tests.farm.test_signal import hear, signed, with_an_award

BIDS = Bids(0, pack(np.full((STEPS, BID_SPAN), 40.0)), pack(np.full(BID_SPAN, 10.0)), 50.0)


def after(*hours_heard):
    reception = Reception()
    for hour, heard in enumerate(hours_heard):
        reception.note(3600.0 * hour, heard, 3600.0)
    return reception.unheard


def test_a_farm_that_has_just_booted_or_always_hears_counts_its_whole_award():
    assert after() == after(*[1] * 100) == 0
    assert (BIDS.mean_charging_kw(np.full((7, BID_SPAN), 10.0)) == 40).all()


def test_time_with_no_signal_counts_up_to_a_bound_and_fades():
    assert after(*[0, *[1] * 9] * 50) == pytest.approx(0.1, abs=0.005)
    assert after(*[0] * 100) == MOST_UNHEARD and after(*[0] * 100, *[1] * 700) < 0.01


@pytest.mark.parametrize(
    ("load_kw", "allowed_kw", "counted_kw"), [(10, 0, 36), (10, 20, 38), (10, 60, 40), (-50, 0, 50)]
)
def test_only_charging_that_needs_a_signal_is_left_out_for_that_time(load_kw, allowed_kw, counted_kw):
    bids = BIDS.with_reception(0.1, np.full(DAY, allowed_kw))
    assert bids.mean_charging_kw(np.full((7, BID_SPAN), load_kw)) == pytest.approx(counted_kw)
    assert bids.award_kw(4.5, 0, load_kw) == BIDS.award_kw(4.5, 0, load_kw)


async def test_a_real_farm_times_the_lapses_of_its_signal(tmp_path):
    await with_an_award(rig := Rig(tmp_path))
    for _ in range(10):
        hear(rig, signed(rig))
        await rig.run(60)
    unheard_s = rig.program.loop.battery.reception.unheard * (PRIOR_S + 600)
    assert unheard_s == pytest.approx(10 * 35, abs=30)


def test_in_a_study_each_farm_bids_with_the_hours_in_which_it_was_deaf(tmp_path):
    faults, rounds = Faults(meter=MeterErrors(deaf=0.1)), 8
    study = Study(
        generate(12, days=8, meter=True), tmp_path / "run", StudyOptions(rounds, processes=1), faults
    )
    study.run()
    farms = {site_id: farm for site_id, farm in study.farms.items() if farm.site.battery.kw}
    deaf_h = [sum(faults.for_site(site_id, i).deaf for i in range(1, rounds)) for site_id in farms]
    unheard = [farm.machine.trust.saved.bids[rounds].unheard for farm in farms.values()]
    expected = np.minimum(np.array(deaf_h) / (PRIOR_S / 3600 + rounds - 1), MOST_UNHEARD)
    assert any(deaf_h)
    assert unheard == pytest.approx(expected.tolist(), abs=0.005)
