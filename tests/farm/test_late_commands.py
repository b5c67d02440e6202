"""A battery that gets its commands late, and counts their time from their arrival."""

import pytest

from tests.farm.test_signal import ALLOWANCE_KW, AWARD_KW, with_an_award
from tests.live_loop.battery_plant import MACHINES, PhysicalRig
from tests.live_loop.test_slow_batteries import steered
from tests.open_bugs import still_open

FIRM_KW = ALLOWANCE_KW + sum(kw for kw, _ in MACHINES) / 2  # with every machine off


@pytest.mark.parametrize("last_signal_s", [60, 70, 80])
@pytest.mark.parametrize(
    "delay_s", [8, 14, 16, 18, 20, pytest.param(25, marks=still_open("a command can't be recalled"))]
)
async def test_it_is_on_its_allowance_from_30_s_after_the_last_signal(tmp_path, delay_s, last_signal_s):
    await with_an_award(farm := PhysicalRig(tmp_path, delay_s))
    await steered(farm, last_signal_s + 1, lambda _: {})
    assert farm.battery_kw > 0.6 * AWARD_KW
    for after_s in range(1, 60):
        await farm.second()
        if after_s >= 30 and farm.time_s <= farm._until_s:
            assert farm._asked_kw <= FIRM_KW + 0.5, after_s
        assert after_s != 33 or farm.battery_kw <= FIRM_KW


async def test_it_keeps_its_grant_when_a_signal_comes_three_seconds_late(tmp_path):
    await with_an_award(farm := PhysicalRig(tmp_path, 17))
    await steered(farm, 70, lambda _: {})
    for _ in range(3):
        await farm.second()
    await steered(farm, 1, lambda _: {"increment": 0.0})
    assert min(kw for kw, _ in farm.commands[-3:]) > FIRM_KW + 5
