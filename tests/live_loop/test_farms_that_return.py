"""Farms that stop, or discharge, beside unchecked load, and then all take the level again (SIG-4)."""

import numpy as np
import pytest

from lowmere.core.grid.site import Battery, Feeder, Site
from lowmere.core.live.controller import Broadcast
from lowmere.core.live.returns import STEADY_S
from lowmere.core.protocol.signal import LIFE_S
from lowmere.farm.health import CLEARED_AFTER_S, RAISED_AFTER_S
from tests.live_loop.test_unchecked_load import BOLD_KW, BOTH, CAP_KW, LOAD_KW, Night
from tests.open_bugs import still_open

CARRIED_KW = 300.0


class Coop(Night):
    """Equal farms, of which some may be stopped, and others carry some of the load, whatever the level."""

    def __init__(self, farms=12, battery_kw=BOLD_KW, **arguments):
        battery = Battery(100.0, battery_kw / farms, 0.95, 0.0)
        self.sites = tuple(Site(f"farm-{n}", 50.0, battery) for n in range(farms))
        self.gone, self.charging_part, self.other_kw = (), 1.0, 0.0
        super().__init__(BOTH, **arguments)

    def change_owner(self):
        super().change_owner()
        self.live.absences.begin(Feeder("f", CAP_KW, self.sites, metered=True))

    def stop(self, numbers):
        self.gone, self.charging_part = numbers, 1 - len(numbers) / len(self.sites)

    def draw_kw(self):
        return LOAD_KW + self.other_kw + self.charging_part * (super().draw_kw() - LOAD_KW)

    def renew_signal(self):
        connected = {site.site_id for n, site in enumerate(self.sites) if n not in self.gone}
        self.live.note_connected(self.now_s, connected)
        super().renew_signal()


def take_over(coop):
    last = coop.live.status(coop.now_s)
    allowed_kw = coop.allowed_kw
    coop.change_owner()
    room_kw = last.firm_room_kw, last.bold_room_kw
    coop.live.resume(coop.now_s + LIFE_S, Broadcast(last.level), room_kw, away_kw=last.away_kw)
    assert coop.allowed_kw == allowed_kw


def load_rises(coop):
    coop.other_kw = 150.0


@pytest.mark.parametrize("stopped", [2, 8, 12])
@pytest.mark.parametrize(
    ("meanwhile", "away_s"),
    [(id, 5), (id, 300), (take_over, 15), (lambda coop: coop.decide(1.0), 5), (load_rises, 60)],
    ids=["briefly", "for long", "a new owner", "more allowance", "more load"],
)
def test_farms_that_restart_find_their_room_kept(stopped, meanwhile, away_s):
    coop = Coop(part=0.8)
    coop.run(200)
    coop.stop(range(stopped))
    coop.run(20)
    meanwhile(coop)
    coop.run(away_s)
    coop.stop(())
    coop.fills_the_feeder_without_passing_the_cap()


def test_the_room_is_kept_for_farms_that_hold_more_than_their_part_of_the_allowance():
    coop = Coop(battery_kw=2 * BOLD_KW)
    coop.run(200)
    coop.gone, coop.charging_part = range(4), 1 / 3
    coop.run(100)
    coop.stop(())
    coop.fills_the_feeder_without_passing_the_cap()


def test_farms_that_take_a_while_to_start_once_connected_find_it_kept_too():
    coop = Coop()
    coop.run(200)
    coop.stop(range(8))
    coop.run(60)
    coop.gone = ()
    coop.run(20)
    coop.stop(())
    coop.fills_the_feeder_without_passing_the_cap()


def test_no_room_is_kept_for_farms_that_have_missed_a_whole_round():
    coop = Coop()
    coop.run(200)
    coop.stop(range(4))
    coop.run(60)
    coop.decide(1.0)
    assert coop.run(200).max() < 0.9 * CAP_KW
    coop.decide(1.0)
    coop.fills_the_feeder_without_passing_the_cap()


@pytest.mark.parametrize("owners", [1, 3])
@pytest.mark.parametrize("stopped", [2, 8, 12])
def test_room_is_kept_for_farms_that_stay_stopped_through_changes_of_owner(stopped, owners):
    coop = Coop()
    coop.run(200)
    coop.stop(range(stopped))
    coop.run(5)
    for _ in range(owners):
        take_over(coop)
        coop.run(120)
    coop.stop(())
    coop.fills_the_feeder_without_passing_the_cap()


