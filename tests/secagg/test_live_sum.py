"""The live sum's machines together, under honest faults: every sum is exact, and few are lost."""

import copy
from collections import Counter

import numpy as np
import pytest

from lowmere.core.protocol.live_sum.messages import (
    DealPads,
    EntryAnswer,
    EntryPiece,
    StockQuery,
    TickReport,
)
from lowmere.core.protocol.live_sum.plan import SumPlan
from lowmere.core.protocol.live_sum.record import SumRecord
from lowmere.core.protocol.signal import LIFE_S
from lowmere.core.secagg.keepers import MIN_SUM
from lowmere.core.secagg.live.shares import EPOCH_TICKS, STOCKS_PER_FARM
from lowmere.core.secagg.live.values import (
    CARRY_TICKS,
    LATE_TICKS,
    NOT_COUNTED,
    TICK_S,
    PlainSum,
    Quantity,
    Ranges,
    SumReading,
)
from tests.open_bugs import still_open
from tests.secagg.live_rig import HIGH_KW, LOW_KW, Feeder


def assert_exact(feeder: Feeder) -> None:
    assert feeder.readings
    assert {feeder.error_kw(reading) for reading in feeder.readings} == {0}


def longest_gap_s(feeder: Feeder) -> float:
    return np.diff([*feeder.read_s, feeder.now_s]).max()


def not_a_keeper(feeder: Feeder):
    return feeder.others()[0]


def test_every_tick_gives_the_exact_sum_of_all_farms_across_epochs():
    feeder = Feeder()
    readings = feeder.run(2 * EPOCH_TICKS + 20)
    assert_exact(feeder)
    assert np.diff([each.tick for each in readings]).tolist() == [1] * (2 * EPOCH_TICKS + 19)
    assert not np.any([each.age for each in readings])
    assert (feeder.deals, feeder.refusals) == (3, [])
    assert feeder.messages["farm-0000", "TickTiming"] / len(readings) < 0.05


@pytest.mark.parametrize(("out_s", "ages"), [(4, [1, 0, 0, 0]), (-4, [1, 0, 0, 0]), (0.5, [0, 0, 0, 0])])
def test_a_farm_whose_timer_is_out_is_timed_again_and_does_not_stay_late(out_s, ages):
    feeder = Feeder()
    feeder.run(3.5)
    farm = not_a_keeper(feeder)
    farm.machine._next_s += out_s
    farm._said(None)
    assert [each.age[farm.place] for each in feeder.run(4)] == ages


def test_reports_that_beat_the_owners_timer_count_but_cannot_speed_the_ticks_up():
    feeder = Feeder()
    feeder.run(3.5)
    farm = not_a_keeper(feeder)
    for tick in range(1, 41):
        early = TickReport(feeder.tick + tick, feeder.fence)
        for lead_s in 3.0, 0.25:
            feeder.after(10 * tick - 4.8 - lead_s, lambda early=early: feeder.send(farm, early))
    readings = feeder.run(40)
    assert len(readings) == 40 and not np.any([each.age for each in readings])
    assert readings[-1].taken_s - readings[0].taken_s == pytest.approx(390, abs=0.01)
    assert_exact(feeder)


@pytest.mark.parametrize("seed", range(4))
def test_sums_are_exact_under_reboots_reconnections_repeated_deals_and_late_messages(seed):
    feeder = Feeder(24, seed)
    rng, feeder.log = feeder.rng, []
    feeder.delay_s = lambda farm, reply: rng.uniform(1, 12) if rng.random() < 0.05 else 0.0
    for _ in range(500):
        for farm in (farm for farm in feeder.farms if farm.line):
            chance = rng.random()
            if chance < 0.001:
                feeder.reboot(farm, rng.uniform(1, 120))
            elif chance < 0.004:
                feeder.disconnect(farm)
                feeder.after(rng.uniform(0, 30), lambda farm=farm: feeder.connect(farm))
            elif chance < 0.006 and (
                deals := [m for to, m in feeder.log if to == farm.site_id and type(m) is DealPads]
            ):
                feeder.send(farm, farm.hear(deals[-1]))
        feeder.run(rng.uniform(0.5, 1.5))
    assert_exact(feeder)
    assert len(feeder.readings) > 0.95 * feeder.ticks
    assert np.mean([each.absent.mean() for each in feeder.readings]) < 0.03
    reports = [(site_id, each) for site_id, each in feeder.log if isinstance(each, TickReport)]
    values = {(id, each.tick, share) for id, each in reports for share in each.shares}
    assert max(Counter((id, tick, share.epoch, share.number) for id, tick, share in values).values()) == 1


