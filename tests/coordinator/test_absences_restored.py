"""What a restore keeps of the times at which the live sum lacked a farm."""

import pytest

from lowmere.core.protocol.codec import encode
from lowmere.core.protocol.live_sum.absences import Absences
from lowmere.store.backup import read_store
from lowmere.store.feeder_log import FeederLog
from lowmere.store.layout import FeederKeys
from lowmere.store.restore import plan
from tests.coordinator.test_monitor import ROSTER, Store, roster, scene  # noqa: F401
from tests.open_bugs import still_open


@pytest.mark.parametrize(
    "is_backed_up", [True, pytest.param(False, marks=still_open("only the lost disks knew of that absence"))]
)
async def test_an_absence_outlasts_the_loss_of_every_disk(scene, is_backed_up):  # noqa: F811
    absences, restored = Absences(100.0, {"farm-0": 200.0}, summed_until_s=900.0), Store()
    earlier = await read_store(scene.store)
    scene.store.put(FeederKeys(ROSTER.feeder_id).absences, encode(absences))
    await restored.txn((), plan({}, await read_store(scene.store) if is_backed_up else earlier))
    assert await FeederLog(restored, ROSTER.feeder_id, 0).absences() == absences
