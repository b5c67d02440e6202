"""The real program after a boot, and with a clock that disagrees with the coordinator's."""

import asyncio

import pytest

from lowmere.protocol.messages import Pong
from tests.farm.rig import Rig


def test_after_a_reboot_the_battery_does_not_charge_and_the_status_names_no_version(tmp_path):
    async def story() -> None:
        rig = Rig(tmp_path)
        await rig.boot()
        rig.publish()
        await rig.run(30)
        assert rig.battery_kw > 0
        await rig.boot()
        await rig.run(30)
        assert rig.battery_kw <= 0 and (await rig.program.describe()).version is None
        rig.publish()
        await rig.run(30)
        assert rig.battery_kw > 0 and (await rig.program.describe()).version == 1

    asyncio.run(story())


def test_an_outcome_from_next_month_is_not_saved_and_the_status_says_why(tmp_path):
    async def story() -> None:
        rig = Rig(tmp_path)
        await rig.boot()
        rig.hear_outcome(721)
        assert "`round` is 721" in (await rig.program.describe()).troubles["outcome"]
        rig.publish(1)
        live = await rig.program.describe()
        assert live.version == 1 and "outcome" not in live.troubles

    asyncio.run(story())


def test_once_the_clocks_agree_again_the_farm_reconnects_to_hear_what_it_missed(tmp_path):
    rig = Rig(tmp_path)
    asyncio.run(rig.boot())
    rig.open(1, skew_s=3600)
    assert rig.program.controller.hear(Pong()) is None
    rig.open(1)
    with pytest.raises(ConnectionResetError):
        rig.program.controller.hear(Pong())
    assert rig.program.controller.hear(Pong()) is None