def test_a_late_farm_is_carried_then_absent_then_dropped_and_counts_again_at_once():
    feeder = Feeder()
    feeder.run(3)
    farm = not_a_keeper(feeder)
    farm.is_silent = True
    readings = feeder.run(CARRY_TICKS + 2)
    ages = [*range(1, CARRY_TICKS + 1), NOT_COUNTED, NOT_COUNTED]
    assert [each.age[farm.place] for each in readings] == ages
    assert [each.absent[farm.place] for each in readings] == [age > LATE_TICKS for age in ages]
    assert [each.least_kw[farm.place] for each in readings] == [LOW_KW] * CARRY_TICKS + [0, 0]
    feeder.connect(farm)
    assert feeder.run(1)[0].age[farm.place] == 0
    assert feeder.messages[farm.site_id, "PadStock"] == 1
    assert_exact(feeder)


def test_a_silent_farm_holds_a_tick_up_briefly_and_one_on_a_slow_line_is_carried_only_once():
    feeder = Feeder(100)
    feeder.run(2.5)
    (farm := not_a_keeper(feeder)).is_silent = True
    reading = feeder.run(1)[0]
    assert feeder.read_s[-1] - reading.taken_s < 0.4
    feeder.connect(farm)
    feeder.delay_s = lambda sender, reply: 0.6 * (sender is farm)
    assert [each.age[farm.place] for each in feeder.run(4)] == [1, 0, 0, 0]


def test_a_tick_does_not_close_early_without_the_last_farm_of_a_small_branch():
    feeder, rng = Feeder(100), np.random.default_rng(0)
    sections = (np.arange(100) < MIN_SUM).astype(np.int64)
    feeder.follow(feeder.plan._replace(ranges=feeder.plan.ranges._replace(sections=sections)))
    feeder.run(3.5)
    feeder.delay_s = lambda farm, reply: rng.uniform(0, 0.4) * (farm.place == 0 and type(reply) is TickReport)
    readings = feeder.run(60)
    assert len(readings) == 60 and not any(reading.absent.any() for reading in readings)


def test_two_keepers_that_are_a_tick_late_among_other_late_farms_cost_no_deal():
    feeder = Feeder(24)
    feeder.run(2.5)
    first, seats = feeder.tick + 1, feeder.epochs[0].keepers.seats
    others = [farm for farm in feeder.farms if farm.site_id not in seats]
    late = {first: others[:2], first + 1: feeder.keepers()[0][:2]}
    feeder.delay_s = lambda farm, reply: (
        12.0 * (type(reply) is TickReport and farm in late.get(reply.tick, ()))
    )
    assert (len(feeder.run(6)), feeder.deals) == (5, 1)


def test_a_farm_with_no_sound_reading_is_absent_and_holds_no_tick_up():
    feeder = Feeder()
    feeder.next_kw = lambda: np.array([np.nan] + [30.0] * 11)
    reading = feeder.run(5)[-1]
    assert reading.absent.tolist() == [True] + [False] * 11
    assert reading.total_kw == pytest.approx(330)
    assert feeder.read_s[-1] - reading.taken_s < 0.25


def test_a_farm_that_restarts_is_counted_again_within_a_tick_until_its_stocks_run_out():
    feeder = Feeder()
    feeder.run(3.5)
    farm, ages = not_a_keeper(feeder), []
    for _ in range(STOCKS_PER_FARM):
        feeder.reboot(farm, 1.0)
        ages.append(feeder.run(1)[0].age[farm.place])
    assert ages == [0] * (STOCKS_PER_FARM - 1) + [1]
    assert feeder.run(EPOCH_TICKS)[-1].age[farm.place] == 0
    assert_exact(feeder)


@pytest.mark.parametrize("missing", [0, 3])
def test_a_new_owner_with_no_record_has_a_sum_within_five_seconds_of_the_farms_coming(missing):
    feeder = Feeder(24)
    feeder.run(5.5)
    feeder.record = SumRecord()
    feeder.new_owner()
    came_s, before = feeder.now_s, len(feeder.read_s)
    for farm in feeder.farms[missing:]:
        feeder.after(feeder.rng.uniform(0, 1), lambda farm=farm: feeder.connect(farm))
    first = feeder.run(1)[0]
    assert feeder.read_s[before] - came_s < 5
    assert first.absent.sum() == missing
    assert feeder.error_kw(first) == 0


