"""The live sum through several relays, and by section."""

import numpy as np
import pytest

from lowmere.core.protocol.live_sum.polled.messages import TickEntry
from lowmere.core.secagg.live.shares import Entry
from lowmere.core.secagg.live.values import NOT_COUNTED
from tests.secagg.live_rig import Feeder


def relayed(count=27, seed=0, sections=()):
    feeder = Feeder(count, seed)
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
    assert feeder.keepers()[0][0].hear(TickEntry(feeder.owner.epochs[0].terms.epoch, everyone)) is None
    assert "7 of 7 reports are fresh" in feeder.refusals[-1][1]


@pytest.mark.parametrize(("returning", "is_early"), [(10, True), (7, False)])
def test_farms_that_come_back_together_after_a_failure_get_an_early_tick_unless_they_are_few(
    returning, is_early
):
    feeder = Feeder(30)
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
