"""What a restore keeps of the times at which the live sum lacked a farm."""

import pytest

from lowmere.core.protocol.codec import encode
from lowmere.core.protocol.live_sum.absences import Absences
from lowmere.store.backup import read_store
from lowmere.store.feeder_log import FeederLog
from lowmere.store.layout import FeederKeys
from lowmere.store.restore import plan
from tests.coordinator.test_monitor import ROSTER, Store, roster, scene  # noqa: F401


@pytest.mark.parametrize("is_backed_up", [True, False])
async def test_the_loss_of_every_disk_loses_just_the_absences_since_the_backup(scene, is_backed_up):  # noqa: F811
    """The loss of every copy of the data is outside the fault model: see docs/limits.md."""
    key, restored = FeederKeys(ROSTER.feeder_id).absences, Store()
    earlier = Absences(100.0, {"farm-0": 200.0}, summed_until_s=900.0)
    later = Absences(100.0, {"farm-0": 200.0, "farm-1": 950.0}, summed_until_s=1800.0)
    scene.store.put(key, encode(earlier))
    backup = await read_store(scene.store)
    scene.store.put(key, encode(later))
    await restored.txn((), plan({}, await read_store(scene.store) if is_backed_up else backup))
    absences, _ = await FeederLog(restored, ROSTER.feeder_id, 0).live_sum()
    assert absences == (later if is_backed_up else earlier)