def test_keepers_that_hold_the_last_owners_epoch_do_not_answer_the_next_owner_from_it():
    feeder = Feeder()
    feeder.run(3.5)
    feeder.record = SumRecord()
    feeder.new_owner()
    for farm in feeder.farms:
        feeder.connect(farm)
    for farm in feeder.keepers()[0][:2]:  # A twin answers the new query, so they keep only the old epoch.
        twin = copy.copy(farm.machine)
        twin.keeping = copy.copy(twin.keeping)
        twin.keeping.epochs, twin.keeping._begun = {}, set()
        farm.hear = lambda told, hear=farm.hear, twin=twin: (
            twin.received(0, told) if isinstance(told, StockQuery) else hear(told)
        )
    feeder.log = []
    assert not feeder.run(1.5)
    assert sum(isinstance(message, EntryAnswer) for _, message in feeder.log) == 2 * 7


def test_a_keeper_that_is_away_for_two_minutes_costs_no_deal():
    feeder = Feeder(24)
    feeder.run(40)
    feeder.disconnect(keeper := feeder.keepers()[0][0])
    feeder.after(120, lambda: feeder.connect(keeper))
    assert (len(feeder.run(60)), feeder.deals) == (60, 1)


@pytest.mark.parametrize("count", [9, 24])
def test_a_keeper_that_restarts_is_replaced_at_once_so_a_second_failure_in_its_group_costs_no_tick(count):
    feeder = Feeder(count)
    feeder.run(5.5)
    first, second, _ = feeder.keepers()[0]
    feeder.reboot(first, 1.0)
    feeder.run(1.1)
    second.is_silent = True
    feeder.run(10)
    assert longest_gap_s(feeder) < 1.2 * TICK_S
    assert_exact(feeder)


@pytest.mark.parametrize("down_s", [1.0, 200.0])
def test_a_keeper_that_keeps_restarting_with_no_farm_to_replace_it_earns_three_deals(down_s):
    feeder = Feeder(9)
    for _ in range(12):
        feeder.run(25)
        feeder.reboot(feeder.farms[0], down_s)
    assert (len(feeder.readings), feeder.deals) == (300, 1 + 3)


def test_keepers_that_restart_one_after_another_leave_a_deal_for_a_failure():
    feeder = Feeder(24)
    for group in range(3):
        feeder.run(2)
        feeder.reboot(feeder.keepers()[group][0], 1.0)
    feeder.run(2.8)
    for farm in feeder.keepers()[0][:2]:
        feeder.disconnect(farm)
    feeder.run(10)
    assert longest_gap_s(feeder) < 1.5 * TICK_S


def test_two_keepers_of_a_group_that_restart_cost_no_more_than_a_tick():
    feeder = Feeder(24)
    feeder.run(5.8)
    for farm in feeder.keepers()[0][:2]:
        feeder.reboot(farm, 120)
    feeder.run(30)
    assert longest_gap_s(feeder) < 1.5 * TICK_S
    assert_exact(feeder)


@still_open("a silent group of keepers is replaced only after it has missed a tick")
def test_two_keepers_of_a_group_that_fall_silent_cost_no_more_than_if_they_had_restarted():
    feeder = Feeder(24)
    feeder.run(5.8)
    for farm in feeder.keepers()[0][:2]:
        farm.is_silent = True
    feeder.run(30)
    assert longest_gap_s(feeder) < 1.5 * TICK_S


def test_two_keepers_of_a_group_that_fall_silent_are_replaced_before_grants_lapse():
    feeder = Feeder(24)
    feeder.run(5.8)
    for farm in feeder.keepers()[0][:2]:
        farm.is_silent = True
    feeder.run(30)
    assert longest_gap_s(feeder) < LIFE_S
    assert feeder.deals == 2
    assert_exact(feeder)


@pytest.mark.parametrize("answers", [0.0, 0.3])
def test_one_flaky_keeper_costs_no_tick_and_is_replaced(answers):
    feeder = Feeder(24)
    feeder.run(3)
    keeper = feeder.keepers()[1][0]
    keeper.tamper = lambda reply: (
        reply if type(reply) is TickReport or feeder.rng.random() < answers else None
    )
    assert len(feeder.run(80)) == 80
    assert keeper.site_id not in feeder.epochs[0].keepers.seats
    assert feeder.deals == 2


