"""A battery that gets its commands late, and counts their time from their arrival."""

import pytest

from tests.farm.test_signal import ALLOWANCE_KW, AWARD_KW, with_an_award
from tests.live_loop.battery_plant import MACHINES, PhysicalRig
from tests.live_loop.test_slow_batteries import steered
from tests.open_bugs import still_open


@pytest.mark.parametrize(
    "delay_s", [8, 14, pytest.param(25, marks=still_open("a command can't be recalled"))]
)
async def test_it_is_on_its_allowance_within_30_s_of_the_last_signal_and_its_ramp(tmp_path, delay_s):
    await with_an_award(farm := PhysicalRig(tmp_path, delay_s))
    await steered(farm, 61, lambda _: {})
    assert farm.battery_kw > 0.6 * AWARD_KW
    for _ in range(33):
        await farm.second()
    assert farm.battery_kw <= ALLOWANCE_KW + sum(kw for kw, _ in MACHINES) / 2, "with every machine off"
