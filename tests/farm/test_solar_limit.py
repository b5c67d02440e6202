"""The control loop hands the controller's limit on solar to the driver."""

import math

from tests.farm.rig import Rig


async def test_a_limit_is_sent_with_each_command_lifted_with_no_cap_and_reported_if_refused(tmp_path):
    async def limit_solar(*figures):
        sent.append(figures)
        if len(sent) > 2:
            raise OSError("does not answer")

    rig, sent = Rig(tmp_path), []
    rig.can_curtail, rig.limit_solar = True, limit_solar
    await rig.boot()
    await rig.run(3)
    client, turn = rig.program.round_client, rig.program.round_client.turn
    client.turn = lambda sample: turn(sample)._replace(solar_limit_kw=30.0, solar_fallback_kw=5.0)
    await rig.run(3)
    assert sent == [(math.inf, math.inf, 15), (30, 5, 15)] and not rig.program.loop.troubles
    await rig.run(3)
    assert rig.program.loop.troubles == {"solar": "it took no limit: does not answer"}
