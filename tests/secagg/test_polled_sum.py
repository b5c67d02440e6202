"""The last release's live sum: through several relays, by section, and changing over to the present one."""

import numpy as np
import pytest

from lowmere.core.protocol.live_sum.messages import (
    DealPads,
    StockTags,
    TickFromFarm,
    TickToFarm,
)
from lowmere.core.protocol.live_sum.polled.either import SETTLED_S
from lowmere.core.protocol.live_sum.polled.messages import TickEntry
from lowmere.core.protocol.live_sum.polled.relay import Aggregator
from lowmere.core.secagg.live.aggregator import Batch, Offer, opened
from lowmere.core.secagg.live.client import Pads
from lowmere.core.secagg.live.keeper import Keeper
from lowmere.core.secagg.live.shares import EPOCH_TICKS, Entry, Range, Terms
from lowmere.core.secagg.live.values import NOT_COUNTED, TICK_S
from tests.secagg.live_rig import Feeder
from tests.secagg.test_live_sum import assert_exact, longest_gap_s


def relayed(count=27, seed=0, sections=()):
    feeder = Feeder(count, seed, is_upgraded=False)
    feeder.plan = feeder.plan._replace(ranges=feeder.plan.ranges._replace(sections=np.array(sections, int)))
    feeder.new_owner()
    for farm in feeder.farms:
        farm.relay = "abc"[farm.place % 3]
        feeder.connect(farm)
    return feeder


def kill(feeder, relay, successor):
    feeder.lose_relay(relay)
    for farm in [farm for farm in feeder.farms if farm.relay == relay]:
        feeder.disconnect(farm)
        farm.relay = successor
        feeder.connect(farm)


def counted(reading):
    return np.count_nonzero(reading.age != NOT_COUNTED)


def test_a_farm_that_moves_to_another_relay_keeps_its_stock():
    feeder = relayed()
    for farm in feeder.farms[:9]:
        feeder.run(1.3)
        farm.relay = "c"
        feeder.connect(farm)
    assert [(counted(each), feeder.error_kw(each)) for each in feeder.readings] == [(27, 0)] * 12
    assert feeder.messages["farm-0000", "Stock"] == 1


@pytest.mark.parametrize("seed", range(12))
def test_every_sum_is_exact_while_relays_die_and_their_messages_are_repeated_and_reordered(seed):
    feeder = relayed(seed=seed)
    feeder.link_delays_s = lambda relay: [0.001, *feeder.rng.uniform(0, 15, 2)]
    for number in range(4):
        feeder.run(10 ** feeder.rng.uniform(-3, 0.5))
        kill(feeder, feeder.farms[feeder.rng.integers(27)].relay, f"new/{number}")
    feeder.run(2)
    assert [counted(each) for each in feeder.run(3)] == [27] * 3
    assert not any(map(feeder.error_kw, feeder.readings))


def test_a_relay_that_hangs_costs_one_tick_and_its_own_farms():
    feeder = relayed()
    feeder.run(2.5)
    feeder.link_delays_s = lambda relay: [0.0] * (relay != "a")
    assert [counted(each) for each in feeder.run(4)] == [18] * 3
    feeder.link_delays_s = lambda relay: [0.0]
    assert [counted(each) for each in feeder.run(3)] == [18, 27, 27]
    assert not any(map(feeder.error_kw, feeder.readings))


def test_a_groups_keepers_are_spread_over_the_replicas():
    feeder = relayed()
    feeder.run(1)
    for relay in "abc":
        seats = [sum(farm.relay == relay for farm in group) for group in feeder.keepers()]
        assert max(seats) - min(seats) <= 1


def test_each_section_has_its_own_total_unless_it_is_too_small():
    sections = np.repeat([2, 1, 0], [10, 7, 10])
    feeder = relayed(sections=sections)
    reading = feeder.run(3.5)[-1]
    kw = np.array([farm.sent_kw[reading.tick] for farm in feeder.farms])
    assert [total for total, _ in reading.sections_kw] == pytest.approx([kw[17:].sum(), 0, kw[:10].sum()])
    assert ((reading.age == NOT_COUNTED) == (sections == 1)).all()

    everyone = Entry.of(reading.tick + 1, np.arange(27), np.zeros(27, np.uint8), np.zeros(27, int))
    assert feeder.keepers()[0][0].hear(TickEntry(feeder.epochs[0].terms.epoch, everyone)) is None
    assert "7 of 7 reports are fresh" in feeder.refusals[-1][1]


@pytest.mark.parametrize(("returning", "is_early"), [(10, True), (7, False)])
def test_farms_that_come_back_together_after_a_failure_get_an_early_tick_unless_they_are_few(
    returning, is_early
):
    feeder = Feeder(30, is_upgraded=False)
    feeder.run(2)
    feeder.new_owner()
    for farm in feeder.farms[returning:]:
        feeder.connect(farm)
    assert feeder.run(0.5)
    for farm in feeder.farms[:returning]:
        feeder.connect(farm)
    readings = feeder.run(0.5)
    assert len(readings) == is_early
    assert all((reading.age != NOT_COUNTED).all() and feeder.error_kw(reading) == 0 for reading in readings)


