"""Awards that deaf farms return go to the others, and never add up to more than P3 checked (SIG-10)."""

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st
from msgspec.structs import replace
from pytest import approx

from lowmere.core.grid.arrays import pack, unpack
from lowmere.core.grid.site import DAY, Battery, Branch, Feeder, Site
from lowmere.core.grid.tariff import RoundInputs
from lowmere.core.limits.envelope import award_kw
from lowmere.core.live.feeder_loop import FeederLoop
from lowmere.core.live.interface import CapsInForce, Decision, RoundChecked
from lowmere.core.live.returned_awards import ReturnedAwards
from lowmere.core.protocol.codec import Malformed, encode
from lowmere.core.protocol.messages import AwardQuery, AwardReturned, MaskedShare, Pong, from_farm
from lowmere.core.protocol.signal import signal_of
from tests.live_loop.feeder_model import BOTH
from tests.live_loop.test_grant import ALLOWANCE_KW, AWARD_KW, BOUNDS, LOAD_KW, Farm
from tests.protocol.test_farm import ONE, at, bounds
from tests.protocol.world import FIRST, World

SITES = tuple(
    Site(f"farm-{n}", 50.0, Battery(100.0, 10.0 * (n + 1), 0.95, 0.0), 200.0, 0.0) for n in range(10)
)
EVERYONE = np.ones(len(SITES), bool)
RELEASING = Decision(0.0, 0.1, 0.0, 0.0, 5.0, 0.0, True)

# The farm that returns its award.


def after_a_sale() -> World:
    world = World(import_kw=100, export_kw=0)
    for farm in world.farms.values():
        farm.battery.stored_kwh = 0.0
    world.play(1)
    world.play(2)
    return world


def test_a_farm_with_no_signal_returns_just_under_what_was_checked_for_it_and_then_has_no_award():
    world = after_a_sale()
    farm, hour = world.farms[ONE], range(4, 8)
    active, days_kw = farm.limits.active_limits(at(2)), farm.battery.history.week_before(FIRST + 4).demand_kw
    unused_kw = min(
        np.mean(
            [award_kw(farm.site, active.limit, active.bids, FIRST + i, kw) - kw for kw in days_kw[:, i - 4]]
        )
        - max(unpack(active.limit.fallback_allowance)[i], 0) * farm.site.battery.kwh
        for i in hour
    )
    returned = world.tell(ONE, AwardQuery())
    assert returned.round == 2 and -1e-3 < unused_kw - 50 * returned.part < 50 / 32 + 1e-3
    left = bounds(world, at(2))
    assert left.award_kw == left.allowance_kw and left.sale_round < 0


def test_a_returned_award_stays_returned_after_a_reboot_and_the_next_round_brings_another():
    world = after_a_sale()
    returned = world.tell(ONE, AwardQuery())
    world.farms[ONE] = world.boot(ONE)
    world.tell(ONE, world.head.outcome)
    world.farms[ONE].battery.signal.take(at(2).uptime_s, signal_of(RELEASING, 1, 0.0))
    assert bounds(world, at(2)).award_kw == bounds(world, at(2)).allowance_kw
    assert world.tell(ONE, AwardQuery()) == returned
    world.play(3)
    assert bounds(world, at(3)).award_kw > bounds(world, at(3)).allowance_kw
    assert bounds(world, at(3)).sale_round == 3


def test_a_farm_whose_readings_have_changed_since_the_check_returns_nothing():
    world = after_a_sale()
    world.farms[ONE].battery.history.record(FIRST - DAY, np.linspace(15, 16, DAY), np.zeros(DAY))
    assert world.tell(ONE, AwardQuery()) is None


@pytest.mark.parametrize("stalled_s", [0.0, 120.0])
def test_a_farm_that_hears_signals_keeps_its_award_though_its_line_has_stalled(stalled_s):
    world = after_a_sale()
    world.farms[ONE].battery.signal.synchronised(Pong(at(2).uptime_s, 1, stalled_s))
    world.farms[ONE].battery.signal.take(at(2).uptime_s, signal_of(RELEASING, 1, 0.0))
    assert world.tell(ONE, AwardQuery()) is None


def test_a_farm_that_the_sum_lacked_neither_returns_nor_gains():
    world = after_a_sale()
    world.network = lambda site, m: [] if site == ONE and isinstance(m, MaskedShare) else [m]
    world.play(3)
    assert world.tell(ONE, AwardQuery()) is None
    assert bounds(world, at(3)).sale_round < 0


