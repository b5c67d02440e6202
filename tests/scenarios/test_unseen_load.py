"""Load that the live sum can't show: a liar's, a wrong meter's, or that of a site with no controller.

The fault model covers such load up to a bound. A case beyond its bound is run as it is, to show what the loop
then does, and again at the bound, where the cap must hold.
"""

import numpy as np
import pytest
from msgspec.structs import replace

from lowmere.core.grid.arrays import pack
from lowmere.core.grid.site import Battery
from lowmere.core.limits.scales import DAY_PARTS
from tests.open_bugs import still_open
from tests.scenarios.night import (
    CAP_KW,
    COLUMNS,
    CONNECTION_KW,
    DESIGN_RISE,
    FARMS,
    FIRST_FARM,
    HAS_BATTERY,
    NOW,
    START,
    WITH_BATTERY,
    Night,
    since,
    usual_kw,
)
from tests.scenarios.test_absent_farms import HALVES, PEAKING, weekly_spike
from tests.scenarios.test_loads import SLOTS, added

pytestmark = pytest.mark.slow

EVERY_ROUND, EVERYONE = range(1, 5), range(FARMS)
ROOM_KW = CONNECTION_KW - usual_kw().max()  # in each farm's connection
TOLD_KW = ROOM_KW + CONNECTION_KW
SUDDEN = {"jump": since(0), "spike": COLUMNS == NOW + 1}


def assert_over_by_no_more_than(night, beyond_kw, unmetered_kw=0.0):
    """Outside the fault model, the cap is passed by at most the load that is beyond the model's bound."""
    assert night.excess_kw(unmetered_kw) <= beyond_kw


@pytest.mark.parametrize("kw", [ROOM_KW, TOLD_KW], ids=["its-connection", "twice-its-connection"])
@pytest.mark.parametrize("how", SUDDEN)
def test_one_farms_sudden_load_up_to_the_most_that_it_can_tell_of(how, kw):
    added(kw, SUDDEN[how], FIRST_FARM).assert_safe_and_charging()


@pytest.mark.parametrize("how", SUDDEN)
def test_one_farms_sudden_load_of_over_three_times_its_connection_holds_charging_back_while_it_lasts(how):
    night = added(3000, SUDDEN[how], FIRST_FARM)
    night.assert_safe()
    assert (night.charging_kw[-4:][SUDDEN[how][NOW : NOW + 4] == 0] > 0.05 * CAP_KW).all()


def test_from_the_next_round_the_cap_holds_beside_such_a_load_too():
    assert added(3000, since(4), FIRST_FARM).last_hour.max() <= 1


@pytest.mark.parametrize("how", SUDDEN)
def test_a_cut_off_farms_sudden_load_up_to_its_connection(how):
    added(ROOM_KW, SUDDEN[how], FIRST_FARM, absent=[0]).assert_safe_and_charging()


@pytest.mark.parametrize("metered", [False, True])
def test_the_signal_is_lost_just_before_one_farms_jump(metered):
    added(3000, since(0), FIRST_FARM, deaf=EVERYONE, stated={"metered": metered}).assert_safe()


def all_cut_off(jump_kw):
    return added(jump_kw, since(0), FIRST_FARM, absent=EVERYONE, stated={"firm_cap_kw": CAP_KW})


def test_all_farms_are_cut_off_and_one_jumps_to_its_connection():
    all_cut_off(ROOM_KW).assert_safe_and_charging()


def test_all_farms_are_cut_off_and_one_jumps_to_five_times_its_connection():
    assert_over_by_no_more_than(all_cut_off(4500), 4500 - ROOM_KW)


def with_a_village(connection_kw=3000.0, **stated):
    """One more site is listed, and draws 3,000 kW, but has no controller."""
    demand_kw = np.vstack([usual_kw(), np.full(len(COLUMNS), 3000.0)])
    battery_kw = 65.0 * np.isin(np.arange(FARMS + 1), WITH_BATTERY)
    import_kw = np.append(np.full(FARMS, CONNECTION_KW), connection_kw)
    return Night(demand_kw, 0.0, battery_kw, import_kw, uninstalled=[FARMS], stated=stated)


@pytest.mark.parametrize("stated", [{}, {"uninstalled_peak_kw": 3000.0}], ids=["connection", "figure"])
def test_an_uninstalled_site_draws_all_that_is_reserved_for_it(stated):
    with_a_village(**stated).assert_safe_and_charging()


def test_an_uninstalled_site_draws_six_times_the_operators_figure():
    assert_over_by_no_more_than(with_a_village(uninstalled_peak_kw=500.0), 2500)