def test_partial_sums_from_separate_aggregators_add_up_to_the_whole():
    feeder = Feeder(12)
    terms: Terms = feeder.epochs[0].terms
    range_, tick, levels = Range(0, 50), terms.first_tick, np.arange(12) * 10
    stocks = [Pads(terms, range_, feeder.rng.bytes) for _ in feeder.farms]
    offers = [
        Offer(f.card, range_, s.shared(f.keyring, f.site_id))
        for f, s in zip(feeder.farms, stocks, strict=True)
    ]
    ciphers = np.array([pads.spend(tick, level) for pads, level in zip(stocks, levels.tolist(), strict=True)])

    def entry(rows: slice) -> Entry:
        count = len(ciphers[rows])
        return Entry.of(tick, np.arange(count), np.zeros(count, np.uint8), ciphers[rows])

    parts, whole = [], Batch(terms, 0, offers, 7)
    for numbers in range(0, 12, 2), range(1, 12, 2):
        relay, held = (
            Aggregator(terms),
            [(each, offers[each].card.site_id, offers[each].pads) for each in numbers],
        )
        relay.sketch([(each, farm, relay.hold(farm, pads).name, range_, 0) for each, farm, pads in held], 7)
        parts += relay.partial_sums(entry(slice(12)))
    for seat, *_ in terms.groups:
        keeper = Keeper(feeder.by_id[seat.card.site_id].keyring, terms, seat)
        keeper.sketch(0, 7, whole.claims(seat.card.site_id))
        parts += keeper.answer(entry(slice(12)))
    assert opened(parts) == 50 * levels.sum()


@pytest.mark.parametrize("repeats", [False, True])
def test_every_tick_gives_the_exact_sum_across_epochs_and_nothing_new_is_sent_before_the_upgrade(repeats):
    feeder = Feeder(is_upgraded=False, repeats=repeats)
    feeder.log, to_relays = [], []
    feeder.link_delays_s = lambda relay: to_relays.append(relay) or [0.0]
    readings = feeder.run(EPOCH_TICKS)
    assert_exact(feeder)
    assert np.diff([each.tick for each in readings]).tolist() == [1] * (EPOCH_TICKS - 1)
    assert not np.any([each.age for each in readings])
    assert (feeder.deals, feeder.refusals, set(to_relays)) == (2, [], {"a"})
    assert not any(
        isinstance(each, DealPads | StockTags | TickToFarm | TickFromFarm) for _, each in feeder.log
    )
    polled = feeder.messages["farm-0000", "Poll"] / len(readings)
    assert polled < 0.05 if repeats else polled == 1


def test_a_farm_whose_poll_was_slow_is_polled_again_and_does_not_stay_late():
    feeder = Feeder(is_upgraded=False)
    feeder.run(3.5)
    farm = feeder.others()[0]
    farm.machine.polled.due_s += 4
    farm._said(None)
    assert [each.age[farm.place] for each in feeder.run(4)] == [1, 0, 0, 0]


def assert_no_tick_was_lost_or_summed_twice(feeder):
    assert longest_gap_s(feeder) < 1.1 * TICK_S
    assert len(feeder.readings) <= (feeder.now_s - feeder.read_s[0]) / TICK_S + 3


def steady(count, **options):
    """Both kinds number their ticks for themselves, so draws that change could not be told apart."""
    feeder = Feeder(count, **options)
    feeder.next_kw = lambda: np.arange(count) * 1.0
    return feeder


@pytest.mark.parametrize("phase", [0.0, 0.3, 0.95])
def test_the_present_kind_takes_over_with_no_tick_lost_once_replicas_and_farms_are_upgraded(phase):
    feeder = steady(24, is_upgraded=False)
    (old := feeder.farms[5]).is_old = True
    feeder.connect(old)
    feeder.run(3)
    feeder.is_upgraded = True
    assert not any(each.absent.any() for each in feeder.run(6 + phase))
    assert (feeder.deals, feeder.messages[old.site_id, "TickTiming"]) == (1, 0)
    feeder.disconnect(old)
    old.is_old = False
    feeder.connect(old)
    assert not any(each.absent.any() for each in feeder.run(40))
    assert feeder.deals == 2 and feeder.record.epochs[0].terms == feeder.epochs[0].terms
    assert feeder.messages[old.site_id, "Report"] < 14
    assert_no_tick_was_lost_or_summed_twice(feeder)
    assert_exact(feeder)


def test_an_old_farm_that_turns_up_later_is_counted_within_two_ticks_and_its_bad_line_forces_one_deal():
    feeder = steady(24)
    feeder.disconnect(old := feeder.farms[5])
    old.restart()
    feeder.run(4.4)
    old.is_old = True
    for _ in range(5):
        feeder.connect(old)
        assert not feeder.run(2)[-1].absent.any()
        feeder.disconnect(old)
        feeder.run(10)
    assert (feeder.owner.polled.deals.count, feeder.owner.carried.deals.epochs) == (1, [])
    feeder.run(SETTLED_S / TICK_S)
    assert feeder.owner.carried.deals.epochs and not feeder.owner.polled.deals.epochs
    assert_no_tick_was_lost_or_summed_twice(feeder)
    assert_exact(feeder)