def test_returned_awards_end_with_their_hour_though_the_farms_own_goes_on():
    left = bounds(after_a_sale(), at(3))
    assert left.sale_round < 0 and left.award_kw > left.allowance_kw


@pytest.mark.parametrize("parts", [0, 33])
def test_a_farm_cannot_return_more_than_its_battery(parts):
    with pytest.raises(Malformed):
        from_farm(encode(AwardReturned(1, parts)))


# The farms that gain.


@pytest.mark.parametrize(
    ("signal", "ceiling_kw", "expected_kw"),
    [
        ({}, np.inf, AWARD_KW + 10),
        ({}, LOAD_KW + AWARD_KW + 4, AWARD_KW + 4),
        ({"sale_round": 6.0}, np.inf, AWARD_KW),
        ({"releases_awards": False}, np.inf, ALLOWANCE_KW),
        ({"increment": 0.3}, np.inf, 30),
        ({"seconds": 30}, np.inf, ALLOWANCE_KW),
    ],
)
def test_an_award_gains_only_in_its_own_round_under_its_ceiling_and_a_fresh_grant(
    signal, ceiling_kw, expected_kw
):
    farm = Farm(bounds=BOUNDS._replace(sale_round=7.0, ceiling_kw=ceiling_kw))
    assert farm.hear(**{"increment": 1.0, "sale_round": 7.0, "passed_on": 0.1} | signal) == approx(
        expected_kw
    )


# The owner.


@settings(deadline=None, derandomize=True)
@given(st.lists(st.tuples(st.integers(0, 9), st.integers(6, 8), st.integers(1, 32))))
def test_each_branch_gains_no_more_than_its_own_farms_first_returned_in_this_round(messages):
    sites = tuple(replace(site, branch_id="hill" * (n < 5)) for n, site in enumerate(SITES))
    awards = ReturnedAwards(7, Feeder("f", 1000.0, sites, branches=(Branch("hill", 400.0),)))
    battery_kw, parts_of = np.array([site.battery.kw for site in sites]), np.zeros(10)
    for farm, round, parts in messages:
        awards.take(sites[farm].site_id, round, parts / 32)
        parts_of[farm] = parts_of[farm] or (round == 7) * parts / 32
    for section in np.arange(10) < 5, np.arange(10) >= 5:
        sent = list(awards.applied_to(section, RELEASING))
        gained_kw = sum(decision.passed_on * battery_kw @ farms for farms, decision in sent)
        assert gained_kw == approx(
            min(parts_of * battery_kw @ section, battery_kw @ (section & (parts_of == 0)))
        )
        assert not any(parts_of[farms].any() and decision.releases_awards for farms, decision in sent)


class Owner:
    def __init__(self, draw_kw=700.0):
        self.loop, self.now_s, self.draw_kw = FeederLoop(), FIRST * 900.0, draw_kw
        self.loop.enrol(BOTH)
        self.list(SITES)
        self.signals(6)
        self.loop.follow(RoundChecked(b"", 7))

    def list(self, sites):
        outlook = RoundInputs(FIRST, FIRST, b"", b"", 1000.0, pack(np.full(DAY, 1000.0)))
        self.loop.follow(CapsInForce(Feeder("f", 1000.0, sites, True), outlook))

    def signals(self, count, connected=EVERYONE):
        """How many farms were asked after each. `last` is the last decision for those with awards."""
        asked = []
        for _ in range(count):
            self.now_s += 10
            for meter_id in BOTH:
                self.loop.read(self.now_s, meter_id, self.now_s, self.draw_kw + self.now_s % 70 / 100)
            self.last = self.loop.decisions(self.now_s, connected)[-1][1]
            asked.append(int(self.loop.asked.sum()))
        return asked


def test_a_farm_is_asked_only_after_three_signals_in_a_row_and_only_while_there_is_room():
    owner = Owner()
    assert owner.signals(2, np.arange(10) > 0) + owner.signals(5) == [0, 0, 9, 0, 1, 0, 0]
    assert not any(Owner(draw_kw=999.0).signals(40))


@pytest.mark.parametrize("change", ["round", "roster"])
def test_nothing_is_passed_on_in_the_next_round_or_after_a_change_of_roster(change):
    owner = Owner()
    owner.loop.take_returned("farm-9", 7, 0.45)
    owner.signals(1)
    assert (owner.last.sale_round, owner.last.passed_on) == (7, approx(45 / 450))
    if change == "round":
        owner.loop.follow(RoundChecked(b"", 8))
    else:
        owner.list(SITES[1:])
    owner.signals(1, EVERYONE[: len(owner.loop.site_ids)])
    assert not owner.last.passed_on