def test_a_new_owner_gives_that_room_up_after_a_whole_round_too():
    coop = Coop()
    coop.run(200)
    coop.stop(range(4))
    coop.run(60)
    take_over(coop)
    coop.decide(1.0)
    assert coop.run(200).max() < 0.9 * CAP_KW
    coop.decide(1.0)
    coop.fills_the_feeder_without_passing_the_cap()


@pytest.mark.parametrize("fault", ["battery", "meter"])
def test_room_is_made_for_batteries_whose_farms_report_that_they_have_stopped(fault):
    coop = Coop()
    coop.run(200)
    for charging_part, faults in (1 / 3, [fault]), (1.0, []):
        coop.charging_part = charging_part
        assert coop.run(int(RAISED_AFTER_S if faults else CLEARED_AFTER_S)).max() < CAP_KW
        for site in coop.sites[:8]:
            coop.live.absences.report(site.site_id, faults)
        assert coop.run(60).max() < CAP_KW
    coop.fills_the_feeder_without_passing_the_cap()


@pytest.mark.parametrize("sound_s", [0, 200], ids=["from the start", "later"])
def test_it_is_kept_for_as_long_as_they_report_that_since_they_are_still_awarded(sound_s):
    coop = Coop()
    coop.run(sound_s)
    coop.charging_part = 1 / 3
    for site in coop.sites[:8]:
        coop.live.absences.report(site.site_id, ["battery"])
    for _ in range(3):
        coop.run(100)
        coop.decide(1.0)
    coop.run(100)
    coop.charging_part = 1.0
    assert coop.run(40).max() < CAP_KW


