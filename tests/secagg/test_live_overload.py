"""The live sum when more farms come at once than the replicas can carry."""

from unittest.mock import Mock

import numpy as np
import pytest

from lowmere.core.protocol.live_sum import deal_window
from lowmere.core.protocol.live_sum.deal_window import DealWindow
from lowmere.core.protocol.live_sum.messages import (
    DealPads,
    EntryAnswer,
    PadStock,
    StockSketch,
    TickFromFarm,
    TickToFarm,
)
from lowmere.core.protocol.live_sum.owner import OwnerLiveSum, OwnerStart
from lowmere.core.protocol.live_sum.presence import PATIENT_TICKS
from lowmere.core.protocol.live_sum.record import SumRecord
from lowmere.core.protocol.live_sum.stocks import STALLED_S
from tests.secagg.live_rig import Feeder

WINDOW = 8


@pytest.fixture(autouse=True)
def small_window(monkeypatch):
    """So that a hundred farms stand for thousands."""
    monkeypatch.setattr(deal_window, "LEAST_WINDOW", WINDOW)


def share_one_link(feeder: Feeder, stocks_per_s: float) -> list[float]:
    """Queue all replies behind the stocks that were sent before them. The list gathers their waits."""
    free_s, waits_s = 0.0, []

    def delay_s(farm, reply) -> float:
        nonlocal free_s
        free_s = max(free_s, feeder.now_s) + isinstance(reply, PadStock) / stocks_per_s
        waits_s.append(free_s - feeder.now_s)
        return waits_s[-1]

    feeder.delay_s = delay_s
    return waits_s


def test_on_a_link_that_takes_a_minute_over_the_stocks_one_deal_ends_and_ticks_go_on_meanwhile():
    feeder = Feeder(180)
    waits_s = share_one_link(feeder, 3)
    counted = [np.count_nonzero(~each.absent) for each in feeder.run(9)]
    assert max(waits_s) < 3
    assert len(counted) >= 7 and counted == sorted(counted) and counted[-1] == 180
    assert feeder.deals == 1 and not any(map(feeder.error_kw, feeder.readings))


def test_an_epoch_that_is_dealt_slowly_takes_over_only_once_it_has_every_farm():
    feeder = Feeder(130)
    feeder.run(2.5)
    share_one_link(feeder, 3)
    feeder.follow(feeder.plan._replace(noise_kw=1.0))
    assert [each.age.max() for each in feeder.run(7)] == [0] * 7
    assert [epoch.terms.noise_kw for epoch in feeder.epochs] == [1.0]


def test_the_window_opens_on_a_quick_link():
    feeder = Feeder(32 * WINDOW)
    assert not feeder.run(0.12)[0].absent.any()


@pytest.mark.parametrize("how", ["is left", "stalls"])
def test_a_workers_second_feeder_is_dealt_once_its_first_makes_room(how):
    feeder, window = Feeder(20), DealWindow()
    first, second = owners = [OwnerLiveSum(OwnerStart("f", fence, 0), 0.0, window) for fence in (1, 2)]

    def dealt(owner: OwnerLiveSum) -> int:
        return sum(isinstance(message, DealPads) for _, message in owner.outbox())

    for owner in owners:
        owner.follow(0.0, feeder.plan)
        for farm in feeder.farms:
            owner.joined(0.0, farm.card, farm.machine.ready(), "a")
    assert (dealt(first), dealt(second)) == (WINDOW, 0)
    if how == "is left":
        first.follow(0.0, None)
        second.advance(second.wake_s)
        assert (dealt(first), dealt(second)) == (0, WINDOW)
    else:
        second.advance(STALLED_S)
        second.advance(2 * STALLED_S)
        assert (dealt(first), dealt(second)) == (20 - WINDOW, 3 * WINDOW - 20)


def test_farms_that_trickle_back_to_a_busy_owner_bring_few_extra_ticks_and_end_none():
    feeder = Feeder(150)
    feeder.run(2)
    feeder.record = SumRecord()
    feeder.new_owner()
    feeder.delay_s = lambda farm, reply: 3.0 * isinstance(reply, EntryAnswer)
    for farm in feeder.farms:
        feeder.after(max(farm.place - 30, 0) / 5, lambda farm=farm: feeder.connect(farm))
    readings = feeder.run(4)
    assert set(np.diff([each.tick for each in readings])) == {1} and len(readings) == 4
    assert not readings[-1].absent.any()


