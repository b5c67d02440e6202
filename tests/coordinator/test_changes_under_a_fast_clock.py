"""Every replica's clock is wrong by less than a round. A change then would drop caps that are in force."""

import contextlib
import time

import pytest

from lowmere.core.protocol.codec import encode
from lowmere.core.protocol.overrides import Overrides
from lowmere.replica.api.clock import check_clock_against_rounds
from lowmere.replica.coordinator.heartbeat import WrongClock
from lowmere.replica.coordinator.status_records.progress import ClockNote, FeederProgress, ProgressRecorder
from lowmere.store import layout
from tests.coordinator import test_monitor
from tests.coordinator.test_feeder_without_farms import guarded_owner
from tests.coordinator.test_monitor import FARMS, ROSTER

roster, scene = test_monitor.roster, test_monitor.scene
KEYS = layout.FeederKeys(ROSTER.feeder_id)


async def check(scene) -> None:
    await check_clock_against_rounds(scene.store, scene.clock.now_s())


@pytest.mark.parametrize("error_s", [2700, -2700])
async def test_changes_are_refused_just_while_most_farms_dispute_the_clock(scene, error_s):
    scene.tasks[-1].cancel()
    owner = await guarded_owner(scene, ROSTER.feeder_id)
    recorder = ProgressRecorder(scene.store, owner)
    for wrong in 0, 1, len(FARMS), 0:
        for row, site_id in enumerate(FARMS):
            owner.clock_check.heard(site_id, time.time() - error_s * (row < wrong))
        for _ in range(2):  # after which it rests, unless something changes
            await recorder.record()
        with pytest.raises(WrongClock, match="most farms") if wrong > 1 else contextlib.nullcontext():
            await check(scene)


def note(scene, feeder_id: str, is_upheld: bool | None, doubt: str = "") -> None:
    keys = layout.FeederKeys(feeder_id)
    scene.store.put(keys.progress, encode(FeederProgress(None, 0, 0, {}, doubt)))
    scene.store.put(keys.clock, encode(ClockNote(is_upheld)))


@pytest.mark.parametrize("doubted", [(False, ""), (None, "it has jumped")], ids=["by farms", "with no farms"])
@pytest.mark.parametrize("by_operator", [False, True])
async def test_the_operator_or_another_feeders_farms_can_vouch_for_a_doubted_clock(
    scene, doubted, by_operator
):
    note(scene, ROSTER.feeder_id, *doubted)
    with pytest.raises(WrongClock, match="confirm-clock"):
        await check(scene)
    if by_operator:
        scene.store.put(KEYS.orders, encode(Overrides(clock_confirmed_s=scene.clock.now_s())))
    else:
        note(scene, "other", True)
    await check(scene)
