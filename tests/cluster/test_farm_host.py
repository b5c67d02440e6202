"""How long a simulation's time waits for farms that look for a new owner."""

import asyncio
from types import SimpleNamespace

import pytest

from lowmere.lab.cluster import control_messages as control
from lowmere.lab.cluster.farm_host import FarmHost


@pytest.mark.parametrize(("ownerless_steps", "first_wait_s"), [(0, 10), (1, 20), (2, 30), (9, 30)])
def test_a_farm_on_a_paused_relay_gets_the_time_of_the_takeover_once(
    monkeypatch, ownerless_steps, first_wait_s
):
    waits_s, timeout = [], asyncio.timeout
    monkeypatch.setattr(asyncio, "timeout", lambda wait_s: waits_s.append(wait_s) or timeout(0))
    link = SimpleNamespace(is_looking_for=lambda fence, _: bool(fence))
    farm = SimpleNamespace(site_id="a", feeder_id="north", link=link, step=lambda _: 0.0)
    monkeypatch.setattr("lowmere.lab.cluster.farm_host.SimulatedFarm", lambda *_: farm)

    async def run():
        host = FarmHost(0, control.Assign(0.0, 0, (None,), None), None)
        for step, fences in enumerate([{}] * ownerless_steps + [{"north": 2}] * 2):
            await host._step(control.RunStep(10.0 * step, fences))

    asyncio.run(run())

    assert waits_s == [first_wait_s, 10]