def test_keepers_that_all_keep_failing_cost_one_deal_in_five_minutes():
    feeder = Feeder(24)
    for farm in feeder.farms:
        farm.tamper = lambda reply: reply if type(reply) is TickReport else None
    assert not feeder.run(360)
    assert feeder.deals <= 12 + 4


@pytest.mark.slow
@pytest.mark.parametrize("away_s", [25, 45])
def test_a_group_that_fails_every_minute_never_stops_the_sum_for_a_grants_life(away_s):
    feeder = Feeder(24)
    feeder.run(6)
    for _ in range(15):
        for keeper in feeder.keepers()[0][:2]:
            feeder.reboot(keeper, away_s)
        feeder.run(6)
    assert longest_gap_s(feeder) < LIFE_S
    assert_exact(feeder)


def test_repairs_that_bring_no_sum_come_ever_more_seldom():
    feeder = Feeder(24)
    feeder.run(6)
    for farm in feeder.farms:
        farm.tamper = lambda reply: reply if type(reply) is TickReport else None
    feeder.run(360)
    assert feeder.deals <= 12 + 4 + 3


def test_a_feeder_whose_farms_have_no_readings_is_not_dealt_again_and_again():
    feeder = Feeder()
    feeder.next_kw = lambda: np.full(12, np.nan)
    assert not feeder.run(300)
    assert feeder.deals == 1


@pytest.mark.parametrize(("count", "silent"), [(MIN_SUM + 1, 2), (24, 13)])
def test_keepers_are_not_asked_with_under_eight_fresh_farms_or_under_half(count, silent):
    feeder = Feeder(count)
    feeder.run(3)
    feeder.next_kw, feeder.log = lambda: np.array([np.nan] * silent + [1.0] * (count - silent)), []
    assert not feeder.run(CARRY_TICKS)
    assert not any(isinstance(message, EntryPiece) for _, message in feeder.log)


def test_nine_farms_keep_their_sum_when_any_one_goes():
    for place in range(9):
        feeder = Feeder(9)
        feeder.run(3)
        feeder.disconnect(feeder.farms[place])
        assert len(feeder.run(50)) == 50
        assert_exact(feeder)


def test_new_ranges_take_over_with_no_tick_lost_and_a_floor_holds():
    feeder = Feeder()
    feeder.next_kw = lambda: np.zeros(12)
    feeder.run(3.5)
    feeder.follow(feeder.plan._replace(ranges=Ranges.of_draws([40] + [0] * 11, [HIGH_KW] * 12)))
    assert [round(each.total_kw) for each in feeder.run(3)] == [40, 40, 40]


def test_a_sum_of_draws_ends_at_once_when_batteries_are_to_be_summed():
    feeder = Feeder()
    feeder.battery_kw[:] = 50
    feeder.run(3.002)  # A tick has just begun.
    feeder.follow(feeder.plan._replace(ranges=Ranges.of_batteries([50] * 12)))
    assert {(each.quantity, round(each.total_kw)) for each in feeder.run(3)} == {(Quantity.BATTERY, 600)}


def test_a_farm_that_leaves_the_roster_is_in_no_later_sum():
    feeder = Feeder()
    feeder.next_kw = lambda: np.full(12, 10.0)
    feeder.run(3)
    feeder.follow(SumPlan(feeder.plan.site_ids[1:], Ranges.of_draws([LOW_KW] * 11, [HIGH_KW] * 11), 0.0))
    assert {(len(each.age), round(each.total_kw)) for each in feeder.run(3)} == {(11, 110)}


def test_a_farm_whose_meter_seems_dead_says_so_and_still_counts_towards_a_sum_of_eight():
    feeder = Feeder(8)
    feeder.farms[3].machine.is_doubted = lambda: True
    reading = feeder.run(2)[-1]
    assert np.flatnonzero(reading.is_doubted).tolist() == [3] and not reading.absent.any()


def test_a_load_that_swings_beyond_a_connection_is_told_as_one_bit_a_tick():
    feeder, told = Feeder(), []
    for kw in 5000, 101, 100, 150, 200, 201, 0, 112:
        feeder.log, feeder.next_kw = [], np.r_[float(kw), np.zeros(11)].copy
        feeder.run(2)
        feeder.log = []
        feeder.run(1)
        told.append((kw > HIGH_KW, max(each.beyond for _, each in feeder.log if hasattr(each, "beyond"))))
    assert set(told) == {(False, 0), (True, 4)}


