"""A battery that gets its commands late, and counts their time from their arrival."""

from unittest.mock import Mock

import pytest

from tests.farm.test_signal import ALLOWANCE_KW, AWARD_KW, with_an_award
from tests.live_loop.battery_plant import MACHINES, PhysicalRig
from tests.live_loop.test_slow_batteries import steered

FIRM_KW = ALLOWANCE_KW + sum(kw for kw, _ in MACHINES) / 2  # with every machine off


@pytest.mark.parametrize("last_signal_s", [60, 70, 80])
@pytest.mark.parametrize("delay_s", [8, 14, 16, 18, 20, 25, 30])
async def test_it_is_on_its_allowance_from_30_s_after_the_last_signal(tmp_path, delay_s, last_signal_s):
    """No command can be recalled, so a battery that is over 20 s late takes its own delay on top."""
    ends_s = 30 + delay_s * (delay_s > 20)
    await with_an_award(farm := PhysicalRig(tmp_path, delay_s))
    await steered(farm, last_signal_s + 1, lambda _: {})
    assert farm.battery_kw > 0.6 * AWARD_KW
    for after_s in range(1, 70):
        await farm.second()
        if after_s >= ends_s and farm.time_s <= farm._until_s:
            assert farm._asked_kw <= FIRM_KW + 0.5, after_s
        assert after_s != ends_s + 3 or farm.battery_kw <= FIRM_KW


async def test_it_keeps_its_grant_when_a_signal_comes_three_seconds_late(tmp_path):
    await with_an_award(farm := PhysicalRig(tmp_path, 17))
    await steered(farm, 70, lambda _: {})
    for _ in range(3):
        await farm.second()
    await steered(farm, 1, lambda _: {"increment": 0.0})
    assert min(kw for kw, _ in farm.commands[-3:]) > FIRM_KW + 5


async def test_its_response_is_timed_against_the_setpoints_that_were_sent(tmp_path):
    await with_an_award(farm := PhysicalRig(tmp_path, 18))
    response = farm.program.loop.battery.response
    response.commanded = Mock(wraps=response.commanded)
    await steered(farm, 71, lambda _: {})
    for _ in range(40):  # As the grant ends, its commands are lowered early.
        await farm.second()
    assert [call.args[1:] for call in response.commanded.call_args_list] == farm.commands


@pytest.mark.parametrize(("delay_s", "is_undated"), [(30, True), (30, False), (12, True)])
async def test_a_long_delay_behind_a_meter_with_no_times_is_shown_and_limits_charging(
    tmp_path, delay_s, is_undated
):
    farm = PhysicalRig(tmp_path, delay_s)
    farm.has_undated_meter, is_limited = is_undated, is_undated and delay_s > 20
    await with_an_award(farm)
    await steered(farm, 180, lambda _: {})
    assert (farm.battery_kw < 5.1) == ("may be old" in str(farm.program.loop.troubles)) == is_limited
