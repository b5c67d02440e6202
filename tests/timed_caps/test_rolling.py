"""Farms keep to their shares just while a cap is under what their round checked, however it was set."""

import pytest

from lowmere.core.grid.cap_schedule import CapSchedule, Period
from lowmere.core.grid.time import INTERVAL_S, time_at
from lowmere.core.protocol.caps import NO_END, TemporaryCap
from lowmere.core.protocol.codec import encode
from lowmere.core.protocol.farm.machine import Clocks
from lowmere.core.protocol.settings import outlook_at
from lowmere.replica.api.caps import add_cap
from lowmere.replica.api.new_caps import NewTemporaryCap
from lowmere.store.feeder_log import Tip
from tests.deployment.test_sudden_caps import KEYS, caps_of, founded, in_round_1, orders_of
from tests.open_bugs import still_open
from tests.protocol.test_heard_caps import CAP_KW, ONE
from tests.protocol.world import FIRST, TARIFF, World

HALF_AN_HOUR = CapSchedule((Period("00:00", "00:30", cap_kw=100),), "UTC")


def at_its_share(checked, caps, opened=None):
    """The quarter-hours of its last round in which a farm is in fallback, once the owner has these caps."""
    world = World()
    world.owner.begin(1, outlook_at(FIRST, CAP_KW, TARIFF, checked), world.terms)
    world.play(1)
    if opened is not None:
        world.owner.begin(2, outlook_at(FIRST + 4, CAP_KW, TARIFF, opened), world.terms)
        world.play(2)
    world.owner.revise(world.terms.feeder, outlook_at(FIRST, CAP_KW, TARIFF, caps))
    for site_ids, message in world.owner.outbox():
        if ONE in site_ids:
            world.tell(ONE, message)
    moments = (Clocks(*2 * [(FIRST + 4 * (world.round - 1) + n) * INTERVAL_S]) for n in range(4))
    return [n for n, moment in enumerate(moments) if world.farms[ONE].limits.active_limits(moment).fallback]


def cap(start, end, cap_kw, **more):
    return TemporaryCap(FIRST + start, min(FIRST + end, NO_END), cap_kw, 0, **more)


@pytest.mark.parametrize(
    ("before", "added", "expected"),
    [
        ([cap(0, 2, 300)], cap(0, 3, 300), [2]),
        ([cap(0, 2, 300)], cap(0, 2, 400), []),
        ([cap(0, 2, 300)], cap(0, 2, 200), [0, 1]),
        ([], cap(0, 4, CAP_KW - 1), [0, 1, 2, 3]),
        ([], cap(0, 4, CAP_KW), []),
        ([], cap(0, 4, CAP_KW + 500), []),
        ([cap(0, NO_END, 100, schedule=HALF_AN_HOUR)], cap(0, 8, 300), [2, 3]),
    ],
)
def test_a_farm_goes_to_its_share_only_while_a_new_cap_is_really_lower(before, added, expected):
    assert at_its_share(before, [*before, added]) == expected


async def test_an_operators_cap_costs_only_its_own_quarter_hours_and_nothing_if_it_is_sent_again():
    call = in_round_1(await founded())
    for _ in range(2):
        await add_cap(call, "feeder", NewTemporaryCap(500, time_at(FIRST + 1), time_at(FIRST + 2)))
    first, again = await caps_of(call)
    assert (await orders_of(call.client)).falls_back_through(0) is None
    assert at_its_share([], [first]) == [1] and not at_its_share([first], [first, again])


async def test_an_operators_cap_keeps_farms_to_their_shares_through_a_round_that_was_opened_early():
    call = in_round_1(await founded())
    call.client.put(KEYS.tip, encode(Tip(round=2, decided_round=2)))
    assert "round 3" in (await add_cap(call, "feeder", NewTemporaryCap(500))).message
    assert at_its_share([], await caps_of(call), opened=[]) == [0, 1, 2, 3]
    assert not at_its_share([], [], opened=[])


@still_open("ORD-4 keeps farms to their shares under any cap that is lower than the checked one")
def test_an_envelope_that_is_revised_down_by_a_little_costs_no_whole_quarter_hour():
    assert not at_its_share([cap(0, 4, 800)], [cap(0, 4, 790)])