def test_load_beyond_a_connection_is_marked_only_by_whether_it_has_passed_twice_that():
    feeder = Feeder()
    feeder.log = []
    feeder.next_kw = lambda: np.array([100, 101, 112, 113, 150, 151, 200, 5000, 0, 0, 0, 0], float)
    reading = feeder.run(2)[-1]
    assert reading.is_beyond.tolist() == [False] + [True] * 7 + [False] * 4
    assert np.flatnonzero(reading.is_far_beyond).tolist() == [7]
    assert np.flatnonzero(reading.is_doubted).tolist() == [7]  # No fuse would carry that.
    assert len({each.beyond for _, each in feeder.log if hasattr(each, "beyond")}) == 3
    assert reading.total_kw == pytest.approx(8 * HIGH_KW)


def test_after_a_pause_reports_are_as_old_as_the_clock_says():
    feeder = Feeder()
    last = feeder.run(3)[-1]
    farm = not_a_keeper(feeder)
    farm.is_silent, feeder.now_s = True, feeder.now_s + 60
    reading = feeder.run(0.2)[0]
    assert reading.age[farm.place] == int((reading.taken_s - last.taken_s) // TICK_S)


def test_the_noise_is_centred_new_at_each_tick_and_as_large_as_the_reading_says():
    feeder = Feeder(noise_kw=22.5)
    readings = feeder.run(1000)
    noise_kw = np.array([feeder.error_kw(each) for each in readings])
    assert abs(noise_kw.mean()) < 3 * 22.5 / np.sqrt(1000)
    assert noise_kw.std() == pytest.approx(readings[0].noise_kw, rel=0.07)
    assert abs(np.corrcoef(noise_kw[1:], noise_kw[:-1])[0, 1]) < 0.1


def test_the_plain_sum_of_a_study_gives_the_same_readings_as_the_protocol():
    feeder, count = Feeder(30), 30
    rng, away = feeder.rng, np.zeros(count, int)
    ranges = Ranges.of_draws(rng.uniform(-40, 20, count), rng.uniform(30, 300, count))
    feeder.follow(feeder.plan._replace(ranges=ranges))
    feeder.next_kw = lambda: np.full(count, np.nan)
    feeder.run(3.5)
    feeder.epochs[:-1] = []  # With no readings it has had no tick at which to switch.

    def next_kw() -> np.ndarray:
        away[:] = np.where(rng.random(count) < 0.03, rng.integers(1, 30, count) ** 2 // 30, away - 1)
        return np.where(away > 0, np.nan, rng.uniform(-60, 320, count))

    feeder.next_kw, plain = next_kw, PlainSum(ranges, 0.0, rng)
    for reading in feeder.run(200):
        stocks = [list(farm.machine.stocks.values())[-1].pads for farm in feeder.farms]
        kw, dither = np.array(
            [
                (f.sent_kw[reading.tick], s.dither(reading.tick))
                for f, s in zip(feeder.farms, stocks, strict=True)
            ]
        ).T
        expected = plain.tick(reading.tick, reading.taken_s, kw.copy(), dither.copy())
        for name in SumReading._fields:
            assert np.array_equal(getattr(reading, name), getattr(expected, name)), name
    assert len(feeder.readings) == 200
    assert any(NOT_COUNTED in each.age and each.is_beyond.any() for each in feeder.readings)


def test_the_plain_sum_has_the_same_noise_and_no_bias():
    plain = PlainSum(Ranges.of_draws([0] * 30, [1000] * 30), 22.5, np.random.default_rng(0))
    draws_kw = np.random.default_rng(1).uniform(0, 1000, (4000, 30))
    readings = [plain.tick(tick, 0.0, kw) for tick, kw in enumerate(draws_kw)]
    errors_kw = [each.total_kw for each in readings] - draws_kw.sum(1)
    assert abs(errors_kw.mean()) < 3 * readings[0].noise_kw / np.sqrt(4000)
    assert errors_kw.std() == pytest.approx(readings[0].noise_kw, rel=0.04)


def test_many_changes_of_roster_in_a_row_each_cost_no_more_than_a_tick():
    feeder = Feeder(12)
    for _ in range(8):
        feeder.run(2)
        feeder.follow(feeder.plan._replace(site_ids=feeder.plan.site_ids[::-1]))
    assert feeder.run(3) and longest_gap_s(feeder) < 2.5 * TICK_S
