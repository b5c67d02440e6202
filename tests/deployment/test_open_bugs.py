"""Open bugs that belong to no other file."""

import contextlib

from lowmere.core.live.regulator import PERIOD_S
from lowmere.core.protocol.codec import Malformed, decode
from lowmere.core.protocol.messages import FromFarm
from tests.open_bugs import still_open
from tests.protocol.test_formats import released
from tests.secagg.live_rig import Feeder
from tests.secagg.test_live_overload import share_one_link


@still_open("replicas speak only the newest wire format")
def test_a_farm_on_0_4_1_takes_part_during_the_upgrade():
    greeting = None
    with contextlib.suppress(Malformed):
        greeting = decode(released("Hello")[0], FromFarm)
    assert greeting


@still_open("a worker asks for 256 stocks at once, however slow the link")
def test_a_cold_start_on_a_slow_link_holds_up_no_reply_for_a_whole_tick():
    waits_s = share_one_link(feeder := Feeder(60), stocks_per_s=3)
    feeder.run(3)
    assert max(waits_s) < PERIOD_S
