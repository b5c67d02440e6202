"""A battery that is to keep full asks for room, whatever the prices."""

import pytest

from lowmere.core.grid.arrays import unpack
from lowmere.core.limits.bids import PRICES
from lowmere.core.limits.scales import BID_SPAN
from lowmere.core.protocol.farm.local import bids_for
from lowmere.core.protocol.policy import STARTING_POLICY
from tests.farm.rig import CHEAP_FIRST, NOW, Rig, flat
from tests.farm.test_farmer import keep_full
from tests.farm.test_staying_full import FLAT


@pytest.mark.parametrize("prices", [CHEAP_FIRST, FLAT], ids=["cheap now", "flat"])
async def test_a_battery_that_is_to_keep_full_bids_for_room_that_has_a_price(tmp_path, prices):
    await keep_full(rig := Rig(tmp_path), 3600)
    rig.headroom = flat(1)
    rig.publish(prices=prices)
    await rig.run(30)
    machine = (client := rig.program.round_client).machine
    active = machine.limits.active_limits(client.moment())
    bids = bids_for(machine.battery, STARTING_POLICY, NOW, rig.stored_kwh, active)
    assert unpack(bids.kw).reshape(-1, BID_SPAN)[PRICES > 0].any()
