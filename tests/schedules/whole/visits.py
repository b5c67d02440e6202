"""What tests use to visit a running co-op."""

import asyncio
import inspect
from collections.abc import Callable
from datetime import UTC, datetime
from typing import Any

import pytest

from tests.schedules.whole import plant
from tests.schedules.whole.scenario import Fault, Scenario
from tests.schedules.whole.world import World

LOOK_S = 0.25


def run(errand, *faults: Fault, beat_s: float = 2, **scenario: object) -> None:
    if breach := World(Scenario(faults, beat_s=beat_s, **scenario)).run(errand).breach:
        pytest.fail(breach)


def now(world: World) -> datetime:
    return datetime.fromtimestamp(plant.START_S + world.loop.time(), UTC)


async def status_of(world: World, site_id: str):
    return await world.at_farm(site_id, world.farms[site_id].describe())


async def until(condition: Callable[[], Any], within_s: float = 60) -> Any:
    """The condition's first true value, within so many simulated seconds. It may be a coroutine's."""
    async with asyncio.timeout(within_s):
        while not (found := await found if inspect.isawaitable(found := condition()) else found):
            await asyncio.sleep(LOOK_S)
    return found


async def watch(figure: Callable[[], float], for_s: float) -> list[float]:
    """The figure after each `LOOK_S`."""
    return [await asyncio.sleep(LOOK_S) or figure() for _ in range(int(for_s / LOOK_S))]
