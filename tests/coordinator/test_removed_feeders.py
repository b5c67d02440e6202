"""A farm that was moved off a feeder that has since been removed."""

from contextlib import suppress
from unittest.mock import AsyncMock, patch

import pytest

from lowmere.core.protocol.codec import encode
from lowmere.core.protocol.messages import Rejected
from lowmere.replica.relay.process import REMOVED_BEATS
from lowmere.store import layout
from lowmere.store.client import Delete
from tests.coordinator.pipes import Farm
from tests.coordinator.test_resignations import FARMS, settle, three_workers
from tests.schedules.workload import FEEDER_ID


async def remove_the_feeder(scene):
    scene.apply((), [Delete(key) for key in scene.items if key.endswith(FEEDER_ID)], ())
    scene.put(layout.FEEDERS, encode({}))
    await scene.beats(3)


async def watch(relay, beats):
    await settle()
    sleep = AsyncMock(side_effect=[None] * beats)
    with patch("lowmere.replica.relay.process.sleep_to_multiple", sleep), suppress(StopAsyncIteration):
        await relay.keep_watch()


@pytest.mark.slow
async def test_a_farm_whose_feeder_was_removed_is_turned_away_for_good(monkeypatch, tmp_path):
    """Until it is, it charges by that feeder's fallback allowance, on whichever feeder it now is."""
    async with three_workers(monkeypatch, tmp_path) as scene:
        await remove_the_feeder(scene)
        farm = scene.connect("a", Farm(FARMS[0]))
        await watch(scene.network.relays["a"], 3)
    assert any(each.is_shut_out for each in farm.of_kind(Rejected))


@pytest.mark.slow
@pytest.mark.parametrize(("lost", "beats"), [("", REMOVED_BEATS), ("bc", 10)])
async def test_lists_that_may_be_older_than_a_feeder_turn_none_of_its_farms_away_for_good(
    monkeypatch, tmp_path, lost, beats
):
    """A replica that was paused while a feeder was made has such lists, and the dials that queued."""
    async with three_workers(monkeypatch, tmp_path) as scene:
        await remove_the_feeder(scene)
        scene.network.block(*((name, "a") for name in lost))
        await settle()
        farm = scene.connect("a", Farm(FARMS[0]))
        await watch(scene.network.relays["a"], beats)
    assert not any(each.is_shut_out for each in farm.of_kind(Rejected))


@pytest.mark.slow
async def test_a_farm_whose_feeder_only_has_no_owner_is_not_turned_away_for_good(monkeypatch, tmp_path):
    async with three_workers(monkeypatch, tmp_path) as scene:
        for worker in scene.workers.values():
            worker._leave(list(worker._ownerships))
        await settle()
        farm = scene.connect("a", Farm(FARMS[0]))
        await watch(scene.network.relays["a"], 3)
    assert not any(each.is_shut_out for each in farm.of_kind(Rejected))