def test_two_meters_hold_the_cap_whatever_the_operators_figure():
    with_a_village(uninstalled_peak_kw=500.0, metered=True).assert_safe_and_charging()


def test_a_farms_meter_misses_load_within_its_connection_or_beyond_it():
    night = added(500, np.ones(len(COLUMNS)), FIRST_FARM)
    night.assert_safe_and_charging()
    assert night.excess_kw(unmetered_kw=ROOM_KW - 500) <= 0
    assert_over_by_no_more_than(night, 2500 - (ROOM_KW - 500), unmetered_kw=2500)


def test_a_farms_meter_misses_nearly_all_of_its_connection():
    assert Night(usual_kw()).excess_kw(unmetered_kw=ROOM_KW) <= 0


def declaring_nothing(round, farms):
    """The first farm declares peaks of 1 kW."""
    honest = type(farms[0].machine.round)._local_update
    false = {"peaks": pack(np.ones(DAY_PARTS)), "highest_kw": 1.0}
    farms[0].machine.round._local_update = lambda *given: replace(honest(*given), **false)


@pytest.mark.parametrize(
    "more",
    [{}, {"tamper": declaring_nothing}, {"tamper": declaring_nothing, "absent": [0]}],
    ids=["draw", "draw-and-peaks", "and-then-leaves"],
)
@pytest.mark.parametrize("kw", [700, 870])
def test_a_large_farm_hides(kw, more):
    demand_kw = usual_kw()
    demand_kw[0] = usual_kw(kw, spread=0.01)[0]
    Night(demand_kw, spoil=(0, "lowest", EVERY_ROUND), **more).assert_safe_and_charging()


def test_two_large_farms_are_cut_off_and_one_hid_its_peaks_while_the_other_jumps_to_its_connection():
    is_large, demand_kw = np.arange(60) < 2, usual_kw(farms=60)
    demand_kw[0], demand_kw[1] = usual_kw(590, spread=0.005)[0], demand_kw[1] + 575 * since(0)
    sites = {"battery_kw": 65.0 * ~is_large, "import_kw": np.where(is_large, 600, 100), "export_kw": 0.0}
    Night(demand_kw, absent=[0, 1], tamper=declaring_nothing, **sites).assert_safe_and_charging()


@pytest.mark.parametrize("rounds", [{3}, {3, 4}], ids=["as-they-leave", "from-then-on"])
def test_a_farm_overstates_its_demand_while_farms_with_spikes_leave(rounds):
    weekly_spike(90, away=((), (), PEAKING, PEAKING), spoil=(1, "highest", rounds)).assert_safe_and_charging()


@still_open("reserves and the margin for noise leave under 5% of the cap for charging")
def test_the_others_charge_beside_that_farm_whatever_the_sums_noise():
    faults = {"away": ((), (), PEAKING, PEAKING), "spoil": (1, "highest", {3, 4})}
    for seed in range(1, 7):
        weekly_spike(90, seed=seed, **faults).assert_safe_and_charging()


@pytest.mark.parametrize("how", ["highest", "lowest"])
@pytest.mark.parametrize("midnight_kw", [0, 10])
def test_a_farm_lies_while_farms_with_spikes_leave_and_others_come_back(how, midnight_kw):
    away = (), HALVES[1], HALVES[0], HALVES[0]
    weekly_spike(90, added_kw=midnight_kw * (SLOTS < 2), away=away, spoil=(1, how, EVERY_ROUND)).assert_safe()


@pytest.mark.parametrize("is_cut_off", [False, True])
def test_batteries_in_shadow_mode_start_programmes_of_their_own(is_cut_off):
    """Forty of them obey no signal, and charge at full power as the design rise comes."""
    rows = WITH_BATTERY[:40]

    def uncommanded(round, farms):
        for row in rows if round == 1 else ():
            farms[row].machine.battery.control_state["is_shadow"] = True
            farms[row].site.battery = Battery(0, 0, 1, 0)
            farms[row].site.resume(START + NOW - 12, stored_kwh=0.0)

    demand_kw = usual_kw() * DESIGN_RISE + 65 * np.outer(np.isin(EVERYONE, rows), since(0))
    night = Night(demand_kw, away=((), (), rows, rows) * is_cut_off, tamper=uncommanded)
    night.assert_safe_and_charging()
    assert set(night.outcomes) == {"published"}


def test_the_meters_of_a_fifth_of_the_farms_die_and_read_nothing():
    """Their load goes on as in the week before."""
    night = Night(usual_kw(30) * ~np.outer(~HAS_BATTERY, since(0)))
    night.assert_safe_and_charging()
    assert night.excess_kw(unmetered_kw=(np.arange(16) >= 12) * 30 * len(PEAKING)) <= 0