def test_a_farm_hands_in_no_stock_for_an_epoch_that_has_failed():
    feeder = Feeder(24)
    feeder.run(2.5)
    other = next(farm for farm in feeder.farms if farm.site_id not in feeder.epochs[0].keepers.seats)
    for farm in feeder.keepers()[0][:2]:
        feeder.disconnect(farm)
    feeder.reboot(other, 0.0)
    assert feeder.run(1)[-1].age[other.place] == 0
    assert feeder.messages[other.site_id, "PadStock"] == 2


def test_farms_that_have_fallen_silent_do_not_fill_the_window_and_are_dealt_to_when_they_report():
    feeder = Feeder(100)
    feeder.run(2.8)
    seats = feeder.epochs[0].keepers.seats
    silent = [farm for farm in feeder.farms[:40] if farm.site_id not in seats] + feeder.keepers()[0][:2]
    for farm in silent:
        farm.is_silent = True
    assert feeder.run(1.5)[-1].absent.sum() == len(silent)
    for farm in silent:
        farm.is_silent = False
    assert not feeder.run(2)[-1].absent.any()


@pytest.mark.parametrize("slow", [TickFromFarm, TickToFarm], ids=["from farms", "to farms"])
@pytest.mark.parametrize("late_s", [12.0, 18.0])
def test_minutes_in_which_every_datagram_is_late_cause_no_deal_and_the_sums_come_back(slow, late_s):
    (feeder := Feeder(40)).run(3)
    feeder.datagram_delays_s = lambda farm, message: [late_s * isinstance(message, slow)]
    feeder.run(30)
    feeder.datagram_delays_s = lambda farm, message: [0.0]
    assert not feeder.run(6)[-1].absent.any() and feeder.deals == 1
    assert not any(map(feeder.error_kw, feeder.readings))


@pytest.mark.parametrize("stall_s", [40, 400])
def test_farms_that_are_heard_again_one_by_one_after_a_stall_cause_no_deal(stall_s):
    (feeder := Feeder(60)).run(3)
    stalled_until_s = {
        farm: feeder.now_s + stall_s + 30 * (farm not in feeder.others()) for farm in feeder.farms
    }
    feeder.datagram_delays_s = lambda farm, message: [0.0] * (feeder.now_s > stalled_until_s[farm])
    assert not feeder.run(stall_s / 10 + 8)[-1].absent.any() and feeder.deals == 1


def test_keepers_that_are_all_slow_to_check_a_stock_cause_no_deal():
    (feeder := Feeder(40)).run(3)
    feeder.datagram_delays_s = lambda farm, message: [0.0]
    feeder.delay_s = lambda farm, reply: 60.0 * isinstance(reply, StockSketch)
    feeder.reboot(feeder.others()[0], 1.0)
    assert not feeder.run(12)[-1].absent.any() and feeder.deals == 1


def test_keepers_that_are_gone_are_replaced_though_the_link_stays_congested():
    (feeder := Feeder(40)).run(3)
    feeder.datagram_delays_s = lambda farm, message: [0.5] * (feeder.rng.random() > 1 / 3)
    feeder.run(6)
    for farm in feeder.keepers()[0][:2]:
        farm.is_silent = True
    feeder.run(PATIENT_TICKS + 4)
    assert feeder.run(6) and feeder.deals == 2


def test_a_repair_waits_while_other_feeders_deals_fill_the_window_and_is_not_made_if_its_keepers_return():
    (feeder := Feeder(24)).run(3)
    other = Mock(least_window=0.0, awaited_stocks=lambda now_s: WINDOW)
    feeder.owner.deals._window.serve(feeder.now_s, other)
    for is_silent in True, False, True:
        for farm in feeder.keepers()[0][:2]:
            farm.is_silent = is_silent
        assert bool(feeder.run(6)[2:]) != is_silent and feeder.deals == 1
    feeder.owner.deals._window.leave(other)
    assert feeder.run(2) and feeder.deals == 2


def test_a_stock_costs_the_window_no_look_at_the_feeders_that_still_wait_in_line():
    class Waiting:
        least_window, awaited, looks = 0.01, 0, 0

        def awaited_stocks(self, now_s):
            self.looks += 1
            return self.awaited

        def send_deals(self, now_s, most):
            self.awaited += most
            return most

    window, (first, *others) = DealWindow(), [Waiting() for _ in range(100)]
    for dealer in first, *others, *[first] * 50:
        window.serve(0.0, dealer)
    assert first.awaited and {(each.awaited, each.looks) for each in others} == {(0, 1)}
    window.leave(first)
    window.serve(0.0, others[5])
    assert others[0].awaited == first.awaited and window.is_taken(0.0, others[5])