def test_charging_is_soon_back_once_they_report_that_it_is_over():
    coop = Coop()
    coop.run(200)
    for charging_part, faults in (0.0, ["battery"]), (1.0, []):
        coop.charging_part = charging_part
        coop.run(int(RAISED_AFTER_S if faults else CLEARED_AFTER_S))
        for site in coop.sites:
            coop.live.absences.report(site.site_id, faults)
    draws_kw = coop.run(40)
    assert draws_kw[len(draws_kw) // 2 :].mean() > 0.9 * CAP_KW and draws_kw.max() < CAP_KW


@pytest.mark.parametrize("response_s", [50, 60])
def test_but_not_before_slow_batteries_have_answered(response_s):
    coop = Coop()
    coop.live.responses.begin(Feeder("f", CAP_KW, (), True, response_s))
    coop.run(300)
    coop.charging_part = 0.0
    for site in coop.sites:
        coop.live.absences.report(site.site_id, ["battery"])
    coop.run(300)
    coop.run(int(CLEARED_AFTER_S))  # It is over, and they are told to charge.
    kept_kw = coop.allowed_kw
    for site in coop.sites:
        coop.live.absences.report(site.site_id, [])
    coop.run(response_s - int(CLEARED_AFTER_S))
    assert coop.allowed_kw < kept_kw + 0.005 * CAP_KW


def test_but_not_before_farms_that_were_mended_by_a_restart_are_steered():
    coop = Coop()
    coop.run(200)
    coop.charging_part = 1 / 3
    for site in coop.sites[:8]:
        coop.live.absences.report(site.site_id, ["battery"])
    for gone, seconds in ((), 100), (range(8), 20), ((), 6):
        coop.gone = gone
        coop.run(seconds)
    for site in coop.sites[:8]:
        coop.live.absences.report(site.site_id, [])
    coop.run(20)
    coop.charging_part = 1.0
    assert coop.run(40).max() < CAP_KW


def test_a_fault_that_stops_no_battery_takes_no_room():
    coop = Coop()
    coop.run(200)
    for site in coop.sites:
        coop.live.absences.report(site.site_id, ["logbook"])
    coop.fills_the_feeder_without_passing_the_cap()


def test_charging_goes_on_while_farms_find_a_new_owner():
    coop = Coop()
    coop.run(200)
    take_over(coop)
    coop.gone = range(12)
    draws_kw = [*coop.run(20)]
    coop.gone = ()
    assert min(*draws_kw, *coop.run(60)) > 0.97 * CAP_KW


@pytest.mark.parametrize(
    "away_at", [lambda step: (0,) * (step % 2), lambda step: (step,)], ids=["one", "any"]
)
def test_farms_that_keep_reconnecting_cost_the_others_next_to_nothing(away_at):
    coop, draws_kw = Coop(farms=900), []
    for step in range(120):
        coop.gone = away_at(step)
        draws_kw += [*coop.run(5)]
    assert 0.97 * CAP_KW < min(draws_kw[12:]) <= max(draws_kw) < CAP_KW


def carrying_load(**arguments):
    coop = Coop(**arguments)
    coop.charging_part, coop.other_kw = 0.0, -CARRIED_KW
    return coop


def start_charging(coop):
    coop.charging_part, coop.other_kw = 1.0, 0.0
    coop.fills_the_feeder_without_passing_the_cap()


def test_farms_that_discharged_to_keep_their_shares_leave_them_under_the_cap():
    coop = carrying_load()
    coop.run(200)
    coop.decide(1.0, ends_fallback=True)
    start_charging(coop)


def test_so_do_batteries_that_carried_the_load_until_power_turned_cheap():
    coop = carrying_load(cheap_from=1)
    coop.run(895)
    start_charging(coop)


def test_so_do_farms_that_were_giving_back_when_the_signal_returned():
    coop = carrying_load()
    coop.run(200)
    coop.run(50, is_silent=True)
    coop.other_kw = 50.0  # Load has risen by 200 kW, and batteries carry 150 kW of it.
    coop.run(5)
    coop.charging_part, coop.other_kw = 1.0, 200.0
    coop.fills_the_feeder_without_passing_the_cap()


def test_so_do_farms_that_were_giving_back_when_a_second_meter_returned():
    coop = Coop()
    coop.run(200)
    coop.meters, coop.charging_part, coop.other_kw = BOTH[:1], 0.0, -CARRIED_KW
    coop.run(200)
    coop.meters = BOTH
    coop.run(5)
    start_charging(coop)


@still_open("Batteries stop, or give back, for a reason that the owner has not heard of")
def test_batteries_that_stopped_while_their_farms_seemed_connected_start_under_the_cap():
    coop = Coop()
    coop.run(200)
    coop.charging_part = 1 / 3
    coop.run(60)
    coop.charging_part = 1.0
    assert np.max(coop.run(60)) < CAP_KW


def test_a_second_meter_that_comes_and_goes_costs_little_more_than_a_dead_one(monkeypatch):
    monkeypatch.setattr("tests.live_loop.test_unchecked_load.LOAD_KW", load_kw := 330.0)

    def charging_kw(every):
        night, draws_kw = Night(BOTH), []
        night.run(100)
        for tick in range(1, 150):
            night.meters = BOTH[:1] if tick % every else BOTH
            draws_kw += [*night.run(5)]
        assert max(draws_kw) <= CAP_KW
        return np.mean(draws_kw[20:]) - load_kw

    assert charging_kw(every=4) > 0.8 * charging_kw(every=1000)


def come_and_go(night, there_s, gone_s, times):
    for _ in range(times):
        night.meters = BOTH[:1]
        night.run(gone_s)
        night.meters = BOTH
        night.run(there_s)
    return night.live.status(night.now_s)


def test_it_is_named_and_counts_again_once_it_has_stayed():
    night = Night(BOTH)
    night.run(100)
    status = come_and_go(night, 5, 15, times=20)
    assert status.firm_only and "second keeps dropping out" in status.alarms[0].text
    night.run(int(STEADY_S))
    status = night.live.status(night.now_s)
    assert not status.firm_only and not status.alarms


def test_a_meter_that_drops_out_only_now_and_then_counts_as_soon_as_it_is_back():
    night = Night(BOTH)
    night.run(100)
    for _ in range(3):
        assert not come_and_go(night, 5, 20, times=1).firm_only
        night.run(int(STEADY_S))


def test_so_do_meters_that_drop_out_together():
    night = Night(BOTH)
    for _ in range(3):
        night.run(30)
        assert not night.live.status(night.now_s).firm_only
        night.run(20, is_silent=True)


def test_the_signal_still_goes_by_a_meter_that_comes_and_goes_if_it_reads_the_higher():
    night = Night(BOTH)
    night.run(100)
    come_and_go(night, 5, 15, times=3)
    night.live.read(night.now_s + 1, "second", night.now_s + 1, 1.2 * CAP_KW)
    assert night.live.status(night.now_s + 1).draw_kw == 1.2 * CAP_KW
