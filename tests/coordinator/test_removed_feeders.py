"""A farm that was moved off a feeder that has since been removed."""

import pytest

from lowmere.core.protocol.codec import encode
from lowmere.core.protocol.messages import Rejected
from lowmere.store import layout
from lowmere.store.client import Delete
from tests.coordinator.pipes import Farm
from tests.coordinator.test_resignations import FARMS, settle, three_workers
from tests.schedules.workload import FEEDER_ID


@pytest.mark.slow
async def test_a_farm_whose_feeder_was_removed_is_turned_away_for_good(monkeypatch, tmp_path):
    """Until it is, it charges by that feeder's fallback allowance, on whichever feeder it now is."""
    async with three_workers(monkeypatch, tmp_path) as scene:
        scene.apply((), [Delete(key) for key in scene.items if key.endswith(FEEDER_ID)], ())
        scene.put(layout.FEEDERS, encode({}))
        await scene.beats(3)
        farm = scene.connect("a", Farm(FARMS[0]))
        await scene.beats(3)
    assert any(each.is_shut_out for each in farm.of_kind(Rejected))


@pytest.mark.slow
async def test_a_farm_whose_feeder_only_has_no_owner_is_not_turned_away_for_good(monkeypatch, tmp_path):
    async with three_workers(monkeypatch, tmp_path) as scene:
        for worker in scene.workers.values():
            worker._leave(list(worker._ownerships))
        await settle()
        farm = scene.connect("a", Farm(FARMS[0]))
        await settle()
    assert not any(each.is_shut_out for each in farm.of_kind(Rejected))
